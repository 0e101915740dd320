package dev.tallow.hbase.wal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.hbase.store.DataNodeMonitor;
import dev.tallow.hbase.store.HdfsClients;
import dev.tallow.hbase.store.SuspectAvoidance;
import dev.tallow.plugin.source.DataNodeClient;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.UserGroupInformation;
import org.slf4j.LoggerFactory;

/**
 * HDFS with short read timeouts, whose streams try a DataNode last if it has recently failed or
 * been slow. Hadoop's client remembers a failure only within one stream, so every file would time
 * out again.
 */
public final class ReplicaOrderingFileSystem extends FilterFileSystem {
  /** By default, the NameNode declares a silent DataNode dead after this time. */
  private static final Duration FAILURE_RETENTION = Duration.ofSeconds(630);

  /** Longer than the interval of passes, so that a WAL's connection stays open between them. */
  private static final int CONNECTION_IDLE_MILLIS = 3_000;

  private final OrderingClient client;

  private ReplicaOrderingFileSystem(FileSystem hdfs) throws IOException {
    super(hdfs);
    this.client = new OrderingClient(hdfs.getUri(), hdfs.getConf());
  }

  /** Returns a new client, which the caller must close. Only plain HDFS gets the ordering. */
  public static FileSystem createClient(URI uri, Configuration siteConfiguration)
      throws IOException {
    FileSystem fileSystem =
        FileSystem.newInstance(uri, HdfsClients.deriveWalConfiguration(siteConfiguration));
    return fileSystem.getClass() == DistributedFileSystem.class
        ? new ReplicaOrderingFileSystem(fileSystem)
        : fileSystem;
  }

  @Override
  public FSDataInputStream open(Path path, int bufferSize) throws IOException {
    return client.openStream(makeQualified(path).toUri().getPath(), bufferSize);
  }

  /**
   * Returns a stream that also has the bytes which the last block of {@code previous} has received
   * since, without a call to the NameNode. It may end early: the file can have further blocks, and
   * a replica can have left the pipeline. Empty if that block was complete, or no replica answers.
   */
  public static Optional<FSDataInputStream> tryReopen(FSDataInputStream previous) {
    return previous instanceof GrowingStream stream ? stream.tryReopen() : Optional.empty();
  }

  @Override
  public void close() throws IOException {
    try (client) {
      super.close();
    }
  }

  /**
   * A file that had a block under construction when {@code blocks} were located.
   *
   * @param ticket lets all calls for that block's length share a connection
   * @param lastReplica that of the last such call
   */
  private record GrowingFile(
      String path,
      int bufferSize,
      LocatedBlocks blocks,
      UserGroupInformation ticket,
      AtomicReference<String> lastReplica) {}

  private static final class GrowingStream extends HdfsDataInputStream {
    private final OrderingClient client;
    private final GrowingFile file;

    GrowingStream(InputStream input, OrderingClient client, GrowingFile file) {
      super((DFSInputStream) input);
      this.client = client;
      this.file = file;
    }

    Optional<FSDataInputStream> tryReopen() {
      try {
        return Optional.of(client.reopenStream(file));
      } catch (IOException e) {
        LoggerFactory.getLogger(GrowingStream.class)
            .debug("Cannot reopen {} at its known replicas", file.path(), e);
        return Optional.empty();
      }
    }
  }

  private static final class OrderingClient extends DFSClient {
    /**
     * The answer to the next {@link #getLocatedBlocks}, since no public method opens given blocks.
     */
    private final ThreadLocal<LocatedBlocks> knownBlocks = new ThreadLocal<>();

    private final Cache<String, Long> failureTimes =
        CacheBuilder.newBuilder().expireAfterWrite(FAILURE_RETENTION).build();

    private final SlowReplicas slowReplicas = new SlowReplicas();
    private final Configuration dataNodeConfiguration;

    OrderingClient(URI uri, Configuration configuration) throws IOException {
      super(uri, configuration);
      this.dataNodeConfiguration =
          DataNodeClient.deriveConfiguration(configuration, CONNECTION_IDLE_MILLIS);
      SuspectAvoidance.install(this, configuration);
    }

    FSDataInputStream openStream(String path, int bufferSize) throws IOException {
      LocatedBlocks blocks = getLocatedBlocks(path, 0);
      if (blocks == null) {
        throw new FileNotFoundException(path);
      }
      HdfsDataInputStream stream = openBlocks(path, bufferSize, blocks);
      LocatedBlock last = blocks.getLastLocatedBlock();
      // A file in an encryption zone has another stream, and is always opened at the NameNode.
      if (blocks.isLastBlockComplete()
          || last == null
          || last.isStriped()
          || !(stream.getWrappedStream() instanceof DFSInputStream)) {
        return stream;
      }
      return new GrowingStream(
          stream.getWrappedStream(),
          this,
          new GrowingFile(
              path,
              bufferSize,
              blocks,
              DataNodeClient.createTicket(last),
              new AtomicReference<>("")));
    }

    FSDataInputStream reopenStream(GrowingFile file) throws IOException {
      LocatedBlocks blocks = tryResolveLength(file).orElse(file.blocks());
      return new GrowingStream(
          openBlocks(file.path(), file.bufferSize(), blocks).getWrappedStream(), this, file);
    }

    /**
     * Returns the only block of {@code file} as complete, with the visible length of its first
     * replica. Otherwise Hadoop's stream asks for that length, with a new connection and two new
     * threads, one of which spins.
     */
    private Optional<LocatedBlocks> tryResolveLength(GrowingFile file) {
      LocatedBlock last = file.blocks().getLastLocatedBlock();
      sortReplicas(last);
      if (last.getStartOffset() > 0 || last.getLocations().length == 0) {
        return Optional.empty();
      }
      DatanodeInfo node = last.getLocations()[0];
      try (DataNodeClient replica =
          new DataNodeClient(node, last, dataNodeConfiguration, file.ticket())) {
        long startNanos = System.nanoTime();
        long length = replica.readVisibleLength();
        // The first call to a replica also connects.
        if (file.lastReplica().getAndSet(node.getXferAddr()).equals(node.getXferAddr())) {
          slowReplicas.recordLatency(node.getXferAddr(), System.nanoTime() - startNanos);
        }
        if (length > 0) {
          last.getBlock().setNumBytes(length);
          return Optional.of(
              new LocatedBlocks(
                  length, true, new ArrayList<>(List.of(last)), last, true, null, null));
        }
      } catch (IOException e) {
        if (!(e instanceof RemoteException)) {
          recordFailure(node);
        }
      }
      return Optional.empty();
    }

    private HdfsDataInputStream openBlocks(String path, int bufferSize, LocatedBlocks blocks)
        throws IOException {
      knownBlocks.set(blocks);
      try {
        return openAndRecordFailure(path, bufferSize);
      } finally {
        knownBlocks.remove();
      }
    }

    /** The client asks the replicas of an open block for its length, and reports no failure. */
    private HdfsDataInputStream openAndRecordFailure(String path, int bufferSize)
        throws IOException {
      long startNanos = System.nanoTime();
      HdfsDataInputStream stream = createWrappedInputStream(open(path, bufferSize, true));
      if (Duration.ofNanos(System.nanoTime() - startNanos).toMillis()
          >= getConf().getSocketTimeout()) {
        List<LocatedBlock> blocks = stream.getAllBlocks();
        if (!blocks.isEmpty()) {
          Arrays.stream(blocks.get(blocks.size() - 1).getLocations())
              .findFirst()
              .ifPresent(this::recordFailure);
        }
      }
      return stream;
    }

    @Override
    public LocatedBlocks getLocatedBlocks(String path, long start, long length) throws IOException {
      LocatedBlocks known = knownBlocks.get();
      knownBlocks.remove();
      LocatedBlocks blocks = known == null ? super.getLocatedBlocks(path, start, length) : known;
      if (blocks != null) {
        blocks.getLocatedBlocks().forEach(this::sortReplicas);
        if (blocks.getLastLocatedBlock() != null) {
          sortReplicas(blocks.getLastLocatedBlock());
        }
      }
      return blocks;
    }

    /** A stream calls this for every replica that fails, also with the detector turned off. */
    @Override
    public void addNodeToDeadNodeDetector(DFSInputStream stream, DatanodeInfo node) {
      recordFailure(node);
      super.addNodeToDeadNodeDetector(stream, node);
    }

    private void recordFailure(DatanodeInfo node) {
      failureTimes.put(node.getXferAddr(), System.currentTimeMillis());
      DataNodeMonitor.PROCESS.checkRecentNodes(node);
    }

    private void sortReplicas(LocatedBlock block) {
      Map<DatanodeInfo, Long> ranks = new HashMap<>();
      Map<DatanodeInfo, Long> slowRanks = new HashMap<>();
      for (DatanodeInfo node : block.getLocations()) {
        slowRanks.put(node, slowReplicas.getRank(node.getXferAddr()));
        ranks.put(
            node,
            DataNodeMonitor.PROCESS.isSuspect(node)
                ? Long.MAX_VALUE
                : failureTimes.asMap().getOrDefault(node.getXferAddr(), 0L));
      }
      SuspectAvoidance.sortReplicas(
          block,
          Comparator.comparing((DatanodeInfo node) -> ranks.getOrDefault(node, 0L))
              .thenComparing(node -> slowRanks.getOrDefault(node, 0L)));
    }
  }
}
