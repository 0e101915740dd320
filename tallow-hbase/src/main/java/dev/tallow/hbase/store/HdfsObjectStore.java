package dev.tallow.hbase.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tallow.common.objectstore.StagedObjectStore;
import dev.tallow.common.store.HedgedCalls;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.OverlappingStore;
import dev.tallow.common.store.UnreadableObjectException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.io.IOUtils;

/** Objects as HDFS files. A create takes four NameNode calls, and a read or a listing one. */
final class HdfsObjectStore extends StagedObjectStore implements OverlappingStore {
  /** Has a thread for each running {@link #createAfter} or abandonment; idle threads exit. */
  private static final Executor STAGING_EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("hdfs-staging-%d").build());

  private final DistributedFileSystem fileSystem;
  private final HdfsFileWriter writer;
  private final SuspectAvoidance avoidance;
  private final Path root;
  private final DataNodeMonitor monitor = DataNodeMonitor.PROCESS;
  private final AtomicLong suspicionCount = new AtomicLong();
  private final HedgedCalls hedgedReads = new HedgedCalls();

  /** Each open is a NameNode call, and a batch or a run is read in many ranges. */
  private final Cache<String, FSDataInputStream> openFiles =
      CacheBuilder.newBuilder()
          .maximumSize(1024)
          .expireAfterWrite(Duration.ofSeconds(3))
          .<String, FSDataInputStream>removalListener(
              removal -> IOUtils.closeStream(removal.getValue()))
          .build();

  HdfsObjectStore(URI uri, Configuration siteConfiguration) throws IOException {
    Configuration configuration = HdfsClients.deriveStoreConfiguration(siteConfiguration);
    fileSystem = (DistributedFileSystem) FileSystem.newInstance(uri, configuration);
    avoidance = SuspectAvoidance.install(fileSystem.getClient(), configuration);
    root = fileSystem.makeQualified(new Path(uri));
    writer =
        new HdfsFileWriter(
            fileSystem, avoidance, () -> resolve(newStagingName()), STAGING_EXECUTOR);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    Path target = resolve(name);
    return publishIfAbsent(stage(name, content, getSyncFlags()), target);
  }

  /** If {@code prerequisite} fails, the staged file is left to the periodic cleanup. */
  @Override
  public boolean createAfter(Prerequisite prerequisite, String name, byte[] content)
      throws IOException {
    Path target = resolve(name);
    Future<Path> staged =
        IoFutures.call(() -> stage(name, content, getSyncFlags()), STAGING_EXECUTOR);
    prerequisite.run();
    return publishIfAbsent(IoFutures.getResult(staged), target);
  }

  private boolean publishIfAbsent(Path staged, Path target) throws IOException {
    try {
      publish(staged, target, Options.Rename.NONE);
      return true;
    } catch (FileAlreadyExistsException e) {
      if (fileSystem.delete(staged, false)) {
        return false;
      }
      // The staged file is gone, so the target may be the result of a retried rename.
      throw new IOException("the outcome of creating " + target + " is unknown", e);
    }
  }

  @Override
  public void createUnique(String name, byte[] content) throws IOException {
    Path target = resolve(name);
    Path written =
        writer.writeFile(
            new HdfsFileWriter.Request(
                target, content, getSyncFlags(), HedgedCalls.isHedged(name)));
    if (!written.equals(target)) {
      publish(written, target, Options.Rename.OVERWRITE);
    }
  }

  /** SYNC_BLOCK makes every DataNode fsync each block as it closes, the last one included. */
  private static EnumSet<CreateFlag> getSyncFlags() {
    return EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK);
  }

  @Override
  public void replace(String name, byte[] content) throws IOException {
    Path target = resolve(name);
    publish(stage(name, content, EnumSet.of(CreateFlag.CREATE)), target, Options.Rename.OVERWRITE);
  }

  @Override
  public void replaceDurably(String name, byte[] content) throws IOException {
    publish(stage(name, content, getSyncFlags()), resolve(name), Options.Rename.OVERWRITE);
    // DataNodes serve the replaced blocks for some seconds more.
    openFiles.invalidate(name);
  }

  private Path stage(String name, byte[] content, EnumSet<CreateFlag> flags) throws IOException {
    return writer.writeFile(
        new HdfsFileWriter.Request(null, content, flags, HedgedCalls.isHedged(name)));
  }

  private void publish(Path staged, Path target, Options.Rename option) throws IOException {
    try {
      fileSystem.rename(staged, target, option);
    } catch (FileNotFoundException e) {
      if (!fileSystem.exists(staged)) {
        throw new IOException("the outcome of creating " + target + " is unknown", e);
      }
      fileSystem.mkdirs(target.getParent());
      fileSystem.rename(staged, target, option);
    }
  }

  @Override
  public byte[] read(String name) throws IOException {
    return monitor.callWithFailover(
        isRepetition -> createReadAttempt(name, () -> readCurrentFile(name)));
  }

  private DataNodeMonitor.Attempt<byte[]> createReadAttempt(String name, Callable<byte[]> read) {
    return new DataNodeMonitor.Attempt<>() {
      @Override
      public byte[] call() throws Exception {
        return read.call();
      }

      @Override
      public List<DatanodeInfo> listReplicas() {
        return avoidance.listReplicas(resolve(name));
      }
    };
  }

  private byte[] readCurrentFile(String name) throws IOException {
    try {
      return readFile(name);
    } catch (IOException e) {
      // A stream that waited for a DataNode finds that the object was replaced meanwhile.
      if (!String.valueOf(e.getMessage()).startsWith("Blocklist for ")) {
        throw e;
      }
      return readFile(name);
    }
  }

  private byte[] readFile(String name) throws IOException {
    try {
      HedgedRead read = new HedgedRead(fileSystem, resolve(name), List.of());
      // The delay of a hedge follows the size, which only a commit's name suggests.
      return name.endsWith(".commit") ? hedgedReads.call(0, read, read) : read.call();
    } catch (IOException e) {
      throw convertReadFailure(name, e);
    }
  }

  @Override
  public byte[] readUpTo(String name, long offset, int maxLength) throws IOException {
    return monitor.callWithFailover(
        isRepetition -> {
          // An open stream keeps its order of replicas.
          long count = monitor.getSuspicionCount();
          if (suspicionCount.getAndSet(count) != count || isRepetition) {
            openFiles.invalidateAll();
          }
          return createReadAttempt(name, () -> readFileRange(name, offset, maxLength));
        });
  }

  private byte[] readFileRange(String name, long offset, int maxLength) throws IOException {
    if (maxLength == 0) {
      openFiles.invalidate(name);
    }
    FSDataInputStream cached = openFiles.getIfPresent(name);
    if (cached != null) {
      try {
        return readRange(cached, offset, maxLength);
      } catch (IOException e) {
        // The stream was closed or its blocks are gone; a new one gives the current answer.
        openFiles.asMap().remove(name, cached);
      }
    }
    FSDataInputStream input = null;
    boolean retained = false;
    try {
      input = fileSystem.open(resolve(name));
      byte[] content = readRange(input, offset, maxLength);
      retained =
          content.length < getLength(input) && openFiles.asMap().putIfAbsent(name, input) == null;
      return content;
    } catch (IOException e) {
      throw convertReadFailure(name, e);
    } finally {
      if (!retained) {
        IOUtils.closeStream(input);
      }
    }
  }

  private static byte[] readRange(FSDataInputStream input, long offset, int maxLength)
      throws IOException {
    byte[] content = new byte[(int) Math.max(0, Math.min(maxLength, getLength(input) - offset))];
    input.readFully(offset, content);
    return content;
  }

  private static long getLength(FSDataInputStream input) {
    return ((HdfsDataInputStream) input).getVisibleLength();
  }

  private IOException convertReadFailure(String name, IOException failure) {
    if (failure instanceof EOFException eof) {
      return convertConnectionFailure(resolve(name), eof);
    }
    return HdfsClients.isLostBlock(failure)
        ? new UnreadableObjectException(name, failure)
        : failure;
  }

  /**
   * Hadoop throws {@link EOFException} when a NameNode or DataNode closes the connection. Callers
   * take that class for a truncated object, and give the object up for good.
   */
  private static IOException convertConnectionFailure(Path path, EOFException cause) {
    return new IOException("HDFS closed the connection while reading " + path, cause);
  }

  @Override
  protected List<Entry> listUnsorted(String directory) throws IOException {
    Path path = directory.isEmpty() ? root : resolve(directory);
    try {
      return Stream.of(fileSystem.listStatus(path))
          .map(
              status ->
                  new Entry(
                      status.getPath().getName(),
                      status.isDirectory(),
                      status.getLen(),
                      status.getModificationTime()))
          .toList();
    } catch (FileNotFoundException e) {
      return List.of();
    } catch (EOFException e) {
      throw convertConnectionFailure(path, e);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    openFiles.invalidate(name);
    fileSystem.delete(resolve(name), true);
  }

  @Override
  public Optional<String> createTrashDirectory() throws IOException {
    String name = newStagingName();
    fileSystem.mkdirs(resolve(name));
    return Optional.of(name);
  }

  @Override
  public boolean delete(String name, String trashDirectory) throws IOException {
    openFiles.invalidate(name);
    // A rename returns false if the source or the target's directory is missing.
    return fileSystem.rename(resolve(name), resolve(newTrashName(trashDirectory)))
        || (!fileSystem.exists(resolve(name)) && fileSystem.exists(resolve(trashDirectory)));
  }

  private Path resolve(String name) {
    return new Path(root + "/" + checkName(name));
  }
}
