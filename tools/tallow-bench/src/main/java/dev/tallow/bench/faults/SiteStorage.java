package dev.tallow.bench.faults;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsConstants;
import org.jspecify.annotations.Nullable;

/** The spool or the repository, as an administrator of its HDFS sees it. */
final class SiteStorage implements Closeable {
  private static final String SNAPSHOT = "rollback";

  private final DistributedFileSystem fileSystem;
  private final Path root;
  private final Set<Path> corruptedFiles = ConcurrentHashMap.newKeySet();

  SiteStorage(URI uri, Configuration configuration) throws IOException {
    fileSystem = (DistributedFileSystem) FileSystem.newInstance(uri, configuration);
    root = new Path(uri);
  }

  /** Refuses new blocks and, with {@code includeNames}, also new files and directories. */
  void setFull(boolean includeNames) throws IOException {
    fileSystem.setQuota(root, includeNames ? 1 : HdfsConstants.QUOTA_RESET, 1);
  }

  /** Removes the quota, and retries for as long as the NameNode is unavailable. */
  void clearQuota() throws InterruptedException {
    while (true) {
      try {
        fileSystem.setQuota(root, HdfsConstants.QUOTA_RESET, HdfsConstants.QUOTA_RESET);
        return;
      } catch (IOException e) {
        Thread.sleep(500);
      }
    }
  }

  /** Lists the non-empty files that match {@code glob}, which is relative to the root. */
  List<Path> listFiles(String glob) throws IOException {
    return Stream.of(fileSystem.globStatus(new Path(root, glob)))
        .filter(status -> status.isFile() && status.getLen() > 0)
        .map(FileStatus::getPath)
        .toList();
  }

  /** Returns a copy of {@code file} with one flipped bit and valid HDFS checksums. */
  Path createCorruptCopy(Path file, SplittableRandom random) throws IOException {
    byte[] content = readFile(file);
    int index = random.nextInt(content.length);
    content[index] = (byte) (content[index] ^ (1 << random.nextInt(Byte.SIZE)));
    Path copy = new Path("/tmp/" + UUID.randomUUID());
    writeFile(copy, content);
    return copy;
  }

  void replaceFile(Path source, Path target) throws IOException {
    corruptedFiles.add(target);
    fileSystem.rename(source, target, Options.Rename.OVERWRITE);
  }

  boolean isCorrupted(Path file) {
    return corruptedFiles.contains(file);
  }

  void createSnapshot() throws IOException {
    fileSystem.allowSnapshot(root);
    fileSystem.createSnapshot(root, SNAPSHOT);
  }

  /** Makes the directory equal to its snapshot. Nothing else may write to it meanwhile. */
  void restoreSnapshot() throws IOException {
    restoreDirectory(new Path(root, HdfsConstants.DOT_SNAPSHOT_DIR + "/" + SNAPSHOT), root);
    fileSystem.deleteSnapshot(root, SNAPSHOT);
  }

  void deleteContent() throws IOException {
    for (FileStatus status : fileSystem.listStatus(root)) {
      fileSystem.delete(status.getPath(), true);
    }
  }

  private void restoreDirectory(Path source, Path target) throws IOException {
    fileSystem.mkdirs(target);
    Map<String, FileStatus> current = new ConcurrentHashMap<>();
    for (FileStatus status : fileSystem.listStatus(target)) {
      current.put(status.getPath().getName(), status);
    }
    Stream.of(fileSystem.listStatus(source))
        .parallel()
        .forEach(old -> restoreEntry(old, current.remove(old.getPath().getName()), target));
    for (FileStatus added : current.values()) {
      fileSystem.delete(added.getPath(), true);
    }
  }

  private void restoreEntry(FileStatus old, @Nullable FileStatus current, Path directory) {
    Path target = new Path(directory, old.getPath().getName());
    try {
      if (old.isDirectory()) {
        restoreDirectory(old.getPath(), target);
      } else if (current == null || current.getModificationTime() != old.getModificationTime()) {
        writeFile(target, readFile(old.getPath()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the spool's length plus that of every archived WAL that has a hold marker. This is an
   * upper bound of the retained log: HBase's own cleaners may still keep some of those WALs.
   */
  long measureRetainedBytes(Path archivedWals) throws IOException {
    Set<String> heldNames =
        Stream.of(fileSystem.globStatus(new Path(root, "control/servers/*/wals/*")))
            .map(status -> status.getPath().getName())
            .collect(Collectors.toSet());
    return fileSystem.getContentSummary(root).getLength()
        + Stream.of(fileSystem.listStatus(archivedWals))
            .filter(status -> heldNames.contains(status.getPath().getName()))
            .mapToLong(FileStatus::getLen)
            .sum();
  }

  private byte[] readFile(Path file) throws IOException {
    try (FSDataInputStream input = fileSystem.open(file)) {
      return input.readAllBytes();
    }
  }

  private void writeFile(Path file, byte[] content) throws IOException {
    try (FSDataOutputStream output = fileSystem.create(file)) {
      output.write(content);
    }
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }
}
