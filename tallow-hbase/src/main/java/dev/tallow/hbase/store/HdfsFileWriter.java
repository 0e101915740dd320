package dev.tallow.hbase.store;

import com.google.common.io.Closer;
import dev.tallow.common.store.HedgedCalls;
import java.io.IOException;
import java.io.OutputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.hadoop.crypto.CryptoOutputStream;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSOutputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole files, and repeats a write that a DataNode delays. Each attempt has its own inode,
 * so an abandoned one cannot change the result. Thread-safe.
 */
final class HdfsFileWriter {
  private static final String MIN_BLOCK_SIZE_KEY = "dfs.namenode.fs-limits.min-block-size";

  /** The default of {@link #MIN_BLOCK_SIZE_KEY}, whose value only the NameNode knows. */
  private static final long BLOCK_UNIT_BYTES = 1 << 20;

  private static final int BUFFER_BYTES = 64 << 10;

  /** The spool holds every tenant's cells unencrypted, and by default all users may read a file. */
  private static final FsPermission PERMISSION = FsPermission.valueOf("-rw-rw----");

  private final DistributedFileSystem fileSystem;
  private final SuspectAvoidance avoidance;
  private final Supplier<Path> stagingPaths;
  private final Executor executor;
  private final DataNodeMonitor monitor = DataNodeMonitor.PROCESS;
  private final HedgedCalls hedgedWrites = new HedgedCalls();
  private volatile boolean smallBlocksRefused;

  /**
   * @param target the path of every attempt but the hedges; null for new staging paths
   */
  record Request(
      @Nullable Path target, byte[] content, EnumSet<CreateFlag> flags, boolean isHedged) {}

  /** {@code executor} abandons failed writes. */
  HdfsFileWriter(
      DistributedFileSystem fileSystem,
      SuspectAvoidance avoidance,
      Supplier<Path> stagingPaths,
      Executor executor) {
    this.fileSystem = fileSystem;
    this.avoidance = avoidance;
    this.stagingPaths = stagingPaths;
    this.executor = executor;
  }

  /**
   * Returns the path of the complete file. If that is not the request's target, the caller must
   * rename it over the incomplete file there.
   */
  Path writeFile(Request request) throws IOException {
    AtomicReference<FileAttempt> last = new AtomicReference<>();
    try {
      Path written =
          monitor.callWithFailover(
              isRepetition -> {
                if (isRepetition) {
                  Objects.requireNonNull(last.get()).deleteFile();
                }
                FileAttempt attempt = new FileAttempt(request, request.target(), null);
                FSDataOutputStream output = attempt.createFile();
                last.set(attempt);
                return new DataNodeMonitor.Attempt<Path>() {
                  @Override
                  public Path call() throws IOException {
                    return request.isHedged()
                        ? hedgedWrites.call(request.content().length, attempt, attempt)
                        : attempt.writeAndClose(output);
                  }

                  @Override
                  public boolean mayUseSuspect() {
                    return avoidance.hasAvoidableSuspect(attempt.fileId);
                  }

                  @Override
                  public List<DatanodeInfo> listReplicas() {
                    return avoidance.listReplicas(Objects.requireNonNull(attempt.path));
                  }
                };
              });
      if (request.target() != null && !written.equals(request.target())) {
        Objects.requireNonNull(last.get()).abandonBlock();
      }
      return written;
    } catch (IOException | RuntimeException e) {
      // The caller may be interrupted, or the NameNode unreachable.
      Optional.ofNullable(last.get()).ifPresent(attempt -> executor.execute(attempt::abandonBlock));
      throw e;
    }
  }

  /** The write of one inode. Only a hedge has an {@code exclusion}, and creates its file itself. */
  private final class FileAttempt
      implements HedgedCalls.Attempt<Path>, HedgedCalls.HedgeFactory<Path> {
    private final Request request;
    private final boolean isStaged;
    private final FileUnderConstruction.@Nullable Exclusion exclusion;
    private final long startNanos = System.nanoTime();
    private volatile @Nullable Path path;
    private volatile @Nullable FSDataOutputStream output;
    private volatile Optional<FileUnderConstruction> file = Optional.empty();

    /** Zero is no inode's id. */
    private volatile long fileId;

    FileAttempt(
        Request request,
        @Nullable Path target,
        FileUnderConstruction.@Nullable Exclusion exclusion) {
      this.request = request;
      this.path = target;
      this.isStaged = target == null;
      this.exclusion = exclusion;
    }

    FSDataOutputStream createFile() throws IOException {
      Path created = Objects.requireNonNullElseGet(path, stagingPaths);
      path = created;
      FSDataOutputStream stream = createStream(created, request.content().length, request.flags());
      fileId = getFileId(stream);
      file = avoidance.findFile(fileId);
      if (exclusion != null) {
        file.ifPresent(open -> open.setExclusion(exclusion));
      }
      output = stream;
      return stream;
    }

    @Override
    public Path call() throws IOException {
      FSDataOutputStream stream = output;
      return writeAndClose(stream == null ? createFile() : stream);
    }

    Path writeAndClose(FSDataOutputStream stream) throws IOException {
      // The close rethrows the write's exception, which try-with-resources cannot suppress.
      Closer closer = Closer.create();
      try {
        closer.register(stream).write(request.content());
      } catch (IOException | RuntimeException e) {
        throw closer.rethrow(e);
      } finally {
        closer.close();
      }
      file.ifPresent(FileUnderConstruction::recordCompletion);
      return Objects.requireNonNull(path);
    }

    /** Empty while this attempt waits for the NameNode, where a hedge would only wait too. */
    private List<DatanodeInfo> listPendingTargets() {
      return avoidance.findFile(fileId).map(FileUnderConstruction::listTargets).orElse(List.of());
    }

    @Override
    public Optional<HedgedCalls.Attempt<Path>> createEarlyHedge() {
      List<DatanodeInfo> targets = listPendingTargets();
      return createHedge(targets, targets.size());
    }

    /** With few DataNodes, only a pipeline without the slow one can tell which that is. */
    @Override
    public Optional<HedgedCalls.Attempt<Path>> createStallHedge(int index) {
      List<DatanodeInfo> targets = listPendingTargets();
      return createHedge(targets, targets.size())
          .or(
              () ->
                  createHedge(
                      targets.stream().skip(index).limit(1).toList(),
                      Math.min(
                          FileUnderConstruction.MIN_REPLICA_COUNT,
                          file.map(FileUnderConstruction::getReplication).orElse(0))));
    }

    private Optional<HedgedCalls.Attempt<Path>> createHedge(
        List<DatanodeInfo> excludedNodes, int minReplicaCount) {
      return excludedNodes.isEmpty() || monitor.countOtherNodes(excludedNodes) < minReplicaCount
          ? Optional.empty()
          : Optional.of(
              new FileAttempt(
                  request,
                  null,
                  new FileUnderConstruction.Exclusion(excludedNodes, minReplicaCount)));
    }

    @Override
    public void reportTimeout() {
      file.ifPresent(open -> monitor.recordStalledWrite(open.listTargets(), startNanos));
    }

    /** The target's name belongs to the caller, who may have renamed the winner to it. */
    @Override
    public void discard() throws IOException {
      if (isStaged) {
        deleteFile();
      }
    }

    void abandonBlock() {
      avoidance.abandonWrite(fileId);
    }

    void deleteFile() throws IOException {
      abandonBlock();
      Path created = path;
      if (created != null) {
        fileSystem.delete(created, false);
      }
    }
  }

  /** Returns zero for a stream that is not HDFS's own. */
  private static long getFileId(FSDataOutputStream output) {
    OutputStream stream = output.getWrappedStream();
    if (stream instanceof CryptoOutputStream encrypted) {
      stream = encrypted.getWrappedStream();
    }
    return stream instanceof DFSOutputStream hdfsStream ? hdfsStream.getFileId() : 0;
  }

  /** A DataNode reserves a whole block for each open file, so the block size follows the length. */
  private FSDataOutputStream createStream(Path path, int length, EnumSet<CreateFlag> flags)
      throws IOException {
    long defaultBytes = fileSystem.getDefaultBlockSize(path);
    long blockBytes =
        smallBlocksRefused
            ? defaultBytes
            : Math.min(defaultBytes, (length / BLOCK_UNIT_BYTES + 1) * BLOCK_UNIT_BYTES);
    try {
      return fileSystem.create(
          path,
          PERMISSION,
          flags,
          BUFFER_BYTES,
          fileSystem.getDefaultReplication(path),
          blockBytes,
          null);
    } catch (RemoteException e) {
      if (blockBytes == defaultBytes
          || !String.valueOf(e.getMessage()).contains(MIN_BLOCK_SIZE_KEY)) {
        throw e;
      }
      smallBlocksRefused = true;
      return createStream(path, length, flags);
    }
  }
}
