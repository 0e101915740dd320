package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.zookeeper.ZKUtil;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.hadoop.hbase.zookeeper.ZNodePaths;
import org.slf4j.LoggerFactory;

/**
 * A master that became active. Between its scan of hbase:namespace and its first DDL, it writes
 * every namespace's node in ZooKeeper, so an unchanged node proves that it ran none.
 *
 * @param namespaceVersion the version of that node before the master's scan, or {@link
 *     #UNKNOWN_VERSION}
 */
record MasterElection(String master, long namespaceVersion) {
  /** Also HBase's version of a node that does not exist. */
  static final long UNKNOWN_VERSION = -1;

  static long readNamespaceVersion(ZKWatcher watcher) {
    String node =
        ZNodePaths.joinZNode(
            watcher.getZNodePaths().namespaceZNode, NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR);
    try {
      return ZKUtil.checkExists(watcher, node);
    } catch (Exception e) {
      LoggerFactory.getLogger(MasterElection.class).warn("Tallow cannot read {}", node, e);
      return UNKNOWN_VERSION;
    }
  }

  static MasterElection parse(String name) {
    String[] fields = name.split("@", 2);
    return new MasterElection(
        fields[0], fields.length == 1 ? UNKNOWN_VERSION : Long.parseLong(fields[1]));
  }

  String formatName() {
    return namespaceVersion == UNKNOWN_VERSION ? master : master + "@" + namespaceVersion;
  }

  boolean mayHaveRunDdl(long currentVersion) {
    return namespaceVersion == UNKNOWN_VERSION || namespaceVersion != currentVersion;
  }
}
