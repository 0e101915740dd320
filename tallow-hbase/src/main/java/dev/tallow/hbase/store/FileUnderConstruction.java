package dev.tallow.hbase.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the blocks of one file that a client is writing. Thread-safe.
 *
 * <p>A suspicion may be wrong, and the NameNode accepts a block with one replica, or without
 * parity. So suspects are excluded only while the block survives the loss of a DataNode. Beyond
 * that, only <em>confirmed</em> suspects are excluded: those that Hadoop's client has itself
 * removed from a pipeline and, for a replicated block, the only unreachable DataNode.
 *
 * <p>The NameNode counts a block against each target's free space until that target reports it, or
 * the block is abandoned. Deleting the file leaves that count for up to 20 minutes, during which
 * the NameNode can refuse HBase's WALs. So every block that is given up is abandoned first.
 */
final class FileUnderConstruction {
  static final int MIN_REPLICA_COUNT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(FileUnderConstruction.class);

  private final ClientProtocol nameNode;
  private final DataNodeMonitor monitor;
  private final String path;
  private final String clientName;
  private final HdfsFileStatus status;

  private volatile @Nullable LocatedBlock lastBlock;

  /** The targets of {@link #lastBlock} that were not suspect at its allocation. */
  private volatile List<DatanodeInfo> unsuspectedTargets = List.of();

  /** The targets of {@link #lastBlock} that were not confirmed suspects at its allocation. */
  private volatile List<DatanodeInfo> unconfirmedTargets = List.of();

  /** DataNodes whose last failed pipeline had an unreachable one. Guarded by this file. */
  private final Set<DatanodeInfo> retryableNodes = new HashSet<>();

  /** The unreachable DataNodes of this file's failed pipelines. Guarded by this file. */
  private final Set<DatanodeInfo> unreachableNodes = new HashSet<>();

  /** Guarded by this file. */
  private boolean abandoned;

  private volatile Exclusion exclusion = new Exclusion(List.of(), 0);

  /**
   * A block without {@code nodes} must have {@code minReplicaCount} targets, or its write fails.
   */
  record Exclusion(List<DatanodeInfo> nodes, int minReplicaCount) {}

  /** The NameNode's {@code addBlock}, which also excludes the stream's own failed DataNodes. */
  interface Allocator {
    LocatedBlock allocateBlock(List<DatanodeInfo> excludedNodes) throws IOException;
  }

  FileUnderConstruction(
      ClientProtocol nameNode,
      DataNodeMonitor monitor,
      String path,
      String clientName,
      HdfsFileStatus status) {
    this.nameNode = nameNode;
    this.monitor = monitor;
    this.path = path;
    this.clientName = clientName;
    this.status = status;
  }

  /** Must precede the first write. */
  void setExclusion(Exclusion exclusion) {
    this.exclusion = exclusion;
  }

  int getReplication() {
    return status.getReplication();
  }

  /** Lists the DataNodes of the last block; none for an erasure-coded file. */
  List<DatanodeInfo> listTargets() {
    LocatedBlock last = lastBlock;
    return last == null || status.isErasureCoded() ? List.of() : List.of(last.getLocations());
  }

  void recordCompletion() {
    monitor.recordCompletedWrite(listTargets());
  }

  synchronized LocatedBlock addBlock(Allocator allocator) throws IOException {
    if (abandoned) {
      throw new IOException("the write of " + path + " was abandoned");
    }
    List<DatanodeInfo> suspects = monitor.listSuspects();
    List<DatanodeInfo> failedNodes = suspects.stream().filter(this::isConfirmedSuspect).toList();
    LocatedBlock block =
        allocateBlock(
            excludedNodes ->
                allocator.allocateBlock(
                    Stream.concat(excludedNodes.stream(), exclusion.nodes().stream()).toList()),
            suspects,
            failedNodes);
    if (block.getLocations().length < exclusion.minReplicaCount()) {
      nameNode.abandonBlock(block.getBlock(), status.getFileId(), path, clientName);
      throw new IOException("too few DataNodes remain for " + path + " with " + exclusion);
    }
    lastBlock = block;
    List<DatanodeInfo> targets = new ArrayList<>(List.of(block.getLocations()));
    targets.removeAll(failedNodes);
    unconfirmedTargets = List.copyOf(targets);
    targets.removeAll(suspects);
    unsuspectedTargets = targets;
    return block;
  }

  private boolean isConfirmedSuspect(DatanodeInfo suspect) {
    return monitor.hasFailedWrite(suspect)
        || (!status.isErasureCoded() && monitor.isOnlyUnreachableNode(suspect));
  }

  private LocatedBlock allocateBlock(
      Allocator allocator, List<DatanodeInfo> suspects, List<DatanodeInfo> failedNodes)
      throws IOException {
    // The NameNode ignores the abandonment of an erasure-coded block, so it gets only one attempt.
    if (failedNodes.size() < suspects.size() && !status.isErasureCoded()) {
      LocatedBlock block = tryAllocateBlock(allocator, suspects);
      if (block != null) {
        if (block.getLocations().length >= Math.min(MIN_REPLICA_COUNT, status.getReplication())) {
          return block;
        }
        nameNode.abandonBlock(block.getBlock(), status.getFileId(), path, clientName);
      }
    }
    LocatedBlock block = failedNodes.isEmpty() ? null : tryAllocateBlock(allocator, failedNodes);
    return block == null ? allocator.allocateBlock(List.of()) : block;
  }

  /** Returns null if too few DataNodes remain. */
  private static @Nullable LocatedBlock tryAllocateBlock(
      Allocator allocator, List<DatanodeInfo> excludedNodes) throws IOException {
    try {
      return allocator.allocateBlock(excludedNodes);
    } catch (RemoteException e) {
      // The NameNode reports too few DataNodes with this class, and has allocated nothing.
      if (!e.getClassName().equals(IOException.class.getName())) {
        throw e;
      }
      return null;
    }
  }

  /** Reports the targets that a new pipeline lacks, if {@code block} is this file's last one. */
  void recordPipeline(ExtendedBlock block, DatanodeID[] pipeline) {
    LocatedBlock last = lastBlock;
    if (last != null && last.getBlock().getBlockId() == block.getBlockId()) {
      List<String> addresses = Arrays.stream(pipeline).map(DatanodeID::getXferAddr).toList();
      Arrays.stream(last.getLocations())
          .filter(node -> !addresses.contains(node.getXferAddr()))
          .forEach(monitor::recordFailedWrite);
    }
  }

  /**
   * Records that the stream could not set up the pipeline of the last block. A client times out
   * before the first DataNode does, and then excludes that one even if a later one is unreachable.
   */
  synchronized void recordFailedPipeline() {
    LocatedBlock last = lastBlock;
    if (last == null) {
      return;
    }
    List<DatanodeInfo> targets = List.of(last.getLocations());
    List<DatanodeInfo> unreachableTargets =
        targets.stream().filter(monitor::isUnreachable).toList();
    if (unreachableTargets.isEmpty()) {
      targets.forEach(retryableNodes::remove);
    } else {
      retryableNodes.addAll(targets);
      unreachableTargets.forEach(retryableNodes::remove);
      unreachableNodes.addAll(unreachableTargets);
    }
  }

  /** Returns the stream's {@code excludedNodes}, corrected by {@link #recordFailedPipeline}. */
  synchronized List<DatanodeInfo> correctExclusions(List<DatanodeInfo> excludedNodes) {
    unreachableNodes.removeIf(node -> !monitor.isUnreachable(node));
    return Stream.concat(
            excludedNodes.stream().filter(node -> !retryableNodes.contains(node)),
            unreachableNodes.stream())
        .toList();
  }

  /**
   * Whether a repetition of this write may avoid a DataNode that has become suspect or unreachable.
   */
  boolean hasAvoidableSuspect() {
    return !status.isErasureCoded()
        && (unsuspectedTargets.stream().anyMatch(monitor::isSuspect)
            || unconfirmedTargets.stream().anyMatch(monitor::isOnlyUnreachableNode));
  }

  /** Releases the last block at the NameNode, and refuses further ones. */
  synchronized void abandonWrite() {
    LocatedBlock last = abandoned ? null : lastBlock;
    abandoned = true;
    if (last != null) {
      try {
        nameNode.abandonBlock(last.getBlock(), status.getFileId(), path, clientName);
      } catch (IOException e) {
        LOG.warn("Cannot abandon block {} of {}: {}", last.getBlock(), path, e.toString());
      }
    }
  }
}
