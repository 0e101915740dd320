package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Stoppable;
import org.apache.hadoop.hbase.TableDescriptors;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.backup.HFileArchiver;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.errorhandling.ForeignExceptionDispatcher;
import org.apache.hadoop.hbase.master.HMaster;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.cleaner.DirScanPool;
import org.apache.hadoop.hbase.master.cleaner.HFileLinkCleaner;
import org.apache.hadoop.hbase.mob.MobFileCache;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.mob.RSMobFileCleanerChore;
import org.apache.hadoop.hbase.monitoring.TaskMonitor;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HRegionFileSystem;
import org.apache.hadoop.hbase.shaded.protobuf.generated.SnapshotProtos.SnapshotDescription;
import org.apache.hadoop.hbase.snapshot.RestoreSnapshotHelper;
import org.apache.hadoop.hbase.snapshot.SnapshotDescriptionUtils;
import org.apache.hadoop.hbase.snapshot.SnapshotManifest;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.util.FSUtils;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HBase's own snapshots, clones and cleaner of the archive, for a table with one MOB value. */
class LinkedMobFilesTest {
  private static final byte[] KEY = {'k'};

  private final Closer resources = Closer.create();
  private final Map<String, TableDescriptor> tables = new HashMap<>();
  private Configuration configuration;
  private FileSystem fileSystem;
  private Path root;
  private TableDescriptor original;
  private Path archivedMobFile;
  private org.apache.hadoop.hbase.master.cleaner.HFileCleaner archiveCleaner;
  private int searchCount;

  @BeforeEach
  void flushValue(@TempDir java.nio.file.Path directory) throws IOException {
    configuration = LocalRegions.createConfiguration(directory);
    configuration.set("fs.defaultFS", "file:///");
    root = CommonFSUtils.getRootDir(configuration);
    try (Closer regionResources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory,
              ColumnFamilyDescriptorBuilder.newBuilder(KEY).setMobEnabled(true).setMobThreshold(0),
              regionResources);
      region.put(new Put(KEY).addColumn(KEY, KEY, KEY));
      region.flush(true);
      fileSystem = region.getFilesystem();
      original = region.getTableDescriptor();
    }
    tables.put("t", original);
    archivedMobFile =
        new Path(
            HFileArchiveUtil.getStoreArchivePath(
                configuration, MobUtils.getMobRegionInfo(original.getTableName()), KEY),
            listMobFiles(original).get(0).getName());
    createArchiveCleaner();
  }

  private void createArchiveCleaner() throws IOException {
    TableDescriptors descriptors =
        Reflection.newProxy(
            TableDescriptors.class,
            (proxy, method, arguments) -> {
              searchCount++;
              return tables;
            });
    MasterServices master =
        Reflection.newProxy(
            MasterServices.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getConfiguration" -> configuration;
                  case "getTableDescriptors" -> descriptors;
                  default -> null;
                });
    configuration.setStrings(
        "hbase.master.hfilecleaner.plugins",
        HFileLinkCleaner.class.getName(),
        "org.apache.hadoop.hbase.master.snapshot.SnapshotHFileCleaner",
        HFileCleaner.class.getName());
    DirScanPool pool = DirScanPool.getHFileCleanerScanPool("1");
    resources.register(pool::shutdownNow);
    archiveCleaner =
        new org.apache.hadoop.hbase.master.cleaner.HFileCleaner(
            1,
            Reflection.newProxy(Stoppable.class, (proxy, method, arguments) -> false),
            configuration,
            fileSystem,
            HFileArchiveUtil.getArchivePath(configuration),
            pool,
            Map.of(HMaster.MASTER, master));
    resources.register(archiveCleaner::cleanup);
  }

  @AfterEach
  void closeResources() throws IOException {
    EnvironmentEdgeManager.reset();
    resources.close();
  }

  @Test
  void cloneKeepsItsValueAfterARegionServerHasArchivedItsLink() throws Exception {
    TableDescriptor clone = cloneTable(original, "clone");
    archiveMobFiles(clone);
    cleanArchive();
    dropTable(original);

    assertValueOutlivesCleaning(clone);
  }

  @Test
  void tableKeepsItsValueAfterTwoRenames() throws Exception {
    TableDescriptor second = renameOriginal();
    TableDescriptor third = cloneTable(second, "third");
    dropTable(second);
    assertThat(listMobFiles(third)).isEmpty();

    assertValueOutlivesCleaning(third);
  }

  @Test
  void restoredTableKeepsItsValueAfterItsSnapshotIsDeleted() throws Exception {
    Path snapshot = takeSnapshot(original);
    archiveMobFiles(original);
    restoreSnapshot(snapshot, original);
    fileSystem.delete(snapshot, /* recursive= */ true);
    archiveMobFiles(original);

    assertValueOutlivesCleaning(original);
  }

  @Test
  void snapshotOfADroppedCloneKeepsItsValue() throws Exception {
    TableDescriptor second = renameOriginal();
    Path snapshot = takeSnapshot(second);
    dropTable(second);
    cleanArchive();
    restoreSnapshot(snapshot, second);
    fileSystem.delete(snapshot, /* recursive= */ true);

    assertValueOutlivesCleaning(second);
  }

  @Test
  void runningSnapshotKeepsTheFileAfterItsTableHasLostTheReference() throws Exception {
    TableDescriptor second = renameOriginal();
    Path running =
        new Path(SnapshotDescriptionUtils.getWorkingSnapshotDir(root, configuration), "running");
    SnapshotDescriptionUtils.writeSnapshotInfo(describeSnapshot(second), running, fileSystem);
    dropTable(second);
    tables.put("second", second);

    cleanArchive();
    assertThat(fileSystem.exists(archivedMobFile)).isTrue();

    fileSystem.delete(running, /* recursive= */ true);
    cleanArchive();
    assertThat(fileSystem.exists(archivedMobFile)).isFalse();
  }

  @Test
  void unreadableStoreFileKeepsTheFile() throws Exception {
    TableDescriptor second = renameOriginal();
    archiveMobFiles(second);
    Path region = FSUtils.getRegionDirs(fileSystem, getTableDirectory(second)).get(0);
    fileSystem.delete(new Path(region, "k"), /* recursive= */ true);
    fileSystem.mkdirs(new Path(region, "k"));
    FileUtil.write(fileSystem, new Path(region, "k/abc"), new byte[10_000]);

    cleanArchive();

    assertThat(fileSystem.exists(archivedMobFile)).isTrue();
  }

  @Test
  void fileThatNeverHadALinkIsDeletedWithoutASearch() throws Exception {
    dropTable(original);

    cleanArchive();

    assertThat(fileSystem.exists(archivedMobFile)).isFalse();
    assertThat(searchCount).isZero();
  }

  /** Also asserts that a hold costs one search, and ends with the table. */
  @SuppressWarnings("deprecation")
  private void assertValueOutlivesCleaning(TableDescriptor table) throws Exception {
    searchCount = 0;
    cleanArchive();
    assertThat(fileSystem.exists(archivedMobFile)).isTrue();
    assertThat(searchCount).isLessThanOrEqualTo(1);
    HRegion region =
        new HRegion(
            getTableDirectory(table),
            null,
            fileSystem,
            configuration,
            readRegion(table),
            table,
            null);
    region.setMobFileCache(new MobFileCache(configuration));
    region.initialize();
    assertThat(region.get(new Get(KEY)).value()).isEqualTo(KEY);
    region.close();

    dropTable(table);
    EnvironmentEdgeManager.injectEdge(
        () -> System.currentTimeMillis() + 2 * LoggedRegionFixture.DAY_MILLIS);
    cleanArchive();
    assertThat(fileSystem.listStatus(HFileArchiveUtil.getArchivePath(configuration))).isEmpty();
  }

  private TableDescriptor renameOriginal() throws IOException {
    TableDescriptor second = cloneTable(original, "second");
    dropTable(original);
    return second;
  }

  private TableDescriptor cloneTable(TableDescriptor table, String name) throws IOException {
    Path snapshot = takeSnapshot(table);
    TableDescriptor clone = TableDescriptorBuilder.copy(TableName.valueOf(name), table);
    restoreSnapshot(snapshot, clone);
    fileSystem.delete(snapshot, /* recursive= */ true);
    return clone;
  }

  private static SnapshotDescription describeSnapshot(TableDescriptor table) {
    return SnapshotDescription.newBuilder()
        .setName("of-" + table.getTableName())
        .setTable(table.getTableName().getNameAsString())
        .setVersion(SnapshotDescriptionUtils.SNAPSHOT_LAYOUT_VERSION)
        .build();
  }

  private Path takeSnapshot(TableDescriptor table) throws IOException {
    SnapshotDescription description = describeSnapshot(table);
    Path snapshot = SnapshotDescriptionUtils.getCompletedSnapshotDir(description, root);
    SnapshotDescriptionUtils.writeSnapshotInfo(description, snapshot, fileSystem);
    SnapshotManifest manifest =
        SnapshotManifest.create(
            configuration, fileSystem, snapshot, description, new ForeignExceptionDispatcher());
    manifest.addTableDescriptor(table);
    manifest.addRegion(getTableDirectory(table), readRegion(table));
    manifest.addRegion(getTableDirectory(table), MobUtils.getMobRegionInfo(table.getTableName()));
    manifest.consolidate();
    return snapshot;
  }

  private void restoreSnapshot(Path snapshot, TableDescriptor table) throws IOException {
    SnapshotDescription description =
        SnapshotDescriptionUtils.readSnapshotInfo(fileSystem, snapshot);
    new RestoreSnapshotHelper(
            configuration,
            fileSystem,
            SnapshotManifest.open(configuration, fileSystem, snapshot, description),
            table,
            root,
            new ForeignExceptionDispatcher(),
            TaskMonitor.get().createStatus("restore"))
        .restoreHdfsRegions();
    tables.put(table.getTableName().getNameAsString(), table);
  }

  private void dropTable(TableDescriptor table) throws IOException {
    archiveMobFiles(table);
    for (Path region : FSUtils.getRegionDirs(fileSystem, getTableDirectory(table))) {
      HFileArchiver.archiveRegion(
          configuration, fileSystem, root, getTableDirectory(table), region);
    }
    tables.remove(table.getTableName().getNameAsString());
  }

  private void archiveMobFiles(TableDescriptor table) throws IOException {
    new RSMobFileCleanerChore()
        .archiveMobFiles(configuration, table.getTableName(), KEY, listMobFiles(table));
  }

  /** A file, its back references and their directories can take a pass each. */
  private void cleanArchive() throws Exception {
    for (int pass = 0; pass < 3; pass++) {
      archiveCleaner.choreForTesting();
    }
  }

  private RegionInfo readRegion(TableDescriptor table) throws IOException {
    for (Path directory : FSUtils.getRegionDirs(fileSystem, getTableDirectory(table))) {
      RegionInfo region = HRegionFileSystem.loadRegionInfoFileContent(fileSystem, directory);
      if (!MobUtils.isMobRegionInfo(region)) {
        return region;
      }
    }
    throw new AssertionError("table %s has no region".formatted(table.getTableName()));
  }

  private Path getTableDirectory(TableDescriptor table) {
    return CommonFSUtils.getTableDir(root, table.getTableName());
  }

  private List<Path> listMobFiles(TableDescriptor table) throws IOException {
    Path directory = MobUtils.getMobFamilyPath(configuration, table.getTableName(), "k");
    return MobFileCleaner.listFiles(fileSystem, directory).stream()
        .map(FileStatus::getPath)
        .toList();
  }
}
