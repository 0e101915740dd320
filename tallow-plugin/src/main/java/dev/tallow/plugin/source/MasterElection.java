package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.zookeeper.ZKUtil;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.hadoop.hbase.zookeeper.ZNodePaths;
import org.apache.zookeeper.data.Stat;
import org.slf4j.LoggerFactory;

/**
 * A master that became active. Before it runs DDL, it writes every namespace's node in ZooKeeper,
 * so a node that is older than the election proves that it ran none.
 *
 * @param zxid of the creation of the master's node in ZooKeeper; zero if the master may have run
 *     DDL whatever ZooKeeper says
 */
record MasterElection(String master, long zxid) {
  static Optional<MasterElection> findCurrent(ZKWatcher watcher) throws IOException {
    String node = watcher.getZNodePaths().masterAddressZNode;
    try {
      Stat stat = new Stat();
      ServerName master =
          ProtobufUtil.parseServerNameFrom(ZKUtil.getDataNoWatch(watcher, node, stat));
      return Optional.ofNullable(master)
          .map(name -> new MasterElection(name.getServerName(), stat.getCzxid()));
    } catch (Exception e) {
      throw new IOException("cannot read " + node, e);
    }
  }

  /** Returns the zxid at which a master last wrote its namespaces; MAX_VALUE if it is unknown. */
  static long readInitializationZxid(ZKWatcher watcher) {
    String node =
        ZNodePaths.joinZNode(
            watcher.getZNodePaths().namespaceZNode, NamespaceDescriptor.SYSTEM_NAMESPACE_NAME_STR);
    try {
      Stat stat = new Stat();
      return ZKUtil.getDataNoWatch(watcher, node, stat) == null ? Long.MAX_VALUE : stat.getMzxid();
    } catch (Exception e) {
      LoggerFactory.getLogger(MasterElection.class).warn("Tallow cannot read {}", node, e);
      return Long.MAX_VALUE;
    }
  }

  static MasterElection parse(String name) {
    String[] fields = name.split("@", 2);
    return new MasterElection(fields[0], fields.length == 1 ? 0 : Long.parseLong(fields[1]));
  }

  String formatName() {
    return zxid == 0 ? master : master + "@" + zxid;
  }

  boolean mayHaveRunDdl(long initializationZxid) {
    return zxid <= initializationZxid;
  }
}
