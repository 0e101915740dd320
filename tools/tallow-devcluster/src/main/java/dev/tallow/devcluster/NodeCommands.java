package dev.tallow.devcluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Builds each node's command line. */
record NodeCommands(Installation installation, ClusterFiles files) {
  /** The system properties that nodes inherit. */
  private static final List<String> SECURITY_PROPERTIES =
      List.of(
          "java.security.krb5.conf",
          "java.security.auth.login.config",
          "zookeeper.authProvider.sasl",
          "zookeeper.server.principal",
          "zookeeper.sessionRequireClientSASLAuth");

  /** Returns the argument that identifies a node's process, since process ids are reused. */
  static String getMarker(ClusterFiles files, Node node) {
    return "-Dtallow.node=" + files.getPidFile(node);
  }

  List<String> buildCommand(Node node) throws IOException {
    List<String> command = buildJvmCommand(node);
    command.addAll(getMainArguments(node));
    if (usesSourceRoute(node)) {
      command.add("--set=source.hbase-config=" + files.getProxiedSourceConfig());
    }
    return command;
  }

  private boolean usesSourceRoute(Node node) {
    return node.role() == Role.SERVER
        && files.spec().hasProxiedSource()
        && !files.spec().getSettings().containsKey("source.hbase-config");
  }

  private List<String> buildJvmCommand(Node node) throws IOException {
    Role role = node.role();
    boolean isTallow = role == Role.AGENT || role == Role.SERVER;
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getMarker(files, node));
    command.add("@" + installation.home().resolve("config/jvm.options"));
    command.add("-Xmx" + files.spec().getHeap(role));
    boolean hasOwnHost = files.spec().isMultiHost();
    boolean usesG1 = role == Role.REGIONSERVER && (hasOwnHost || files.spec().isG1Enabled());
    command.add(isTallow || usesG1 ? "-XX:InitialRAMPercentage=100" : "-Xms32m");
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.add("-XX:-UsePerfData");
    if (usesG1) {
      command.addAll(List.of("-XX:+UseG1GC", "-XX:ParallelGCThreads=4"));
    } else if (isTallow || role == Role.REGIONSERVER || hasOwnHost) {
      command.addAll(List.of("-XX:+UseParallelGC", "-XX:ParallelGCThreads=4"));
    } else {
      command.add("-XX:+UseSerialGC");
    }
    if (isTallow) {
      command.addAll(
          List.of("-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000", "-XX:MaxInlineLevel=9"));
      command.addAll(
          List.of(
              "-XX:+UseTransparentHugePages",
              "-XX:-UseAdaptiveSizePolicyFootprintGoal",
              "-XX:MetaspaceSize=256m"));
    }
    if (files.spec().isC2Disabled()
        || (!hasOwnHost && List.of(Role.ZOOKEEPER, Role.ZKFC, Role.MASTER).contains(role))) {
      // Without C2, the code cache has a default of 48 MB.
      command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=128m"));
    }
    if (files.spec().isC2Disabled()) {
      // C1 would have up to 12 threads, and huge pages halve the kernel's share of a start.
      command.addAll(List.of("-XX:CICompilerCount=1", "-XX:+UseTransparentHugePages"));
    }
    command.add(
        "-Dlog4j.configuration=" + installation.home().resolve("config/log4j.properties").toUri());
    command.add("-Dtallow.log.libraries=" + (isTallow ? "WARN" : "INFO"));
    command.add("-Dtallow.log.level=INFO");
    for (String name : SECURITY_PROPERTIES) {
      String value = System.getProperty(name);
      if (value != null) {
        command.add("-D" + name + "=" + value);
      }
    }
    command.add("-Djava.io.tmpdir=" + Files.createDirectories(files.directory().resolve("tmp")));
    command.addAll(List.of("-cp", String.join(":", buildClasspath(node))));
    return command;
  }

  private List<String> buildClasspath(Node node) throws IOException {
    List<String> classpath = new ArrayList<>();
    Role role = node.role();
    Installation origin =
        role == Role.LINK
            ? installation
            : files.spec().findDaemonInstallation().orElse(installation);
    if (role == Role.AGENT || role == Role.SERVER || role == Role.LINK) {
      String module = role == Role.LINK ? "devcluster" : "cli";
      classpath.add(copyIfRebuildable(origin.getJar(module)));
      for (Path jar : origin.listDependencies(module)) {
        classpath.add(copyIfRebuildable(jar));
      }
      classpath.addAll(files.spec().listCodecJars());
      if (usesSourceRoute(node)) {
        classpath.add(copyIfRebuildable(installation.getJar("devcluster")));
      }
      return classpath;
    }
    classpath.add(files.getSiteConfig(node.site()).toString());
    classpath.add(files.getHBaseLib() + "/*");
    classpath.addAll(files.spec().getHBaseJars());
    if ((role == Role.MASTER || role == Role.REGIONSERVER) && files.spec().isPluginEnabled()) {
      classpath.add(copyIfRebuildable(origin.getJar("plugin")));
    }
    return classpath;
  }

  /** A build overwrites Tallow's own jars, so each node runs a copy of the version at its start. */
  private String copyIfRebuildable(Path jar) throws IOException {
    if (!jar.getFileName().toString().startsWith("tallow-")) {
      return jar.toString();
    }
    Path directory = Files.createDirectories(files.directory().resolve("lib"));
    Path copy =
        directory.resolve(Files.getLastModifiedTime(jar).toMillis() + "-" + jar.getFileName());
    if (!Files.exists(copy)) {
      Path temporary = Files.copy(jar, directory.resolve("." + UUID.randomUUID()));
      Files.move(temporary, copy, StandardCopyOption.ATOMIC_MOVE);
    }
    return copy.toString();
  }

  private List<String> getMainArguments(Node node) {
    String host = files.spec().getBindAddress() + ":";
    return switch (node.role()) {
      case LINK -> List.of(LinkEmulator.class.getName(), files.directory().toString());
      case ZOOKEEPER ->
          List.of(
              "org.apache.zookeeper.server.ZooKeeperServerMain",
              files.getSiteConfig(node.site()).resolve("zoo.cfg").toString());
      case JOURNALNODE -> List.of("org.apache.hadoop.hdfs.qjournal.server.JournalNode");
      case NAMENODE ->
          getNameserviceArguments("org.apache.hadoop.hdfs.server.namenode.NameNode", node);
      case ZKFC ->
          getNameserviceArguments("org.apache.hadoop.hdfs.tools.DFSZKFailoverController", node);
      case DATANODE ->
          List.of(
              "org.apache.hadoop.hdfs.server.datanode.DataNode",
              "-Ddfs.datanode.data.dir=" + files.getDataDirectory(node).toUri(),
              "-Ddfs.datanode.address=" + host + node.port(),
              "-Ddfs.datanode.ipc.address=" + host + (node.port() + 1),
              "-Ddfs.datanode.http.address=" + host + (node.port() + 2),
              "-Ddfs.datanode.http.internal-proxy.port=" + (node.port() + 3));
      case MASTER ->
          List.of(
              "org.apache.hadoop.hbase.master.HMaster",
              "-Dhbase.master.port=" + node.port(),
              "start");
      case REGIONSERVER ->
          List.of(
              "org.apache.hadoop.hbase.regionserver.HRegionServer",
              "-Dhbase.regionserver.port=" + node.port(),
              "start");
      case AGENT, SERVER -> getTallowArguments(node);
    };
  }

  private List<String> getNameserviceArguments(String mainClass, Node node) {
    return files.spec().hasNameNodeHa(node.site())
        ? List.of(mainClass, "-Ddfs.ha.namenode.id=" + node.getNameNodeId())
        : List.of(mainClass);
  }

  /** A process reaches the other site's HTTP API through the link emulator. */
  private List<String> getTallowArguments(Node node) {
    Site otherSite = node.site() == Site.SOURCE ? Site.REMOTE : Site.SOURCE;
    return List.of(
        "dev.tallow.cli.TallowCommand",
        node.role().toString(),
        "--config=" + files.getConfigFile(),
        "--set=node.name=" + node.getName(),
        "--set=api.listen=" + files.spec().getBindAddress() + ":" + node.port(),
        "--set=link.listen="
            + (files.spec().hasPacketLink() ? "0.0.0.0" : files.spec().getBindAddress())
            + ":"
            + node.getLinkPort(),
        "--set=api."
            + otherSite
            + "="
            + files.joinAddresses(
                otherSite,
                files.getApiScheme(),
                peer -> files.getProxyAddress(peer.getProxiedApiPort())));
  }
}
