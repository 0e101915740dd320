package dev.tallow.devcluster;

import com.google.common.base.Splitter;
import dev.tallow.common.config.ConfigException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code dev up}. */
final class SpecOptions {
  @Option(
      names = "--region-servers",
      paramLabel = "N",
      description = "RegionServers at each site (default 2).")
  int regionServerCount = 2;

  @Option(
      names = "--remote-region-servers",
      paramLabel = "N",
      description = "RegionServers at the remote site, if different.")
  @Nullable Integer remoteRegionServerCount;

  @Option(
      names = "--data-nodes",
      paramLabel = "N",
      description = "DataNodes at each site (default 2).")
  int dataNodeCount = 2;

  @Option(
      names = "--masters",
      paramLabel = "N",
      description = "HBase masters at each site (default 1).")
  int masterCount = 1;

  @Option(names = "--agents", paramLabel = "N", description = "Tallow agents (default 1).")
  int agentCount = 1;

  @Option(names = "--servers", paramLabel = "N", description = "Tallow servers (default 1).")
  int serverCount = 1;

  @Option(names = "--link-mbps", paramLabel = "M", description = "Rate of the link (default 800).")
  double linkMbps = 800;

  @Option(
      names = "--port-base",
      paramLabel = "P",
      description = "First of 200 ports (default ${DEFAULT-VALUE}).")
  int portBase = ClusterSpec.DEFAULT_PORT_BASE;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A key of tallow.yaml.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--hbase-set",
      paramLabel = "KEY=VALUE",
      description = "An HBase or HDFS property of both sites.")
  Map<String, String> siteProperties = new LinkedHashMap<>();

  @Option(
      names = "--heap",
      paramLabel = "ROLE=SIZE",
      description = "A maximum heap, such as regionserver=4g.")
  Map<Role, String> heaps = new LinkedHashMap<>();

  @Option(names = "--no-plugin", description = "Run HBase without Tallow's plugin.")
  boolean noPlugin;

  @Option(
      names = "--hosts",
      paramLabel = "SITE-ROLE=HOST,...",
      description = "The machines of a role in a multi-host cluster, such as source-agent=a1,a2.")
  Map<String, String> hosts = new LinkedHashMap<>();

  @Option(
      names = "--local-host",
      paramLabel = "HOST",
      description = "This machine's name in --hosts. Only its nodes are started.")
  @Nullable String localHost;

  @Mixin TopologyOptions topology = new TopologyOptions();

  ClusterSpec buildSpec() {
    ClusterSpec spec =
        new ClusterSpec()
            .withPortBase(portBase)
            .withLinkMbps(linkMbps)
            .withProxiedSource()
            .withAgents(agentCount)
            .withServers(serverCount);
    for (Site site : Site.values()) {
      spec.withNodes(site, Role.REGIONSERVER, regionServerCount)
          .withNodes(site, Role.DATANODE, dataNodeCount)
          .withNodes(site, Role.MASTER, masterCount);
      siteProperties.forEach((key, value) -> spec.withSiteProperty(site, key, value));
    }
    if (remoteRegionServerCount != null) {
      spec.withNodes(Site.REMOTE, Role.REGIONSERVER, remoteRegionServerCount);
    }
    settings.forEach(spec::withSetting);
    heaps.forEach(spec::withHeap);
    if (!hosts.isEmpty() || localHost != null) {
      assignHosts(spec);
    }
    return topology.applyTo(noPlugin ? spec.withoutPlugin() : spec);
  }

  private void assignHosts(ClusterSpec spec) {
    Map<String, Node> roles = new TreeMap<>();
    spec.listNodes().forEach(node -> roles.put(node.site() + "-" + node.role(), node));
    if (localHost == null || !hosts.keySet().equals(roles.keySet())) {
      throw new ConfigException(
          "--hosts names %s and --local-host is %s; a multi-host cluster needs --local-host and the hosts of exactly %s"
              .formatted(hosts.keySet(), localHost, roles.keySet()));
    }
    spec.withLocalHost(localHost);
    roles.forEach(
        (name, node) ->
            spec.withHosts(
                node.site(),
                node.role(),
                Splitter.on(',')
                    .trimResults()
                    .omitEmptyStrings()
                    .splitToList(hosts.getOrDefault(name, ""))));
  }
}
