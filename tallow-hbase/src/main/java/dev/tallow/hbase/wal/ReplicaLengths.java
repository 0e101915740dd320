package dev.tallow.hbase.wal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.hbase.store.DataNodeMonitor;
import dev.tallow.plugin.source.DataNodeClient;
import dev.tallow.plugin.source.NameNodeClock;
import dev.tallow.plugin.source.WalFileName;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * Measures an open WAL at its DataNodes. Thread-safe.
 *
 * <p>HBase acknowledges a write after every DataNode of the pipeline has. A pipeline changes only
 * through a new generation stamp at the NameNode, and a DataNode refuses to answer for a replica
 * with an older one. So any answer for a block that was located after a time covers the writes
 * acknowledged before that time, unless the DataNode has restarted and lost its page cache.
 */
final class ReplicaLengths implements StoredSampler.LengthReader {
  /** The least answer has the fewest unacknowledged bytes, but any answer suffices. */
  private static final long FURTHER_ANSWER_TIMEOUT_MILLIS = 300;

  private final SourceCluster cluster;
  private final Executor executor;

  /** By file: the {@link System#nanoTime} before which it had no entry. */
  private final Cache<WalFileName, Long> linkNanos =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).build();

  ReplicaLengths(SourceCluster cluster, Executor executor) {
    this.cluster = cluster;
    this.executor = executor;
  }

  @Override
  public OptionalLong findOpenLength(WalFileName file) throws IOException {
    return cluster.wals().applyToFile(file, (system, path) -> measureFile(file, system, path));
  }

  private OptionalLong measureFile(WalFileName file, FileSystem system, Path path)
      throws IOException {
    if (!(system instanceof DistributedFileSystem hdfs)) {
      throw new IOException("WAL " + file + " is not in HDFS, so it has no replicas");
    }
    LocatedBlocks blocks = hdfs.getClient().getLocatedBlocks(path.toUri().getPath(), 0, 1);
    if (!blocks.isUnderConstruction()) {
      return OptionalLong.empty();
    }
    if (cluster.wals().isArchived(path)) {
      throw new IOException("WAL " + file + " was archived before its lease recovery");
    }
    LocatedBlock block = blocks.getLastLocatedBlock();
    // The file's length omits a block under construction.
    return OptionalLong.of(
        blocks.getFileLength()
            + (block == null || blocks.isLastBlockComplete() ? 0 : measureBlock(file, block)));
  }

  private long measureBlock(WalFileName file, LocatedBlock block) throws IOException {
    if (block.isStriped()) {
      throw new IOException("WAL " + file + " is erasure-coded, so it has no replicas");
    }
    long ageMillis = findAgeMillis(file);
    List<DatanodeInfo> nodes = new ArrayList<>(List.of(block.getLocations()));
    if (!nodes.stream().allMatch(DataNodeMonitor.PROCESS::isSuspect)) {
      nodes.removeIf(DataNodeMonitor.PROCESS::isSuspect);
    }
    DataNodeMonitor.PROCESS.recordBlock(block, cluster.configuration());
    List<Callable<Long>> calls = new ArrayList<>();
    nodes.forEach(node -> calls.add(() -> measureReplica(node, block, ageMillis)));
    try {
      return findLeastAnswer(file, block, calls);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while measuring the replicas of " + file);
    }
  }

  private long findLeastAnswer(WalFileName file, LocatedBlock block, List<Callable<Long>> calls)
      throws IOException, InterruptedException {
    CompletionService<Long> answers = new ExecutorCompletionService<>(executor);
    calls.forEach(answers::submit);
    List<Long> lengths = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    while (lengths.size() + failures.size() < calls.size()) {
      Future<Long> answer =
          answers.poll(
              lengths.isEmpty() ? DataNodeClient.TIMEOUT_MILLIS : FURTHER_ANSWER_TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS);
      if (answer == null) {
        DataNodeMonitor.PROCESS.checkRecentNodes(block.getLocations());
        break;
      }
      try {
        lengths.add(answer.get());
      } catch (ExecutionException e) {
        failures.add(String.valueOf(e.getCause()));
      }
    }
    return lengths.stream()
        .min(Long::compare)
        .orElseThrow(
            () -> new IOException("no replica proves the length of WAL " + file + " " + failures));
  }

  private long measureReplica(DatanodeInfo node, LocatedBlock block, long ageMillis)
      throws IOException {
    try (DataNodeClient client = new DataNodeClient(node, block, cluster.configuration())) {
      long length = client.readVisibleLength();
      // A lease recovery gives the replica of a restarted DataNode a visible length again.
      if (length < 0 || client.readUptimeMillis() < ageMillis) {
        throw new IOException("DataNode " + node + " has restarted");
      }
      return length;
    }
  }

  /** Returns the time since the file was linked; zero without a link. */
  private long findAgeMillis(WalFileName file) throws IOException {
    Long nanos = linkNanos.getIfPresent(file);
    if (nanos == null) {
      OptionalLong linkTime = cluster.flags().getWalLinks(file.server()).findLinkTime(file);
      if (linkTime.isEmpty()) {
        return 0;
      }
      long startNanos = System.nanoTime();
      long ageMillis = new NameNodeClock(cluster.configuration()).readTime() - linkTime.getAsLong();
      nanos = startNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis);
      linkNanos.put(file, nanos);
    }
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}
