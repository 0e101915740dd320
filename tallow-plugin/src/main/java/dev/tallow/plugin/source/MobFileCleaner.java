package dev.tallow.plugin.source;

import dev.tallow.plugin.StoreFileContent;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.ScheduledChore;
import org.apache.hadoop.hbase.backup.HFileArchiver;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.io.hfile.HFileInfo;
import org.apache.hadoop.hbase.io.hfile.HFileScanner;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.mob.MobConstants;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.util.FSUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives the MOB files of regions that no longer exist, once no store file refers to them.
 * HBase's master archives them regardless, so a split, a merge or a clone loses values
 * (HBASE-30524).
 */
final class MobFileCleaner {
  private static final Logger LOG = LoggerFactory.getLogger(MobFileCleaner.class);

  /** A table whose regions or files change in every listing waits for the next period. */
  private static final int MAX_LISTING_COUNT = 20;

  private final Configuration configuration;
  private final long minAgeMillis;

  /**
   * Changes the master's {@code configuration} so that its own cleaner finds no file old enough.
   */
  MobFileCleaner(Configuration configuration) {
    this.configuration = configuration;
    minAgeMillis =
        configuration.getLong(
            MobConstants.MIN_AGE_TO_ARCHIVE_KEY, MobConstants.DEFAULT_MIN_AGE_TO_ARCHIVE);
    configuration.setLong(MobConstants.MIN_AGE_TO_ARCHIVE_KEY, Long.MAX_VALUE);
  }

  /** Runs a cleaner in the period of HBase's own. */
  static MobFileCleaner startChore(MasterServices master) {
    Configuration configuration = master.getConfiguration();
    MobFileCleaner cleaner = new MobFileCleaner(configuration);
    int period =
        configuration.getInt(
            MobConstants.MOB_CLEANER_PERIOD, MobConstants.DEFAULT_MOB_CLEANER_PERIOD);
    master
        .getChoreService()
        .scheduleChore(
            new ScheduledChore("TallowMobFileCleaner", master, period, period, TimeUnit.SECONDS) {
              @Override
              protected void chore() {
                Hook.runGuarded(() -> cleaner.cleanTables(master), cause -> {});
              }
            });
    return cleaner;
  }

  private void cleanTables(MasterServices master) throws IOException {
    if (!master.isInitialized()) {
      return;
    }
    for (TableDescriptor table : master.getTableDescriptors().getAll().values()) {
      for (ColumnFamilyDescriptor family : MobUtils.getMobColumnFamilies(table)) {
        try {
          cleanFamily(table, family);
        } catch (IOException | RuntimeException e) {
          LOG.warn("Cannot clean the MOB files of table {}", table.getTableName(), e);
        }
      }
    }
  }

  void cleanFamily(TableDescriptor table, ColumnFamilyDescriptor family) throws IOException {
    Path tableDirectory =
        CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(configuration), table.getTableName());
    FileSystem fileSystem = tableDirectory.getFileSystem(configuration);
    long maxModificationTime = EnvironmentEdgeManager.currentTime() - minAgeMillis;
    List<Path> orphans = new ArrayList<>();
    for (FileStatus file :
        listFiles(
            fileSystem,
            MobUtils.getMobFamilyPath(
                configuration, table.getTableName(), family.getNameAsString()))) {
      String name = file.getPath().getName();
      Path region = new Path(tableDirectory, name.substring(name.lastIndexOf('_') + 1));
      if (file.getModificationTime() < maxModificationTime && !fileSystem.exists(region)) {
        orphans.add(file.getPath());
      }
    }
    if (orphans.isEmpty()) {
      return;
    }
    Set<String> referencedNames =
        readReferencedNames(configuration, tableDirectory, family.getNameAsString());
    for (Path file : orphans) {
      // A link is named TABLE=REGION-TARGET, and a MOB file's own name has no '-'. HFileLink does
      // not recognize such a link, because the name of a MOB file ends in _REGION.
      String name = file.getName().substring(file.getName().lastIndexOf('-') + 1);
      if (!referencedNames.contains(name)) {
        HFileArchiver.archiveStoreFile(
            configuration,
            fileSystem,
            MobUtils.getMobRegionInfo(table.getTableName()),
            CommonFSUtils.getTableDir(MobUtils.getMobHome(configuration), table.getTableName()),
            family.getName(),
            file);
      }
    }
  }

  /**
   * Reads store files until a listing has no new one. Only an existing file can pass a reference to
   * another, and HBase commits the output of a compaction or split before it archives the input.
   */
  static Set<String> readReferencedNames(
      Configuration configuration, Path tableDirectory, String family) throws IOException {
    FileSystem fileSystem = tableDirectory.getFileSystem(configuration);
    Set<Path> seenPaths = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (int index = 0; index < MAX_LISTING_COUNT; index++) {
      int seenCount = seenPaths.size();
      for (Path region : FSUtils.getRegionDirs(fileSystem, tableDirectory)) {
        seenPaths.add(region);
        for (FileStatus file : listFiles(fileSystem, new Path(region, family))) {
          if (StoreFileInfo.isValid(file) && seenPaths.add(file.getPath())) {
            names.addAll(readReferences(configuration, file.getPath()));
          }
        }
      }
      if (seenPaths.size() == seenCount) {
        return names;
      }
    }
    throw new IOException(
        "%s had new files in each of %d listings".formatted(tableDirectory, MAX_LISTING_COUNT));
  }

  private static Collection<String> readReferences(Configuration configuration, Path file)
      throws IOException {
    try (HFile.Reader reader = StoreFileContent.openReader(configuration, file)) {
      return listReferences(configuration, reader);
    } catch (FileNotFoundException e) {
      if (file.getFileSystem(configuration).exists(file)) {
        // The target of this link or reference has moved.
        throw e;
      }
      // A compaction has replaced it, so the next listing has its successor.
      return List.of();
    }
  }

  /** A file has no list if Tallow has restored it, or if its family became a MOB family later. */
  static Collection<String> listReferences(Configuration configuration, HFile.Reader reader)
      throws IOException {
    byte[] references = reader.getHFileInfo().get(HStoreFile.MOB_FILE_REFS);
    if (references != null) {
      return MobUtils.deserializeMobFileRefs(references).build().values();
    }
    // A reference is a cell with a tag.
    byte[] maxTagsLength = reader.getHFileInfo().get(HFileInfo.MAX_TAGS_LEN);
    return maxTagsLength == null
            || Bytes.toInt(maxTagsLength) == 0
            || reader.getHFileInfo().containsKey(HStoreFile.BULKLOAD_TASK_KEY)
        ? List.of()
        : scanReferences(configuration, reader);
  }

  private static Set<String> scanReferences(Configuration configuration, HFile.Reader reader)
      throws IOException {
    Set<String> names = new HashSet<>();
    try (HFileScanner scanner =
        reader.getScanner(configuration, /* cacheBlocks= */ false, /* pread= */ true)) {
      for (boolean hasCell = scanner.seekTo(); hasCell; hasCell = scanner.next()) {
        Cell cell = scanner.getCell();
        if (MobUtils.isMobReferenceCell(cell) && MobUtils.hasValidMobRefCellValue(cell)) {
          names.add(MobUtils.getMobFileName(cell));
        }
      }
    }
    return names;
  }

  static List<FileStatus> listFiles(FileSystem fileSystem, Path directory) throws IOException {
    FileStatus[] files = CommonFSUtils.listStatus(fileSystem, directory);
    return files == null ? List.of() : List.of(files);
  }
}
