package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.snapshot.SnapshotManifest;
import org.apache.hadoop.hbase.snapshot.SnapshotReferenceUtil;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.Pair;

/**
 * Lists the MOB files that the store files of all tables and snapshots refer to. A reference is
 * resolved within its own family's name, so one search reads only the families of one name.
 */
final class MobReferenceSearch {
  private static final int MAX_LISTING_COUNT = 20;

  private final Configuration configuration;
  private final TableLister tableLister;

  interface TableLister {
    Collection<TableDescriptor> listTables() throws IOException;
  }

  MobReferenceSearch(Configuration configuration, TableLister tableLister) {
    this.configuration = configuration;
    this.tableLister = tableLister;
  }

  /**
   * A snapshot takes references from a table, and a clone or a restore takes them from a snapshot.
   * So the tables are read again until the snapshots before and after them are the same.
   */
  Set<String> readReferencedNames(String family) throws IOException {
    Path root = CommonFSUtils.getRootDir(configuration);
    Set<String> names = new HashSet<>();
    Set<String> seenSnapshots = new HashSet<>();
    addSnapshotReferences(root, family, seenSnapshots, names);
    for (int index = 0; index < MAX_LISTING_COUNT; index++) {
      Set<TableName> tables = new HashSet<>();
      for (TableDescriptor table : tableLister.listTables()) {
        if (hasMobFamily(table, family)) {
          tables.add(table.getTableName());
          names.addAll(
              MobFileCleaner.readReferencedNames(
                  configuration, CommonFSUtils.getTableDir(root, table.getTableName()), family));
        }
      }
      requireNoRunningSnapshot(root, tables);
      if (!addSnapshotReferences(root, family, seenSnapshots, names)) {
        return names;
      }
    }
    throw new IOException(
        "MOB family %s had a new snapshot in each of %d listings"
            .formatted(family, MAX_LISTING_COUNT));
  }

  private static boolean hasMobFamily(TableDescriptor table, String family) {
    return MobUtils.getMobColumnFamilies(table).stream()
        .anyMatch(candidate -> candidate.getNameAsString().equals(family));
  }

  /** Such a snapshot can have store files that its table has compacted since. */
  private void requireNoRunningSnapshot(Path root, Set<TableName> tables) throws IOException {
    Path directory = SnapshotDescriptionUtils.getWorkingSnapshotDir(root, configuration);
    FileSystem fileSystem = directory.getFileSystem(configuration);
    for (FileStatus snapshot : MobFileCleaner.listFiles(fileSystem, directory)) {
      if (hasDescription(fileSystem, snapshot.getPath())
          && tables.contains(
              TableName.valueOf(
                  SnapshotDescriptionUtils.readSnapshotInfo(fileSystem, snapshot.getPath())
                      .getTable()))) {
        throw new IOException("snapshot %s is running".formatted(snapshot.getPath().getName()));
      }
    }
  }

  /** Returns whether a snapshot that is not in {@code seenSnapshots} has the MOB family. */
  private boolean addSnapshotReferences(
      Path root, String family, Set<String> seenSnapshots, Set<String> names) throws IOException {
    FileSystem fileSystem = root.getFileSystem(configuration);
    boolean hasNewSnapshot = false;
    for (FileStatus snapshot :
        MobFileCleaner.listFiles(fileSystem, SnapshotDescriptionUtils.getSnapshotsDir(root))) {
      if (seenSnapshots.add(snapshot.getPath() + "@" + snapshot.getModificationTime())
          && hasDescription(fileSystem, snapshot.getPath())) {
        hasNewSnapshot |= addReferences(fileSystem, snapshot.getPath(), family, names);
      }
    }
    return hasNewSnapshot;
  }

  private static boolean hasDescription(FileSystem fileSystem, Path snapshot) throws IOException {
    return fileSystem.exists(new Path(snapshot, SnapshotDescriptionUtils.SNAPSHOTINFO_FILE));
  }

  /** Returns whether {@code snapshot} has the MOB family. */
  private boolean addReferences(
      FileSystem fileSystem, Path snapshot, String family, Set<String> names) throws IOException {
    var description = SnapshotDescriptionUtils.readSnapshotInfo(fileSystem, snapshot);
    TableDescriptor table =
        SnapshotManifest.open(configuration, fileSystem, snapshot, description)
            .getTableDescriptor();
    if (table == null || !hasMobFamily(table, family)) {
      return false;
    }
    SnapshotReferenceUtil.visitReferencedFiles(
        configuration,
        fileSystem,
        snapshot,
        description,
        (region, storeFamily, file) -> {
          if (storeFamily.equals(family) && !MobUtils.isMobRegionInfo(region)) {
            names.addAll(readReferences(fileSystem, region, family, file.getName()));
          }
        });
    return true;
  }

  private Collection<String> readReferences(
      FileSystem fileSystem, RegionInfo region, String family, String fileName) throws IOException {
    Pair<String, String> regionAndFile =
        StoreFileInfo.isReference(fileName)
            ? StoreFileInfo.getReferredToRegionAndFile(fileName)
            : new Pair<>(region.getEncodedName(), fileName);
    Path file =
        StoreFileLinks.createLink(
                configuration,
                region.getTable(),
                regionAndFile.getFirst(),
                family,
                regionAndFile.getSecond())
            .getAvailablePath(fileSystem);
    try (HFile.Reader reader = HFile.createReader(fileSystem, file, configuration)) {
      return MobFileCleaner.listReferences(configuration, reader);
    }
  }
}
