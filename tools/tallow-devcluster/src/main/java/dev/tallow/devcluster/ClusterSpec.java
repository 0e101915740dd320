package dev.tallow.devcluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tallow.common.config.ConfigException;
import dev.tallow.devcluster.packet.NetworkNamespace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shape of a dev cluster. Setters return this object. Stored as {@code spec.json}. */
public final class ClusterSpec {
  public static final int PORT_COUNT = 200;
  static final int DEFAULT_PORT_BASE = 17000;
  private static final long PACKET_LINK_RTT_MS = 60;
  private static final int SMALL_HOST_CORE_COUNT = 4;

  private int portBase = DEFAULT_PORT_BASE;
  private double linkMbps = 800;
  private @Nullable Double lossPercent;
  private boolean pluginEnabled = true;
  private boolean hbaseProxied;
  private boolean sourceProxied;
  private boolean https;
  private boolean c2Disabled;
  private boolean g1Enabled;
  private boolean shortIntervalsDisabled;
  private @Nullable String daemonHome;
  private final List<String> hbaseJars = new ArrayList<>();
  private final List<String> codecJars = new ArrayList<>();
  private final Map<Site, Map<Role, Integer>> nodeCounts = new TreeMap<>();
  private final Map<Site, Map<Role, List<String>>> hosts = new TreeMap<>();
  private String localHost = ClusterFiles.HOST;
  private final Map<Role, String> heaps = new TreeMap<>();
  private final Map<Site, Map<String, String>> siteProperties = new TreeMap<>();
  private final Map<String, String> settings = new TreeMap<>();

  /** Creates the smallest cluster: one node of every role. */
  public ClusterSpec() {
    for (Site site : Site.values()) {
      nodeCounts.put(site, new TreeMap<>());
      siteProperties.put(site, new TreeMap<>());
      for (Role role :
          List.of(Role.ZOOKEEPER, Role.NAMENODE, Role.DATANODE, Role.MASTER, Role.REGIONSERVER)) {
        withNodes(site, role, 1);
      }
    }
    withNodes(Site.SOURCE, Role.LINK, 1).withAgents(1).withServers(1);
  }

  public ClusterSpec withNodes(Site site, Role role, int count) {
    int minCount = role == Role.AGENT || role == Role.SERVER ? 0 : 1;
    if (count < minCount || count > role.maxNodeCount) {
      throw new ConfigException(
          "the number of %s-%s nodes is %d; expected %d to %d"
              .formatted(site, role, count, minCount, role.maxNodeCount));
    }
    Objects.requireNonNull(nodeCounts.get(site)).put(role, count);
    return this;
  }

  /** Replaces the nodes of a role by one on each of {@code hostNames}. */
  public ClusterSpec withHosts(Site site, Role role, List<String> hostNames) {
    if (hostNames.isEmpty() || Set.copyOf(hostNames).size() < hostNames.size()) {
      throw new ConfigException(
          "the hosts of %s-%s are %s; expected at least one, and no duplicate"
              .formatted(site, role, hostNames));
    }
    if (role == Role.NAMENODE && hostNames.size() > 1) {
      throw new ConfigException(
          "the hosts of %s-%s are %s; expected one".formatted(site, role, hostNames));
    }
    if (role == Role.DATANODE || role == Role.REGIONSERVER) {
      Objects.requireNonNull(nodeCounts.get(site)).put(role, hostNames.size());
    } else {
      withNodes(site, role, hostNames.size());
    }
    hosts.computeIfAbsent(site, key -> new TreeMap<>()).put(role, List.copyOf(hostNames));
    return this;
  }

  /** Names this machine in a multi-host cluster. Only its nodes are started and signalled. */
  public ClusterSpec withLocalHost(String hostName) {
    localHost = hostName;
    return this;
  }

  /** Sets the number of RegionServers at the source. */
  public ClusterSpec withRegionServers(int count) {
    return withNodes(Site.SOURCE, Role.REGIONSERVER, count);
  }

  public ClusterSpec withAgents(int count) {
    return withNodes(Site.SOURCE, Role.AGENT, count);
  }

  public ClusterSpec withServers(int count) {
    return withNodes(Site.REMOTE, Role.SERVER, count);
  }

  public ClusterSpec withPortBase(int port) {
    if (port < 1024 || port > 65536 - PORT_COUNT) {
      throw new ConfigException(
          "the port base is " + port + "; expected 1024 to " + (65536 - PORT_COUNT));
    }
    portBase = port;
    return this;
  }

  /** Sets the emulated rate and the default of {@code link.bandwidth}. */
  public ClusterSpec withLinkMbps(double mbps) {
    linkMbps = new LinkConditions(true, true, mbps, 0, 0).mbps();
    return this;
  }

  /**
   * Connects agents to servers with the kernel's TCP over a link of packets, initially with a round
   * trip of 60 ms. The cluster must run in a network namespace of its own.
   */
  public ClusterSpec withPacketLink(double initialLossPercent) {
    if (isMultiHost() || hbaseProxied) {
      throw new ConfigException("--loss-percent needs a cluster with Tallow on one machine");
    }
    lossPercent = buildLinkConditions().withLossPercent(initialLossPercent).lossPercent();
    NetworkNamespace.requirePrivate();
    return this;
  }

  boolean hasPacketLink() {
    return lossPercent != null;
  }

  LinkConditions buildLinkConditions() {
    return lossPercent == null
        ? new LinkConditions(true, true, linkMbps, 0, 0)
        : new LinkConditions(true, true, linkMbps, PACKET_LINK_RTT_MS, lossPercent);
  }

  /** Gives each site two NameNodes, their failover controllers and one JournalNode. */
  public ClusterSpec withNameNodeHa() {
    if (isMultiHost()) {
      throw new ConfigException("--namenode-ha needs a cluster on one machine; omit --hosts");
    }
    for (Site site : Site.values()) {
      withNodes(site, Role.JOURNALNODE, 1)
          .withNodes(site, Role.NAMENODE, 2)
          .withNodes(site, Role.ZKFC, 2);
    }
    return this;
  }

  boolean hasNameNodeHa(Site site) {
    return !listNodes(site, Role.JOURNALNODE).isEmpty();
  }

  /** Runs HBase without Tallow's coprocessors and cleaners. */
  public ClusterSpec withoutPlugin() {
    pluginEnabled = false;
    return this;
  }

  /**
   * Runs HBase alone, and forwards the remote ZooKeeper and RegionServers through the link, on the
   * ports that Tallow's servers would use. See {@link Node#getProxiedHBasePort}.
   */
  public ClusterSpec withoutTallow() {
    hbaseProxied = true;
    return withoutPlugin().withAgents(0).withServers(0);
  }

  /**
   * Also forwards the servers' connections to the source's ZooKeeper, HBase and HDFS through the
   * link. It has no effect on a cluster of several hosts.
   */
  public ClusterSpec withProxiedSource() {
    sourceProxied = true;
    return this;
  }

  boolean hasProxiedSource() {
    return sourceProxied && !isMultiHost();
  }

  /** Serves the APIs over HTTPS, as a cluster on several hosts always does. */
  public ClusterSpec withHttps() {
    https = true;
    return this;
  }

  boolean usesHttps() {
    return https || isMultiHost();
  }

  /**
   * Runs every node without the C2 compiler, which takes a third of the CPU for the first minutes.
   * It lowers peak throughput, so it suits tests and not benchmarks. See journal/tests-duration.md.
   */
  public ClusterSpec withoutC2() {
    c2Disabled = true;
    return this;
  }

  /**
   * Omits the dev cluster's short intervals and small compaction fan-in from {@code tallow.yaml},
   * so that the daemons of any release use their own defaults.
   */
  public ClusterSpec withoutShortIntervals() {
    shortIntervalsDisabled = true;
    return this;
  }

  boolean hasShortIntervals() {
    return !shortIntervalsDisabled;
  }

  /** Takes the agents, the servers and the plugin from the installation in {@code home}. */
  ClusterSpec withDaemonHome(Path home) {
    daemonHome = home.toAbsolutePath().toString();
    return this;
  }

  /** Adds a jar to the classpaths of HBase and of Tallow's daemons. */
  public ClusterSpec withCodecJar(Path jar) {
    codecJars.add(jar.toAbsolutePath().toString());
    return withHBaseJar(jar);
  }

  List<String> listCodecJars() {
    return codecJars;
  }

  /** Adds a jar to the classpath of HBase at both sites. */
  public ClusterSpec withHBaseJar(Path jar) {
    hbaseJars.add(jar.toString());
    return this;
  }

  /**
   * Gives the RegionServers HBase's stock collector, G1, and their whole heap from the start. The
   * default uses less memory, but pauses a busy RegionServer for seconds.
   */
  public ClusterSpec withG1RegionServers() {
    g1Enabled = true;
    return this;
  }

  /** Sets the maximum heap, written as for {@code -Xmx}. */
  public ClusterSpec withHeap(Role role, String size) {
    if (!size.matches("[1-9]\\d*[mMgG]")) {
      throw new ConfigException(
          "the heap of " + role + " is '" + size + "'; expected a size such as 512m or 2g");
    }
    heaps.put(role, size);
    return this;
  }

  /** Sets a property of HBase or HDFS at one site. */
  public ClusterSpec withSiteProperty(Site site, String key, String value) {
    getSiteProperties(site).put(key, value);
    return this;
  }

  /** Sets a key of {@code tallow.yaml}. */
  public ClusterSpec withSetting(String key, String value) {
    settings.put(key, value);
    return this;
  }

  public List<Node> listNodes() {
    List<Node> nodes = new ArrayList<>();
    nodeCounts.forEach(
        (site, counts) ->
            counts.forEach(
                (role, count) -> {
                  int firstPort = portBase + site.ordinal() * PORT_COUNT / 2 + role.portOffset;
                  List<String> names = hosts.getOrDefault(site, Map.of()).get(role);
                  for (int index = 0; index < count; index++) {
                    nodes.add(
                        names == null
                            ? new Node(
                                site,
                                role,
                                index + 1,
                                ClusterFiles.HOST,
                                firstPort + index * role.portCount)
                            : new Node(site, role, index + 1, names.get(index), firstPort));
                  }
                }));
    return nodes;
  }

  public List<Node> listNodes(Site site, Role role) {
    return listNodes().stream().filter(node -> node.site() == site && node.role() == role).toList();
  }

  List<Node> listLocalNodes() {
    return listNodes().stream().filter(node -> node.host().equals(localHost)).toList();
  }

  boolean isMultiHost() {
    return !hosts.isEmpty();
  }

  String getLocalHost() {
    return localHost;
  }

  /** Returns the address on which this machine's nodes listen. */
  String getBindAddress() {
    return isMultiHost() ? "0.0.0.0" : ClusterFiles.HOST;
  }

  String getHost(Site site, Role role) {
    return listNodes(site, role).get(0).host();
  }

  String getAddress(Site site, Role role) {
    return getHost(site, role) + ":" + getPort(site, role);
  }

  int getPort(Site site, Role role) {
    return listNodes(site, role).get(0).port();
  }

  int getPortBase() {
    return portBase;
  }

  double getLinkMbps() {
    return linkMbps;
  }

  /** Returns whether this machine has so few cores that demos and tests reduce their load. */
  public static boolean isSmallHost() {
    return Runtime.getRuntime().availableProcessors() <= SMALL_HOST_CORE_COUNT;
  }

  Optional<Installation> findDaemonInstallation() {
    return Optional.ofNullable(daemonHome).map(home -> new Installation(Path.of(home)));
  }

  boolean isC2Disabled() {
    return c2Disabled;
  }

  boolean isG1Enabled() {
    return g1Enabled;
  }

  boolean isPluginEnabled() {
    return pluginEnabled;
  }

  /** Lists the remote nodes that HBase at the source reaches through the link. */
  List<Node> listProxiedHBaseNodes() {
    return Stream.of(Role.ZOOKEEPER, Role.REGIONSERVER)
        .filter(role -> hbaseProxied)
        .flatMap(role -> listNodes(Site.REMOTE, role).stream())
        .toList();
  }

  /** Returns the loopback port of a receiver of files, in a cluster without Tallow. */
  @JsonIgnore
  public int getTunnelPort() {
    return portBase + PORT_COUNT - 3;
  }

  /** Returns the port at which the source reaches {@link #getTunnelPort} through the link. */
  @JsonIgnore
  public int getProxiedTunnelPort() {
    return getTunnelPort() - 1;
  }

  List<String> getHBaseJars() {
    return hbaseJars;
  }

  String getHeap(Role role) {
    return heaps.getOrDefault(role, role.defaultHeap);
  }

  Map<String, String> getSiteProperties(Site site) {
    return Objects.requireNonNull(siteProperties.get(site));
  }

  public Map<String, String> getSettings() {
    return settings;
  }
}
