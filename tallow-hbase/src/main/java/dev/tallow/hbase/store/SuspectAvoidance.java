package dev.tallow.hbase.store;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.reflect.Reflection;
import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;
import org.apache.hadoop.ipc.RPC;
import org.jspecify.annotations.Nullable;

/**
 * Intercepts an HDFS client's calls to the NameNode, so that its new blocks exclude the suspects of
 * {@link DataNodeMonitor} where {@link FileUnderConstruction} permits that, and its reads try them
 * last.
 */
public final class SuspectAvoidance implements InvocationHandler, Closeable {
  /** The position of {@code excludeNodes} in {@link ClientProtocol#addBlock}. */
  private static final int EXCLUDED_NODES_INDEX = 3;

  /** The position of {@code fileId} in {@link ClientProtocol#addBlock}. */
  private static final int FILE_ID_INDEX = 4;

  /**
   * By inode id, until all their bytes are acknowledged. A file that expires here, because its
   * writer has failed or is idle, excludes no suspect.
   */
  private final Cache<Long, FileUnderConstruction> openFiles =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofHours(1)).build();

  /** By path: the DataNodes of the blocks that were last located or allocated. */
  private final Cache<String, List<DatanodeInfo>> replicasByPath =
      CacheBuilder.newBuilder().maximumSize(4096).build();

  private final ClientProtocol nameNode;
  private final Configuration configuration;
  private final DataNodeMonitor monitor;

  SuspectAvoidance(ClientProtocol nameNode, Configuration configuration, DataNodeMonitor monitor) {
    this.nameNode = nameNode;
    this.configuration = configuration;
    this.monitor = monitor;
  }

  /** Must precede the first use of {@code client}. Hadoop has no API that excludes a DataNode. */
  public static SuspectAvoidance install(DFSClient client, Configuration configuration)
      throws IOException {
    var handler =
        new SuspectAvoidance(client.getNamenode(), configuration, DataNodeMonitor.PROCESS);
    try {
      Field field = DFSClient.class.getDeclaredField("namenode");
      field.setAccessible(true);
      field.set(client, Reflection.newProxy(ClientProtocol.class, handler));
      return handler;
    } catch (ReflectiveOperationException e) {
      throw new IOException("Hadoop's DFSClient has no writable field 'namenode'", e);
    }
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    Object result =
        arguments == null ? callNameNode(method, null) : interceptCall(method, arguments);
    if (result instanceof LocatedBlock block) {
      monitor.recordBlock(block, configuration);
      recordReplicas(arguments, List.of(block));
    } else if (result instanceof LocatedBlocks blocks) {
      recordReplicas(arguments, blocks.getLocatedBlocks());
      blocks.getLocatedBlocks().forEach(this::orderReplicas);
      if (blocks.getLastLocatedBlock() != null) {
        orderReplicas(blocks.getLastLocatedBlock());
      }
    }
    return result;
  }

  private void recordReplicas(Object @Nullable [] arguments, List<LocatedBlock> blocks) {
    if (arguments != null && arguments[0] instanceof String path) {
      replicasByPath.put(
          path,
          blocks.stream()
              .<DatanodeInfo>flatMap(block -> Stream.of(block.getLocations()))
              .distinct()
              .toList());
    }
  }

  /** Empty until the NameNode has located or allocated a block of {@code path}. */
  List<DatanodeInfo> listReplicas(Path path) {
    return Objects.requireNonNullElse(
        replicasByPath.getIfPresent(path.toUri().getPath()), List.of());
  }

  private @Nullable Object interceptCall(Method method, Object[] arguments) throws IOException {
    switch (method.getName()) {
      case "create" -> {
        // The arguments begin with src, masked and clientName.
        var status = (HdfsFileStatus) Objects.requireNonNull(callNameNode(method, arguments));
        openFiles.put(
            status.getFileId(),
            new FileUnderConstruction(
                nameNode, monitor, (String) arguments[0], (String) arguments[2], status));
        return status;
      }
      case "addBlock" -> {
        return addBlock(method, arguments);
      }
      case "abandonBlock" -> {
        // The arguments begin with block and fileId.
        FileUnderConstruction file = openFiles.getIfPresent(arguments[1]);
        if (file != null) {
          file.recordFailedPipeline();
        }
      }
      case "updatePipeline" -> {
        // The arguments begin with clientName, oldBlock, newBlock and newNodes.
        for (FileUnderConstruction file : openFiles.asMap().values()) {
          file.recordPipeline((ExtendedBlock) arguments[1], (DatanodeID[]) arguments[3]);
        }
      }
      // The last argument is fileId. Every target has finalized the block, and will report it.
      case "complete" -> openFiles.invalidate(arguments[arguments.length - 1]);
      default -> {}
    }
    return callNameNode(method, arguments);
  }

  private @Nullable Object addBlock(Method method, Object[] arguments) throws IOException {
    List<DatanodeInfo> failedNodes =
        arguments[EXCLUDED_NODES_INDEX] instanceof DatanodeInfo[] nodes
            ? List.of(nodes)
            : List.of();
    failedNodes.forEach(monitor::recordFailedWrite);
    FileUnderConstruction file = openFiles.getIfPresent(arguments[FILE_ID_INDEX]);
    if (file == null) {
      return callNameNode(method, arguments);
    }
    List<DatanodeInfo> streamExclusions = file.correctExclusions(failedNodes);
    return file.addBlock(
        excludedNodes -> {
          Object[] restricted = arguments.clone();
          restricted[EXCLUDED_NODES_INDEX] =
              Stream.concat(excludedNodes.stream(), streamExclusions.stream())
                  .toArray(DatanodeInfo[]::new);
          return (LocatedBlock) Objects.requireNonNull(callNameNode(method, restricted));
        });
  }

  /** Returns the file of inode {@code fileId}, unless all its bytes are acknowledged. */
  Optional<FileUnderConstruction> findFile(long fileId) {
    return Optional.ofNullable(openFiles.getIfPresent(fileId));
  }

  /** Whether the write of inode {@code fileId} uses a suspect that a repetition may avoid. */
  boolean hasAvoidableSuspect(long fileId) {
    FileUnderConstruction file = openFiles.getIfPresent(fileId);
    return file != null && file.hasAvoidableSuspect();
  }

  /** Must precede the file's deletion. Does nothing if all its bytes are acknowledged. */
  void abandonWrite(long fileId) {
    FileUnderConstruction file = openFiles.getIfPresent(fileId);
    if (file != null) {
      file.abandonWrite();
      openFiles.invalidate(fileId);
    }
  }

  private @Nullable Object callNameNode(Method method, Object @Nullable [] arguments)
      throws IOException {
    try {
      return method.invoke(nameNode, arguments);
    } catch (InvocationTargetException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot call " + method, e);
    }
  }

  private void orderReplicas(LocatedBlock block) {
    monitor.recordBlock(block, configuration);
    List<? extends DatanodeInfo> suspects =
        Arrays.stream(block.getLocations()).filter(monitor::isSuspect).toList();
    if (!suspects.isEmpty()) {
      sortReplicas(block, Comparator.comparing(suspects::contains));
    }
  }

  /** The locations of an erasure-coded block are not replicas, and keep their order. */
  public static void sortReplicas(LocatedBlock block, Comparator<DatanodeInfo> order) {
    if (!block.isStriped()) {
      Arrays.sort(block.getLocations(), order);
      block.updateCachedStorageInfo();
    }
  }

  @Override
  public void close() {
    RPC.stopProxy(nameNode);
  }
}
