package dev.tallow.plugin.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hbase.thirdparty.com.google.common.util.concurrent.ThreadFactoryBuilder;

/**
 * Decides whether a dead RegionServer's last WAL file still has every acknowledged entry.
 *
 * <p>HDFS acknowledges an hflush once the bytes are in the memory of every DataNode of the
 * pipeline. If one of them has run since before the file's first entry, it has them all, and block
 * recovery prefers its replica to those of restarted DataNodes. Otherwise a power loss may have
 * shortened every replica, and nothing in the file shows that. Thread-safe.
 */
public final class WalTailVerifier {
  private static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tallow-wal-tails-%d").build());

  private final Configuration configuration;
  private final ClusterFlags flags;

  /** Some DataNodes of a block have restarted, and the others did not answer. */
  public static final class SilentDataNodeException extends IOException {
    private static final long serialVersionUID = 1L;

    SilentDataNodeException(LocatedBlock block, Exception cause) {
      super("only restarted DataNodes of block " + block.getBlock() + " report an uptime", cause);
    }
  }

  public WalTailVerifier(Configuration configuration, ClusterFlags flags) {
    this.flags = flags;
    this.configuration = configuration;
  }

  /**
   * Returns whether a DataNode that never restarted has the end of {@code file}, and records a
   * positive result, so that later restarts do not change it. The writer must be fenced.
   *
   * @throws IOException if a DataNode does not answer, and no other one has kept running
   */
  public boolean verifyTail(DistributedFileSystem hdfs, Path path, WalFileName file)
      throws IOException {
    WalLinks links = flags.getWalLinks(file.server());
    WalTails tails = links.getTails();
    OptionalLong linkTime = links.findLinkTime(file);
    // Capture does not follow a file without a link, or has released it.
    if (linkTime.isEmpty() || tails.isIntact(file)) {
      return true;
    }
    LocatedBlocks blocks = hdfs.getClient().getLocatedBlocks(path.toUri().getPath(), 0);
    LocatedBlock block = blocks.getLastLocatedBlock();
    // HBase syncs a header before the link, so recovery has removed an emptied block.
    if (block == null) {
      return false;
    }
    List<DatanodeInfo> nodes = new ArrayList<>(List.of(block.getLocations()));
    // After its recovery, the NameNode copies a block to DataNodes that were not in its pipeline.
    Set<String> pipeline = tails.listPipelineNodes(file);
    Set<String> originalNodes =
        pipeline.isEmpty() && !blocks.isUnderConstruction()
            ? tails.listWriterPipelineNodes(file, block)
            : pipeline;
    if (!originalNodes.isEmpty()) {
      nodes.removeIf(node -> !originalNodes.contains(node.getDatanodeUuid()));
    }
    long ageMillis = new NameNodeClock(configuration).readTime() - linkTime.getAsLong();
    try {
      if (!nodes.isEmpty() && hasRunningNode(nodes, block, ageMillis)) {
        tails.markIntact(file);
        return true;
      }
      return false;
    } finally {
      if (blocks.isUnderConstruction() && pipeline.isEmpty()) {
        for (DatanodeInfo node : nodes) {
          tails.addPipelineNode(file, node.getDatanodeUuid());
        }
      }
    }
  }

  /** Asks all {@code nodes} at once, because the first is usually on the dead server's host. */
  private boolean hasRunningNode(List<DatanodeInfo> nodes, LocatedBlock block, long ageMillis)
      throws IOException {
    AtomicInteger restartedCount = new AtomicInteger();
    List<Callable<Boolean>> calls = new ArrayList<>();
    for (DatanodeInfo node : nodes) {
      calls.add(
          () -> {
            if (readUptimeMillis(node, block) < ageMillis) {
              restartedCount.incrementAndGet();
              throw new IOException("DataNode " + node + " has restarted");
            }
            return true;
          });
    }
    try {
      return EXECUTOR.invokeAny(calls, DataNodeClient.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      if (restartedCount.get() == nodes.size()) {
        return false;
      }
      if (restartedCount.get() > 0) {
        throw new SilentDataNodeException(block, e);
      }
      throw new IOException("no DataNode of block " + block.getBlock() + " reports its uptime", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while asking the DataNodes " + nodes);
    }
  }

  private long readUptimeMillis(DatanodeInfo node, LocatedBlock block) throws IOException {
    try (DataNodeClient client = new DataNodeClient(node, block, configuration)) {
      return client.readUptimeMillis();
    }
  }
}
