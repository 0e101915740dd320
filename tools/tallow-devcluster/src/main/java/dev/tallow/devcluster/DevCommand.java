package dev.tallow.devcluster;

import dev.tallow.common.config.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** {@code tallow dev}. */
@Command(
    name = "dev",
    description = "Run a local two-site cluster.",
    subcommands = LoadCommand.class)
final class DevCommand {
  @ParentCommand DevMain root;

  @Command(name = "up", description = "Start both sites and return when they are ready.")
  void startCluster(@Mixin DirectoryOption directory, @Mixin SpecOptions options)
      throws IOException, InterruptedException {
    ClusterSpec spec = options.buildSpec();
    System.err.println("Starting " + spec.listLocalNodes().size() + " nodes in " + directory.path);
    DevCluster cluster = DevCluster.start(directory.path, spec);
    try {
      JsonFiles.replaceFile(
          Installation.getCurrent().getDefaultClusterFile(), cluster.getDirectory().toString());
    } catch (IOException e) {
      System.err.println(
          "Pass --config to other commands: the default cluster was not recorded: " + e);
    }
    root.print(
        getLocalStatus(cluster),
        """
        Ready.
          configuration     %s
          source ZooKeeper  %s
          remote ZooKeeper  %s"""
            .formatted(
                cluster.getConfigFile(),
                cluster.getZooKeeperAddress(Site.SOURCE),
                cluster.getZooKeeperAddress(Site.REMOTE)));
  }

  @Command(name = "down", description = "Kill every node. The directory stays.")
  void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
    DevCluster cluster = directory.openCluster();
    cluster.stop();
    Path defaultFile = Installation.getCurrent().getDefaultClusterFile();
    if (Files.exists(defaultFile)
        && Files.readString(defaultFile).equals(cluster.getDirectory().toString())) {
      Files.deleteIfExists(defaultFile);
    }
    root.print(
        getLocalStatus(cluster), "Stopped. Data and logs remain in " + cluster.getDirectory());
  }

  @Command(name = "link", description = "Change the link between the sites.")
  void updateLink(@Mixin DirectoryOption directory, @Mixin LinkOptions options) throws IOException {
    ClusterStatus.LinkStatus link = directory.openCluster().updateLink(options::applyTo);
    root.print(link, formatLink(link));
  }

  @Command(name = "kill", description = "Kill a node with SIGKILL.")
  void killNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node)
      throws IOException, InterruptedException {
    directory.openCluster().killNode(node);
    printNode(directory, node, "Killed");
  }

  @Command(name = "pause", description = "Freeze a node with SIGSTOP.")
  void pauseNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node)
      throws IOException, InterruptedException {
    directory.openCluster().pauseNode(node);
    printNode(directory, node, "Paused");
  }

  @Command(name = "resume", description = "Continue a paused node.")
  void resumeNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node)
      throws IOException, InterruptedException {
    directory.openCluster().resumeNode(node);
    printNode(directory, node, "Resumed");
  }

  @Command(name = "start", description = "Start a stopped node from the current jars.")
  void startNode(@Mixin DirectoryOption directory, @Parameters(paramLabel = "NODE") String node)
      throws IOException, InterruptedException {
    directory.openCluster().startNode(node);
    printNode(directory, node, "Started");
  }

  @Command(name = "status", description = "List the nodes and the state of the link.")
  void printStatus(@Mixin DirectoryOption directory) throws IOException {
    ClusterStatus status = directory.openCluster().getStatus();
    StringBuilder text = new StringBuilder("%-24s %s%n".formatted("NODE", "PID"));
    for (ClusterStatus.NodeStatus node : status.nodes()) {
      text.append("%-24s %s%n".formatted(node.name(), node.running() ? node.pid() : "stopped"));
    }
    root.print(status, text + formatLink(status.link()));
  }

  private void printNode(DirectoryOption directory, String name, String verb) throws IOException {
    for (ClusterStatus.NodeStatus node : directory.openCluster().listNodes()) {
      if (node.name().equals(name)) {
        root.print(node, verb + " " + name);
      }
    }
  }

  /** Leaves out the link of a multi-host cluster, since its host may not be running. */
  private static Object getLocalStatus(DevCluster cluster) throws IOException {
    return cluster.getSpec().isMultiHost()
        ? Map.of("nodes", cluster.listNodes())
        : cluster.getStatus();
  }

  private static String formatLink(ClusterStatus.LinkStatus link) {
    return "Link %s, %s Mbps, %d ms round trip, %s to remote, %s to source"
        .formatted(
            link.up() ? "up" : "down",
            link.mbps(),
            link.rttMs(),
            Units.formatSize(link.bytesToRemote()),
            Units.formatSize(link.bytesToSource()));
  }
}
