package dev.tallow.bench.faults;

import dev.tallow.devcluster.ClusterStatus;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Kills, pauses and restarts nodes, and starts the ones that exit by themselves. */
final class ProcessFaults {
  /** Longer than the session timeouts of HBase (8 s) and Tallow (6 s) in a dev cluster. */
  private static final int MAX_PAUSE_MILLIS = 11_000;

  private static final int MAX_DOWNTIME_MILLIS = 5_000;
  private static final int HOST_LOSS_MILLIS = 75_000;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);

  private final DevCluster cluster;
  private final CampaignLog log;
  private final WalPipelines pipelines;
  private final Set<String> lockedNodes = ConcurrentHashMap.newKeySet();

  ProcessFaults(DevCluster cluster, CampaignLog log) {
    this.cluster = cluster;
    this.log = log;
    this.pipelines = new WalPipelines(cluster.getSpec().listNodes());
  }

  WalPipelines getPipelines() {
    return pipelines;
  }

  private void killNode(String name) throws IOException, InterruptedException {
    cluster.killNode(name);
    pipelines.recordTermination(name, System.currentTimeMillis());
  }

  /** Injects one fault into a random one of {@code nodes}, and heals it. */
  void injectFault(FaultKind kind, List<Node> nodes, SplittableRandom random, Loops loops)
      throws IOException, InterruptedException {
    Node node = nodes.get(random.nextInt(nodes.size()));
    String name = node.getName();
    long holdMillis =
        random.nextInt(300, kind == FaultKind.PAUSE ? MAX_PAUSE_MILLIS : MAX_DOWNTIME_MILLIS);
    if (!lockedNodes.add(name)) {
      return;
    }
    try {
      ProcessHandle process = cluster.findProcess(name).orElse(null);
      if (process == null) {
        return;
      }
      CampaignLog.Fault fault = log.addFault(kind, node.site() + " " + node.role(), name);
      if (kind == FaultKind.PAUSE) {
        cluster.pauseNode(name);
        loops.sleep(holdMillis);
        cluster.resumeNode(name);
      } else {
        if (kind == FaultKind.RESTART) {
          terminate(name, process);
        }
        killNode(name);
        loops.sleep(kind == FaultKind.RESTART ? 0 : holdMillis);
        cluster.startNode(name);
      }
      fault.markHealed();
    } finally {
      lockedNodes.remove(name);
    }
  }

  /** Pauses a DataNode and a RegionServer of {@code site}, then replaces both processes. */
  void loseHost(Site site, SplittableRandom random, Loops loops)
      throws IOException, InterruptedException {
    List<String> names = new ArrayList<>();
    for (Role role : List.of(Role.DATANODE, Role.REGIONSERVER)) {
      List<Node> nodes = cluster.getSpec().listNodes(site, role);
      String name = nodes.get(random.nextInt(nodes.size())).getName();
      if (cluster.findProcess(name).isPresent() && lockedNodes.add(name)) {
        names.add(name);
      }
    }
    CampaignLog.Fault fault =
        log.addFault(FaultKind.SILENT_HOST_LOSS, site.toString(), names.toString());
    try {
      for (String name : names) {
        cluster.pauseNode(name);
      }
      loops.sleep(HOST_LOSS_MILLIS);
    } finally {
      for (String name : names) {
        killNode(name);
      }
      try {
        for (String name : names) {
          cluster.startNode(name);
        }
      } finally {
        names.forEach(lockedNodes::remove);
      }
    }
    fault.markHealed();
  }

  private void terminate(String name, ProcessHandle process)
      throws IOException, InterruptedException {
    process.destroy();
    long deadline = System.nanoTime() + SHUTDOWN_TIMEOUT.toNanos();
    while (cluster.findProcess(name).isPresent() && System.nanoTime() < deadline) {
      Thread.sleep(100);
    }
  }

  /** Runs {@code action} while every one of {@code nodes} is dead. */
  void runWhileKilled(List<Node> nodes, Loops.Step action)
      throws IOException, InterruptedException {
    for (Node node : nodes) {
      while (!lockedNodes.add(node.getName())) {
        Thread.sleep(100);
      }
      killNode(node.getName());
    }
    try {
      action.run();
    } finally {
      for (Node node : nodes) {
        cluster.startNode(node.getName());
        lockedNodes.remove(node.getName());
      }
    }
  }

  /** Acts as a process supervisor. HBase exits when its session expires; Tallow must not. */
  void restartExitedNodes() throws IOException, InterruptedException {
    for (ClusterStatus.NodeStatus status : cluster.listNodes()) {
      String name = status.name();
      if (!status.running() && lockedNodes.add(name)) {
        try {
          if (cluster.findProcess(name).isEmpty()) {
            reportExit(cluster.getNode(name));
            cluster.startNode(name);
          }
        } finally {
          lockedNodes.remove(name);
        }
      }
    }
  }

  private void reportExit(Node node) {
    log.increment("exits without a signal, " + node.site() + " " + node.role());
    log.print(node.getName() + " exited; starting it");
    if (node.role() == Role.AGENT || node.role() == Role.SERVER) {
      log.addFinding(node.getName() + " exited without a signal");
    }
  }

  /** Reports every HBase process that aborted because a coprocessor threw. */
  void checkPluginAborts() throws IOException {
    for (Node node : cluster.getSpec().listNodes()) {
      try (Stream<String> lines =
          Files.lines(cluster.getLogFile(node.getName()), StandardCharsets.ISO_8859_1)) {
        lines
            .filter(line -> line.contains("The coprocessor dev.tallow."))
            .findFirst()
            .ifPresent(line -> log.addFinding(node.getName() + " aborted: " + line));
      }
    }
  }
}
