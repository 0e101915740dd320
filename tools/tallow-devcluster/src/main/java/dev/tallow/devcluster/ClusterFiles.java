package dev.tallow.devcluster;

import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.devcluster.packet.TunDevice;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.link.Certificates;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;

/** The layout of a cluster's directory, and the configuration files in it. */
record ClusterFiles(Path directory, ClusterSpec spec) {
  static final String HOST = "127.0.0.1";
  static final String DEFAULT_CAP = "10GB";
  static final String SPEC_FILE = "spec.json";
  private static final String API_CERTIFICATE = "api";

  Path getConfigFile() {
    return directory.resolve("tallow.yaml");
  }

  Path getLinkFile() {
    return directory.resolve("link.json");
  }

  Path getTlsDirectory() {
    return directory.resolve("tls");
  }

  Path getHBaseLib() {
    return directory.resolve("hbase-lib");
  }

  Path getSiteConfig(Site site) {
    return directory.resolve("conf").resolve(site.toString());
  }

  /** Returns the configuration with which servers reach the source through the link. */
  Path getProxiedSourceConfig() {
    return directory.resolve("conf/proxied-source");
  }

  Path getDataDirectory(Node node) {
    return directory.resolve("data").resolve(node.getName());
  }

  Path getLogFile(Node node) {
    return directory.resolve("logs").resolve(node.getName() + ".log");
  }

  Path getPidFile(Node node) {
    return directory.resolve("pids").resolve(node.getName() + ".pid");
  }

  String getZooKeeperAddress(Site site) {
    return spec.getAddress(site, Role.ZOOKEEPER);
  }

  String getHdfsUri(Site site) {
    return "hdfs://" + (spec.hasNameNodeHa(site) ? site : spec.getAddress(site, Role.NAMENODE));
  }

  String getSpoolUri() {
    return spec.getSettings()
        .getOrDefault("source.spool", getHdfsUri(Site.SOURCE) + "/tallow/spool");
  }

  String getRepositoryUri() {
    return spec.getSettings()
        .getOrDefault("remote.repository", getHdfsUri(Site.REMOTE) + "/tallow/repository");
  }

  /** Joins one address for each Tallow process of {@code site} with commas. */
  String joinAddresses(Site site, String scheme, Function<Node, String> address) {
    return spec.listNodes(site, site == Site.SOURCE ? Role.AGENT : Role.SERVER).stream()
        .map(node -> scheme + address.apply(node))
        .collect(Collectors.joining(","));
  }

  /** Returns the address of {@code port} on the link emulator's host. */
  String getProxyAddress(int port) {
    return spec.getHost(Site.SOURCE, Role.LINK) + ":" + port;
  }

  /** The API needs HTTPS outside loopback. */
  String getApiScheme() {
    return spec.usesHttps() ? "https://" : "http://";
  }

  private Path getKeyFile() {
    return directory.resolve("repository.key");
  }

  Path getTokenFile() {
    return directory.resolve("operator.token");
  }

  private Path getSourceTokenFile() {
    return directory.resolve("source.token");
  }

  void writeAll(Installation installation) throws IOException {
    if (!Files.exists(getTokenFile())) {
      Tokens.generateFiles(getTokenFile(), getSourceTokenFile());
    }
    if (!Files.exists(getKeyFile())) {
      MasterKeys.generate().write(getKeyFile());
    }
    writeTallowConfig();
    if (!Files.exists(getTlsDirectory())) {
      Certificates.generate(getTlsDirectory());
      if (spec.usesHttps()) {
        Certificates.generateApiCertificate(
            getTlsDirectory(),
            API_CERTIFICATE,
            spec.listNodes().stream()
                .filter(node -> List.of(Role.AGENT, Role.SERVER, Role.LINK).contains(node.role()))
                .map(Node::host)
                .distinct()
                .toList());
      }
    }
    JsonFiles.writeJson(getLinkFile(), spec.buildLinkConditions());
    JsonFiles.writeJson(
        directory.resolve("cluster.json"),
        new TreeMap<>(
            Map.of(
                "source_zookeeper", getZooKeeperAddress(Site.SOURCE),
                "remote_zookeeper", getZooKeeperAddress(Site.REMOTE),
                "hbase_lib", getHBaseLib().toString(),
                "spool_uri", getSpoolUri(),
                "repository_uri", getRepositoryUri())));
    for (Site site : Site.values()) {
      writeSiteConfig(site);
    }
    if (spec.hasProxiedSource()) {
      writeProxiedSourceConfig();
    }
    Files.createDirectories(getHBaseLib());
    for (Path jar : installation.listDependencies("plugin")) {
      linkOrCopy(jar, getHBaseLib().resolve(jar.getFileName()));
    }
  }

  /** Validates the settings, then writes them and the specification. */
  void writeTallowConfig() throws IOException {
    Map<String, String> values = new TreeMap<>();
    values.put("source.hbase-config", getSiteConfig(Site.SOURCE).toString());
    values.put("remote.hbase-config", getSiteConfig(Site.REMOTE).toString());
    values.put("source.spool", getSpoolUri());
    values.put("remote.repository", getRepositoryUri());
    values.put(
        "link.bandwidth",
        BigDecimal.valueOf(spec.getLinkMbps()).stripTrailingZeros().toPlainString() + "Mbps");
    values.put(
        "link.servers",
        joinAddresses(
            Site.REMOTE,
            "",
            node ->
                spec.hasPacketLink()
                    ? TunDevice.REMOTE_ALIAS + ":" + node.getLinkPort()
                    : getProxyAddress(node.getProxiedLinkPort())));
    values.put("link.tls-directory", getTlsDirectory().toString());
    values.put("api.source", joinAddresses(Site.SOURCE, getApiScheme(), Node::getAddress));
    values.put("api.remote", joinAddresses(Site.REMOTE, getApiScheme(), Node::getAddress));
    values.put("repository.key-file", getKeyFile().toString());
    values.put("api.token-file", getTokenFile().toString());
    values.put("api.source-token-file", getSourceTokenFile().toString());
    if (spec.usesHttps()) {
      String certificate = getTlsDirectory().resolve(API_CERTIFICATE + ".pem").toString();
      values.put("api.tls-certificate", certificate);
      values.put("api.tls-trust", certificate);
      values.put("api.tls-key", getTlsDirectory().resolve(API_CERTIFICATE + ".key").toString());
    }
    values.put("log.cap", DEFAULT_CAP);
    if (spec.hasShortIntervals()) {
      values.put("log.seal-interval", "2s");
      // All nodes share one machine's cores, so a busy one can be silent for seconds.
      values.put("node.session-timeout", "6s");
      values.put("repository.maintenance-interval", "5s");
      // Releases before 0.3.0 reject this key.
      if (spec.findDaemonInstallation().isEmpty()) {
        values.put("repository.compaction-fan-in", "12");
      }
    }
    values.putAll(spec.getSettings());
    // Release 0.2.0 refuses this key, and tools/cost-benchmark runs its daemons.
    values.remove(
        CatalogSettings.COMPACTION_FAN_IN.key(), CatalogSettings.COMPACTION_FAN_IN.defaultValue());
    new Settings(values);
    StringBuilder yaml = new StringBuilder();
    for (Map.Entry<String, String> entry : values.entrySet()) {
      yaml.append(
          entry.getKey() + ": " + JsonFiles.MAPPER.writeValueAsString(entry.getValue()) + "\n");
    }
    JsonFiles.replaceFile(getConfigFile(), yaml.toString());
    JsonFiles.writeJson(directory.resolve(SPEC_FILE), spec);
  }

  private void writeSiteConfig(Site site) throws IOException {
    Path config = getSiteConfig(site);
    // The HDFS jar has no web applications, and its daemons exit unless the directories exist.
    for (String name : List.of("hdfs", "datanode", "journal", "static")) {
      Files.createDirectories(config.resolve("webapps").resolve(name));
    }
    Map<String, String> hdfs = SiteProperties.buildHdfsProperties(this, site);
    writeXml(config.resolve("core-site.xml"), hdfs);
    writeXml(config.resolve("hdfs-site.xml"), hdfs);
    writeXml(config.resolve("hbase-site.xml"), SiteProperties.buildHBaseProperties(this, site));
    Node zooKeeper = spec.listNodes(site, Role.ZOOKEEPER).get(0);
    Files.write(
        config.resolve("zoo.cfg"),
        List.of(
            "dataDir=" + getDataDirectory(zooKeeper),
            "clientPort=" + zooKeeper.port(),
            "clientPortAddress=" + spec.getBindAddress(),
            "admin.enableServer=false",
            // The default factory never answers a connection that it accepts while starting, so
            // that client's session expires, and an HBase server aborts.
            "serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory",
            "tickTime=500",
            "maxSessionTimeout=120000",
            "maxClientCnxns=0",
            "preAllocSize=4096"));
  }

  private void writeProxiedSourceConfig() throws IOException {
    Map<String, String> properties = SiteProperties.buildHdfsProperties(this, Site.SOURCE);
    properties.putAll(SiteProperties.buildHBaseProperties(this, Site.SOURCE));
    properties.putAll(SourceRoute.getClientProperties());
    writeXml(
        Files.createDirectories(getProxiedSourceConfig()).resolve("hbase-site.xml"), properties);
  }

  private static void writeXml(Path file, Map<String, String> properties) throws IOException {
    Configuration configuration = new Configuration(false);
    properties.forEach(configuration::set);
    try (OutputStream output = Files.newOutputStream(file)) {
      configuration.writeXml(output);
    }
  }

  private static void linkOrCopy(Path source, Path target) throws IOException {
    Files.deleteIfExists(target);
    try {
      Files.createLink(target, source);
    } catch (IOException differentFileSystem) {
      Files.copy(source, target);
    }
  }
}
