package dev.tallow.devcluster;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.standby.StandbyPluginSettings;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** The HDFS and HBase properties of a site: fixed defaults, addresses, then the user's. */
final class SiteProperties {
  private SiteProperties() {}

  static Map<String, String> buildHdfsProperties(ClusterFiles files, Site site) throws IOException {
    ClusterSpec spec = files.spec();
    Node nameNode = spec.listNodes(site, Role.NAMENODE).get(0);
    Map<String, String> properties = loadDefaults("hdfs.properties");
    properties.put("fs.defaultFS", files.getHdfsUri(site));
    properties.put("hadoop.tmp.dir", files.directory().resolve("tmp/" + site).toString());
    properties.put("dfs.namenode.name.dir", files.getDataDirectory(nameNode).toUri().toString());
    properties.put(
        "dfs.namenode.http-address", spec.getBindAddress() + ":" + (nameNode.port() + 1));
    if (spec.isMultiHost()) {
      properties.put("dfs.namenode.rpc-bind-host", spec.getBindAddress());
      properties.put("dfs.datanode.hostname", spec.getLocalHost());
    }
    properties.put("dfs.replication", "" + Math.min(3, spec.listNodes(site, Role.DATANODE).size()));
    properties.putAll(spec.getSiteProperties(site));
    return properties;
  }

  static Map<String, String> buildHBaseProperties(ClusterFiles files, Site site)
      throws IOException {
    ClusterSpec spec = files.spec();
    Map<String, String> properties = loadDefaults("hbase.properties");
    properties.put("hbase.rootdir", files.getHdfsUri(site) + "/hbase");
    properties.put("hbase.tmp.dir", files.directory().resolve("tmp/" + site).toString());
    properties.put("hbase.zookeeper.quorum", spec.getHost(site, Role.ZOOKEEPER));
    if (spec.isMultiHost()) {
      properties.put("hbase.master.ipc.address", spec.getBindAddress());
      properties.put("hbase.regionserver.ipc.address", spec.getBindAddress());
      properties.put("hbase.master.hostname", spec.getLocalHost());
      properties.put("hbase.unsafe.regionserver.hostname", spec.getLocalHost());
    }
    properties.put("hbase.zookeeper.property.clientPort", "" + spec.getPort(site, Role.ZOOKEEPER));
    if (spec.isPluginEnabled()) {
      properties.putAll(getPluginProperties(files, site));
    }
    properties.putAll(spec.getSiteProperties(site));
    return properties;
  }

  private static Map<String, String> getPluginProperties(ClusterFiles files, Site site) {
    return switch (site) {
      case SOURCE -> PluginSettings.getSourceProperties(files.getSpoolUri());
      case REMOTE -> StandbyPluginSettings.getProperties();
    };
  }

  private static Map<String, String> loadDefaults(String name) throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Resources.getResource(SiteProperties.class, name).openStream()) {
      properties.load(input);
    }
    return new TreeMap<>(Maps.fromProperties(properties));
  }
}
