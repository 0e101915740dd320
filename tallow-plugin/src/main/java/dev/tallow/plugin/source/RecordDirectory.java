package dev.tallow.plugin.source;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.ipc.RemoteException;
import org.jspecify.annotations.Nullable;

/**
 * A directory of immutable records, addressed by relative names. A marker is an empty record; it
 * needs no data block, so it can be created on a filesystem that is out of space.
 */
final class RecordDirectory {
  private static final String STAGING = "staging/";
  private static final String ATTRIBUTE = "user.tallow.record";

  /** A NameNode without extended attributes throws a plain IOException that names this key. */
  private static final String ATTRIBUTES_ENABLED_KEY = "dfs.namenode.xattrs.enabled";

  /** HDFS's limit of a path component, which a table or namespace name alone may reach. */
  private static final int MAX_COMPONENT_BYTES = 255;

  /** A longer component is stored as nested directories, whose names end with this. */
  private static final String CONTINUATION = "+";

  private static final Pattern COMPONENT_PIECE = Pattern.compile(".{60}(?=.)");

  /** The temporary files of rsync, DistCp and HDFS's shell. No record has such a name. */
  private static final Pattern TEMPORARY_NAME = Pattern.compile("^\\.|\\._COPYING_$");

  static final Pattern NUMBER_NAME = Pattern.compile("-?\\d{1,19}");
  private static final Pattern VERSIONED_NUMBER_NAME = Pattern.compile("\\d{1,19}\\.-?\\d{1,19}");

  private final FileSystem fileSystem;
  private final Path root;
  private final @Nullable MasterFence fence;

  RecordDirectory(Path root, Configuration configuration) throws IOException {
    this(root.getFileSystem(configuration), root, null);
  }

  private RecordDirectory(FileSystem fileSystem, Path root, @Nullable MasterFence fence) {
    this.fileSystem = fileSystem;
    this.root = root;
    this.fence = fence;
  }

  /**
   * Returns a view that creates and deletes by a rename from or into the master's staging
   * directory, after a check of {@code masterFence}. The successor deletes that directory, so a
   * rename fails also if the master pauses after its check.
   */
  RecordDirectory withFence(MasterFence masterFence) {
    return new RecordDirectory(fileSystem, root, masterFence);
  }

  /** Requires {@link #withFence}. */
  void deleteOtherStagingDirectories() throws IOException {
    for (String name : listNames(STAGING)) {
      if (!name.equals(Objects.requireNonNull(fence).getStagingName())) {
        delete(STAGING + name);
      }
    }
  }

  /** Lists the names in a subdirectory, which may be absent. */
  NavigableSet<String> listNames(String directory) throws IOException {
    return new TreeSet<>(listModificationTimes(directory).keySet());
  }

  /** As {@link #listNames(String)}, without the stray files that {@code format} does not match. */
  NavigableSet<String> listNames(String directory, Pattern format) throws IOException {
    return new TreeSet<>(listNames(directory).stream().filter(format.asMatchPredicate()).toList());
  }

  /**
   * As {@link #listNames(String)}. A directory is modified when a name in it is created or deleted.
   */
  Map<String, Long> listModificationTimes(String directory) throws IOException {
    Map<String, Long> times = new HashMap<>(listJoinedNames(directory));
    times.keySet().removeIf(TEMPORARY_NAME.asPredicate());
    return times;
  }

  private Map<String, Long> listJoinedNames(String directory) throws IOException {
    FileStatus[] children;
    try {
      children = fileSystem.listStatus(resolve(directory));
    } catch (FileNotFoundException e) {
      return Map.of();
    }
    Map<String, Long> times = new HashMap<>();
    for (FileStatus child : children) {
      String name = child.getPath().getName();
      // The name of a marker can end with a family's, and so with any character.
      if (child.isDirectory() && name.endsWith(CONTINUATION)) {
        String piece = name.substring(0, name.length() - CONTINUATION.length());
        listJoinedNames(directory + "/" + name)
            .forEach((rest, time) -> times.put(piece + rest, time));
      } else {
        times.put(name, child.getModificationTime());
      }
    }
    return times;
  }

  /** Returns the total length of the files in a subdirectory, which may be absent. */
  long measureBytes(String directory) throws IOException {
    try {
      return fileSystem.getContentSummary(resolve(directory)).getLength();
    } catch (FileNotFoundException e) {
      return 0;
    }
  }

  boolean exists(String name) throws IOException {
    return fileSystem.exists(resolve(name));
  }

  OptionalLong findModificationTime(String name) throws IOException {
    try {
      return OptionalLong.of(fileSystem.getFileStatus(resolve(name)).getModificationTime());
    } catch (FileNotFoundException e) {
      return OptionalLong.empty();
    }
  }

  /** Creates a marker unless it exists. */
  void createMarker(String name) throws IOException {
    if (fence != null) {
      if (!exists(name)) {
        createByRename(name, file -> fileSystem.create(file, false).close());
      }
      return;
    }
    try {
      fileSystem.create(resolve(name), false).close();
    } catch (IOException e) {
      if (!exists(name)) {
        throw e;
      }
    }
  }

  /** Creates a record atomically and durably; returns false if the name exists. */
  boolean createRecord(String name, RecordCodec.Encoder encoder) throws IOException {
    return createByRename(name, file -> writeContent(file, RecordCodec.encode(encoder)));
  }

  /** Throws the filesystem's exception if it refuses a file of one byte. */
  void requireFreeSpace() throws IOException {
    Path temporary = generateTemporaryPath();
    try (FSDataOutputStream output = fileSystem.create(temporary, false)) {
      output.write(0);
    } finally {
      fileSystem.delete(temporary, false);
    }
  }

  private interface FileCreator {
    void createFile(Path file) throws IOException;
  }

  private Path generateTemporaryPath() {
    String directory = fence == null ? "tmp" : STAGING + fence.getStagingName();
    return resolve(directory + "/" + UUID.randomUUID());
  }

  private boolean createByRename(String name, FileCreator creator) throws IOException {
    Path target = resolve(name);
    Path temporary = generateTemporaryPath();
    boolean renamed = false;
    try {
      creator.createFile(temporary);
      if (fence != null) {
        fence.checkActive();
      }
      fileSystem.mkdirs(target.getParent());
      renamed = !exists(name) && fileSystem.rename(temporary, target);
      if (!renamed && !exists(name)) {
        throw new IOException("cannot rename " + temporary + " to " + target);
      }
      return renamed;
    } finally {
      if (!renamed) {
        fileSystem.delete(temporary, false);
      }
    }
  }

  /**
   * Prefers an extended attribute, which involves only the NameNode. One hung DataNode blocks a
   * write of data for longer than a hook may wait, and a missed deadline costs a re-baseline.
   */
  private void writeContent(Path file, byte[] content) throws IOException {
    try (FSDataOutputStream output = fileSystem.create(file, false)) {
      try {
        fileSystem.setXAttr(file, ATTRIBUTE, content);
      } catch (RemoteException | UnsupportedOperationException disabledOrTooLarge) {
        output.write(content);
        output.hsync();
      }
    }
  }

  <T> Optional<T> findRecord(String name, RecordCodec.Decoder<T> decoder) throws IOException {
    try {
      return Optional.of(RecordCodec.decode(readContent(resolve(name)), decoder));
    } catch (FileNotFoundException e) {
      return Optional.empty();
    } catch (IOException e) {
      String message = "cannot read " + resolve(name) + ": " + e.getMessage();
      throw e instanceof DamagedRecordException
          ? new DamagedRecordException(message)
          : new IOException(message, e);
    }
  }

  private byte[] readContent(Path file) throws IOException {
    byte[] attribute;
    try {
      attribute = fileSystem.getXAttrs(file).get(ATTRIBUTE);
    } catch (UnsupportedOperationException e) {
      attribute = null;
    } catch (RemoteException e) {
      // After any other failure, the empty file of an intact record would fail its checksum.
      if (!String.valueOf(e.getMessage()).contains(ATTRIBUTES_ENABLED_KEY)) {
        throw e;
      }
      attribute = null;
    }
    if (attribute != null) {
      return attribute;
    }
    try (FSDataInputStream input = fileSystem.open(file)) {
      return input.readAllBytes();
    }
  }

  /** Returns whether {@code target} exists afterwards, so that a repeated call also succeeds. */
  boolean renameMarker(String source, String target) throws IOException {
    try {
      return fileSystem.rename(resolve(source), resolve(target)) || exists(target);
    } catch (FileNotFoundException e) {
      return exists(target);
    }
  }

  /** Replaces the number that {@code directory} holds as a marker named VERSION.VALUE. */
  void writeNumber(String directory, long value) throws IOException {
    NavigableSet<String> previous = listNames(directory, VERSIONED_NUMBER_NAME);
    if (!previous.isEmpty() && parseField(previous.last(), 1) == value) {
      return;
    }
    long version = previous.isEmpty() ? 0 : parseField(previous.last(), 0) + 1;
    writeNumber(directory, version, value);
  }

  /**
   * Stores {@code value}, which has no effect if {@code directory} has a greater {@code version}.
   */
  void writeNumber(String directory, long version, long value) throws IOException {
    String marker = "%019d.%d".formatted(version, value);
    NavigableSet<String> previous = listNames(directory, VERSIONED_NUMBER_NAME);
    if (!previous.contains(marker)) {
      createMarker(directory + "/" + marker);
    }
    for (String name : previous.headSet(marker)) {
      delete(directory + "/" + name);
    }
  }

  /** Returns zero if no number was written. */
  long readNumber(String directory) throws IOException {
    NavigableSet<String> names = listNames(directory, VERSIONED_NUMBER_NAME);
    return names.isEmpty() ? 0 : parseField(names.last(), 1);
  }

  private static long parseField(String name, int index) {
    return Long.parseLong(name.split("\\.", -1)[index]);
  }

  void delete(String name) throws IOException {
    if (fence == null) {
      fileSystem.delete(resolve(name), true);
    } else if (exists(name)) {
      Path temporary = generateTemporaryPath();
      fileSystem.mkdirs(temporary.getParent());
      fence.checkActive();
      if (!fileSystem.rename(resolve(name), temporary) && exists(name)) {
        throw new IOException("cannot rename " + resolve(name) + " to " + temporary);
      }
      fileSystem.delete(temporary, true);
    }
  }

  private Path resolve(String name) {
    return new Path(
        root,
        Stream.of(name.split("/"))
            .map(RecordDirectory::splitComponent)
            .collect(Collectors.joining("/")));
  }

  private static String splitComponent(String component) {
    return component.getBytes(StandardCharsets.UTF_8).length <= MAX_COMPONENT_BYTES
        ? component
        : COMPONENT_PIECE.matcher(component).replaceAll("$0" + CONTINUATION + "/");
  }
}
