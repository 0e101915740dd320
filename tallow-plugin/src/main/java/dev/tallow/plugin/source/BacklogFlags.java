package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.hbase.zookeeper.ZKUtil;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.hadoop.hbase.zookeeper.ZNodePaths;

/**
 * The masters that have acknowledged operations which the journal lacks. HBase completes DDL
 * without a NameNode, so these flags are outside HDFS, unlike those of {@link ClusterFlags}.
 */
interface BacklogFlags {
  List<String> listProcesses() throws IOException;

  void setFlag(String process, boolean backlogged) throws IOException;

  /** One persistent node for each flag. */
  record InZooKeeper(ZKWatcher watcher) implements BacklogFlags {
    @Override
    public List<String> listProcesses() throws IOException {
      try {
        return Objects.requireNonNullElse(
            ZKUtil.listChildrenNoWatch(watcher, getParent()), List.of());
      } catch (Exception e) {
        throw new IOException("cannot list " + getParent(), e);
      }
    }

    @Override
    public void setFlag(String process, boolean backlogged) throws IOException {
      String node = ZNodePaths.joinZNode(getParent(), process);
      try {
        if (backlogged) {
          ZKUtil.createWithParents(watcher, node);
        } else {
          ZKUtil.deleteNodeFailSilent(watcher, node);
        }
      } catch (Exception e) {
        throw new IOException("cannot update " + node, e);
      }
    }

    private String getParent() {
      return ZNodePaths.joinZNode(watcher.getZNodePaths().baseZNode, "tallow-backlogged");
    }
  }
}
