package dev.tallow.plugin.standby;

import dev.tallow.plugin.StoreFileContent;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.util.FSTableDescriptors;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.CannotObtainBlockLengthException;
import org.slf4j.LoggerFactory;

/**
 * The stored list of the files that one store must have. HBase opens whatever it finds in a store's
 * directory, so without this list a missing file leaves no evidence.
 *
 * <p>The list is {@code TABLE/.tallow/FAMILY/REGION}, with one line {@code NAME EXPIRY_TIME} for
 * each file. It is outside the region's directory, so it outlasts the loss of that, and HBase
 * deletes it when it drops or truncates the table.
 */
public final class StoreInventory {
  private static final String DIRECTORY = ".tallow";

  /** No family's name begins with a period. */
  private static final String LOSS_MARKER = ".lost";

  private static final String TRUNCATION_SUFFIX = ".truncating";

  private static final Pattern LINE = Pattern.compile("(\\S+) (-?\\d{1,19})\n");

  private final Configuration configuration;
  private final RegionInfo region;
  private final ColumnFamilyDescriptor family;
  private final FileSystem fileSystem;
  private final Path storeDirectory;
  private final Path path;

  public StoreInventory(
      Configuration configuration, RegionInfo region, ColumnFamilyDescriptor family)
      throws IOException {
    Path directory = getDirectory(configuration, region.getTable());
    this.configuration = configuration;
    this.region = region;
    this.family = family;
    fileSystem = directory.getFileSystem(configuration);
    storeDirectory =
        new Path(
            new Path(directory.getParent(), region.getEncodedName()), family.getNameAsString());
    path = new Path(new Path(directory, family.getNameAsString()), region.getEncodedName());
  }

  private static Path getDirectory(Configuration configuration, TableName table)
      throws IOException {
    return new Path(
        CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(configuration), table), DIRECTORY);
  }

  /** Deletes the lists of every store of {@code family}. */
  static void deleteFamily(Configuration configuration, TableName table, String family)
      throws IOException {
    Path directory = new Path(getDirectory(configuration, table), family);
    directory.getFileSystem(configuration).delete(directory, /* recursive= */ true);
  }

  /**
   * Deletes the lists and the loss marker of {@code table}, whose files are about to be replaced.
   */
  static void deleteTable(Configuration configuration, TableName table) throws IOException {
    Path directory = getDirectory(configuration, table);
    directory.getFileSystem(configuration).delete(directory, /* recursive= */ true);
  }

  /** Announces that HBase deletes the store's files once its region has closed. */
  void markTruncation() throws IOException {
    writeText(path.suffix(TRUNCATION_SUFFIX), "");
  }

  /** Returns whether {@link #markTruncation} explains a missing file, and then empties the list. */
  boolean maybeEndTruncation() throws IOException {
    Path marker = path.suffix(TRUNCATION_SUFFIX);
    if (!fileSystem.exists(marker)) {
      return false;
    }
    writeFiles(Map.of());
    fileSystem.delete(marker, /* recursive= */ false);
    return true;
  }

  /** Returns the message of {@link #recordLoss} for any store that {@code table} has had. */
  public static Optional<String> findRecordedLoss(Configuration configuration, TableName table)
      throws IOException {
    Path marker = new Path(getDirectory(configuration, table), LOSS_MARKER);
    return readText(
        marker.getFileSystem(configuration),
        marker,
        "loss marker %s cannot be read".formatted(marker));
  }

  /** Marks the whole table, so that the mark also covers the successors of a split or merge. */
  void recordLoss(String message) throws IOException {
    writeText(new Path(path.getParent().getParent(), LOSS_MARKER), message);
  }

  /** Replaces the list. A file need not exist after its time in {@code expiryByFile}. */
  void writeFiles(Map<String, Long> expiryByFile) throws IOException {
    writeText(
        path,
        expiryByFile.entrySet().stream()
            .map(file -> file.getKey() + " " + file.getValue() + "\n")
            .collect(Collectors.joining()));
  }

  /**
   * Returns the expiry time of each listed file. A crash during a write only omits files, as does
   * the loss of the list's block. The store's next opening lists them again.
   */
  Map<String, Long> readFiles() throws IOException {
    Map<String, Long> expiryByFile = new TreeMap<>();
    LINE.matcher(readText(fileSystem, path, "").orElse(""))
        .results()
        .forEach(line -> expiryByFile.put(line.group(1), Long.parseLong(line.group(2))));
    return expiryByFile;
  }

  /**
   * Writes the first list of a region that has not opened yet, from those of its closed {@code
   * parents}, and records a loss if it lacks one of their rows' files. A parent without a list,
   * such as one that does not exist, adds nothing.
   */
  void inheritFiles(List<RegionInfo> parents) throws IOException {
    if (fileSystem.exists(path)) {
      return;
    }
    Map<String, Long> expiryByFile = new HashMap<>();
    for (RegionInfo parent : parents) {
      StoreInventory parentInventory = new StoreInventory(configuration, parent, family);
      if (fileSystem.exists(parentInventory.path)) {
        Optional<String> loss = findRecordedLoss(configuration, parent.getTable());
        if (loss.isEmpty()) {
          loss = parentInventory.findMissingFile();
        }
        if (loss.isEmpty()) {
          loss = matchFiles(parentInventory, expiryByFile);
        }
        if (loss.isPresent()) {
          recordLoss(loss.get());
        }
      }
    }
    if (!expiryByFile.isEmpty()) {
      writeFiles(expiryByFile);
    }
  }

  /** Adds the links and references to the files of {@code parent}, or describes a missing one. */
  private Optional<String> matchFiles(StoreInventory parent, Map<String, Long> expiryByFile)
      throws IOException {
    Set<String> storedNames = listStoredFiles().keySet();
    Map<String, Long> parentFiles = parent.readFiles();
    parentFiles.keySet().retainAll(parent.listStoredFiles().keySet());
    for (Map.Entry<String, Long> file : parentFiles.entrySet()) {
      Path parentFile = parent.getPath(file.getKey());
      String content = StoreFileContent.getStatus(configuration, parentFile).getPath().getName();
      List<String> names = storedNames.stream().filter(name -> name.contains(content)).toList();
      names.forEach(name -> expiryByFile.put(name, file.getValue()));
      if (names.isEmpty() && overlapsRegion(parentFile)) {
        return Optional.of("store %s lacks its part of %s".formatted(storeDirectory, parentFile));
      }
    }
    return Optional.empty();
  }

  private boolean overlapsRegion(Path file) throws IOException {
    try (HFile.Reader reader = StoreFileContent.openReader(configuration, file)) {
      byte[] endKey = region.getEndKey();
      return reader.getFirstRowKey().isPresent()
          && Bytes.compareTo(reader.getLastRowKey().orElseThrow(), region.getStartKey()) >= 0
          && (endKey.length == 0 || Bytes.compareTo(reader.getFirstRowKey().get(), endKey) < 0);
    }
  }

  /** Describes a listed file that is missing or empty. The store must be closed. */
  public Optional<String> findMissingFile() throws IOException {
    Map<String, Long> expiryByFile = readFiles();
    if (expiryByFile.isEmpty()) {
      return findMissingTableDirectory(configuration, region.getTable());
    }
    Map<String, FileStatus> storedFiles = listStoredFiles();
    long listTime = fileSystem.getFileStatus(path).getModificationTime();
    for (FileStatus stored : storedFiles.values()) {
      if (!expiryByFile.containsKey(stored.getPath().getName())
          && StoreFileInfo.isHFile(stored.getPath())
          && stored.getModificationTime() > listTime) {
        // The list is out of date: a RegionServer with an older plugin may have compacted.
        return Optional.empty();
      }
    }
    long now = EnvironmentEdgeManager.currentTime();
    for (Map.Entry<String, Long> file : expiryByFile.entrySet()) {
      if (file.getValue() >= now
          && !(storedFiles.containsKey(file.getKey()) && hasContent(file.getKey()))) {
        return Optional.of("store file %s is missing or empty".formatted(getPath(file.getKey())));
      }
    }
    return Optional.empty();
  }

  /**
   * The lists are lost with their table's directory. So is the descriptor, which HBase writes
   * before any region opens.
   */
  private static Optional<String> findMissingTableDirectory(
      Configuration configuration, TableName table) throws IOException {
    Path tableDirectory = getDirectory(configuration, table).getParent();
    return tableDirectory
            .getFileSystem(configuration)
            .exists(new Path(tableDirectory, FSTableDescriptors.TABLEINFO_DIR))
        ? Optional.empty()
        : Optional.of("table directory %s was deleted".formatted(tableDirectory));
  }

  /** Without the directory, an enable never ends, and an alter hides the loss from the scrub. */
  public static void requireTableDirectory(Configuration configuration, TableName table)
      throws IOException {
    Optional<String> loss = findMissingTableDirectory(configuration, table);
    if (loss.isPresent()) {
      throw new IOException(loss.get());
    }
  }

  /** Lists the paths of the listed files that exist. */
  public List<Path> listPaths() throws IOException {
    return readFiles().keySet().stream()
        .filter(listStoredFiles()::containsKey)
        .map(this::getPath)
        .toList();
  }

  private Map<String, FileStatus> listStoredFiles() throws IOException {
    Map<String, FileStatus> files = new HashMap<>();
    if (fileSystem.exists(storeDirectory)) {
      for (FileStatus file : fileSystem.listStatus(storeDirectory)) {
        files.put(file.getPath().getName(), file);
      }
    }
    return files;
  }

  /** HBase skips an HFile of length zero without an error. */
  private boolean hasContent(String name) throws IOException {
    try {
      return StoreFileContent.getStatus(configuration, getPath(name)).getLen() > 0;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  Path getPath(String name) {
    return new Path(storeDirectory, name);
  }

  /** Moves file {@code name} out of the store. It is deleted with the table. */
  void sidelineFile(String name) throws IOException {
    if (!fileSystem.rename(getPath(name), path.suffix("." + name))) {
      throw new IOException("cannot move store file %s aside".formatted(getPath(name)));
    }
  }

  private void writeText(Path file, String text) throws IOException {
    try (OutputStream output = fileSystem.create(file, /* overwrite= */ true)) {
      output.write(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  /** Returns {@code unreadableText} if the file exists and no DataNode has its content. */
  private static Optional<String> readText(FileSystem fileSystem, Path file, String unreadableText)
      throws IOException {
    try (var input = fileSystem.open(file)) {
      return Optional.of(new String(input.readAllBytes(), StandardCharsets.UTF_8));
    } catch (FileNotFoundException e) {
      return Optional.empty();
    } catch (BlockMissingException | CannotObtainBlockLengthException | ChecksumException e) {
      LoggerFactory.getLogger(StoreInventory.class).warn("Cannot read {}", file, e);
      return Optional.of(unreadableText);
    }
  }
}
