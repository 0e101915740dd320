package dev.tallow.tests.standby;

import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.adapt.MobFamilies;
import dev.tallow.hbase.adapt.TableAdapter;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.plugin.standby.StoreInventory;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.standby.StagingTables;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.mob.MobConstants;
import org.apache.hadoop.hbase.mob.MobUtils;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of {@link StaleTableIT} in which a standby's files are lost, or could be. */
interface StandbyFileCases {
  Duration FILE_TIMEOUT = Duration.ofMinutes(2);
  byte[] MOB = Bytes.toBytes("m");
  ColumnFamilyDescriptor MOB_FAMILY =
      ColumnFamilyDescriptorBuilder.newBuilder(MOB).setMobEnabled(true).setMobThreshold(0).build();

  ScriptedTenant createTenant(String name) throws Exception;

  Connection getRemoteConnection() throws IOException;

  HBaseSite openSite();

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "truncated", "corrupt"})
  default void tableWithADamagedFileIsLoadedAgain(String damage) throws Exception {
    ScriptedTenant tenant = createTenant("file_" + damage);
    // One probe reads 1 MiB, and the corrupt byte lies beyond that.
    for (int index = 0; index < 30; index++) {
      tenant.logValue("r1", "d:" + index, 1, new byte[100_000]);
    }
    tenant.applyAndCompare();
    Path file = flushStoreFile(tenant);
    scrubCopy(tenant, 4);
    assertThat(tenant.listEventTypes()).isEmpty();

    switch (damage) {
      case "deleted" -> getFileSystem().delete(file, false);
      case "truncated" -> getFileSystem().create(file, true).close();
      default -> corruptReplicas(file, 2_550_000);
    }
    scrubCopy(tenant, 4);

    assertThat(tenant.getSyncPoint()).isZero();
    assertThat(tenant.listEventTypes()).containsExactly("standby_data_loss");
    tenant.logCell(PUT, "r1", "d:later", 1);
    tenant.applyAndCompare();
    scrubCopy(tenant, 1);
    assertThat(tenant.getState().error()).isNull();
  }

  /** No scrub has run, so HDFS knows nothing of the damage. The file needs two probes. */
  @Test
  default void promotionReadsEveryBlockOfASmallCopy() throws Exception {
    ScriptedTenant tenant = createTenant("file_unread");
    for (int index = 0; index < 200; index++) {
      tenant.logValue("v" + index, "d:q", 1, new byte[100_000]);
    }
    tenant.applyAndCompare();
    Path file = flushStoreFile(tenant);
    long length = getFileSystem().getFileStatus(file).getLen();
    try (HBaseStandby cluster = new HBaseStandby(openSite())) {
      assertThat(cluster.readTable("file_unread", "t", 2 * length).byteCount())
          .isBetween(length, length + 10_000);
      assertThat(cluster.readTable("file_unread", "t", length - 1).byteCount()).isZero();
    }
    corruptReplicas(file, 19_050_000);

    StandbyControl.requestPromotion(tenant.catalog);
    // The reader that reports the block to the NameNode gets an error like that of an outage.
    assertThatThrownBy(tenant::runApplier).hasMessageContaining("cannot be read");
    tenant.advanceClock(Duration.ofMinutes(1));
    tenant.runApplier();

    assertThat(tenant.listEventTypes()).containsExactly("standby_data_loss", "standby_promoted");
    assertThat(tenant.scanStandby()).hasSize(201);
  }

  @Test
  default void corruptBlockThatHdfsKnowsIsFoundInADisabledTable() throws Exception {
    ScriptedTenant tenant = createTenant("file_reported");
    Path file = flushStoreFile(tenant);
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, false));
    tenant.sealSegment();
    tenant.runApplier();
    try (HBaseStandby cluster = new HBaseStandby(openSite())) {
      assertThat(cluster.scrubTable("file_reported", "t")).isEmpty();

      var client = ((DistributedFileSystem) getFileSystem()).getClient();
      client.reportBadBlocks(
          new LocatedBlock[] {client.getLocatedBlocks(file.toUri().getPath(), 0).get(0)});

      assertThat(cluster.scrubTable("file_reported", "t").orElseThrow().isDamaged()).isTrue();
    }
  }

  @Test
  default void promotionFirstLoadsATableWhoseFileIsMissing() throws Exception {
    ScriptedTenant tenant = createTenant("file_promoted");
    getFileSystem().delete(flushStoreFile(tenant), false);

    StandbyControl.requestPromotionWithoutLoads(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(Phase.PROMOTED);
    assertThat(tenant.listEventTypes()).containsExactly("standby_data_loss", "standby_promoted");
    assertThat(tenant.scanStandby()).containsExactly("r1/d:old/1=v1");
  }

  /** No region is open to notice the damage, and HBase does not open one with a corrupt file. */
  @ParameterizedTest
  @CsvSource({"deleted,false", "deleted,true", "empty,true", "corrupt,true", "directory,false"})
  default void promotionFirstLoadsATableThatWasDamagedWhileDisabled(
      String damage, boolean isEnabledAgain) throws Exception {
    ScriptedTenant tenant = createTenant("closed_" + damage + isEnabledAgain);
    Path file = flushStoreFile(tenant);
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, false));
    tenant.sealSegment();
    tenant.runApplier();
    scrubCopy(tenant, 1);
    assertThat(tenant.listEventTypes()).isEmpty();

    switch (damage) {
      case "deleted" -> getFileSystem().delete(file, false);
      case "empty" -> getFileSystem().create(file, true).close();
      case "directory" -> getFileSystem().delete(file.getParent().getParent().getParent(), true);
      default -> FileUtil.write(getFileSystem(), file, new byte[10_000]);
    }
    if (isEnabledAgain) {
      tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, true));
      tenant.sealSegment();
      tenant.runApplier();
    }
    StandbyControl.requestPromotionWithoutLoads(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.listEventTypes()).containsExactly("standby_data_loss", "standby_promoted");
    try (Admin admin = getRemoteConnection().getAdmin()) {
      assertThat(admin.isTableEnabled(tenant.getTableName())).isEqualTo(isEnabledAgain);
      if (!isEnabledAgain) {
        admin.enableTable(tenant.getTableName());
      }
    }
    assertThat(tenant.scanStandby()).containsExactly("r1/d:old/1=v1");
  }

  @Test
  default void onlyAnUnexplainedRemovalOfAFileIsALoss() throws Exception {
    TableName name = TableName.valueOf("inventory");
    ColumnFamilyDescriptor family = ColumnFamilyDescriptorBuilder.of("d");
    try (Admin admin = getRemoteConnection().getAdmin();
        Table table = getRemoteConnection().getTable(name);
        HBaseStandby cluster = new HBaseStandby(openSite())) {
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamilies(List.of(family, ColumnFamilyDescriptorBuilder.of("e")))
              .build());
      for (String row : List.of("a", "z")) {
        table.put(new Put(Bytes.toBytes(row)).addColumn(family.getName(), MOB, MOB));
        admin.flush(name);
      }
      admin.majorCompact(name);
      await().atMost(FILE_TIMEOUT).until(() -> admin.getLastMajorCompactionTimestamp(name) > 0);
      admin.disableTable(name);
      assertThat(cluster.scrubTable("default", "inventory")).isEmpty();
      admin.deleteColumnFamily(name, family.getName());
      admin.addColumnFamily(name, family);
      admin.enableTable(name);
      assertThat(cluster.scrubTable("default", "inventory")).isEmpty();

      admin.snapshot("inventory", name);
      for (boolean isRestore : List.of(true, false)) {
        table.put(new Put(MOB).addColumn(family.getName(), MOB, MOB));
        admin.flush(name);
        if (isRestore) {
          admin.disableTable(name);
          admin.restoreSnapshot("inventory", false);
          admin.enableTable(name);
        } else {
          admin.truncateRegion(admin.getRegions(name).get(0).getRegionName());
        }
        assertThat(cluster.scrubTable("default", "inventory")).isEmpty();
      }
      admin.deleteSnapshot("inventory");

      table.put(new Put(MOB).addColumn(family.getName(), MOB, MOB));
      admin.flush(name);
      getFileSystem().delete(findStoreFile(name), false);
      admin.splitRegionAsync(admin.getRegions(name).get(0).getRegionName(), MOB).get();
      assertThat(cluster.scrubTable("default", "inventory").orElseThrow().isDamaged()).isTrue();
    }
  }

  /** In the split, the rows a and z leave one daughter without any part of their files. */
  @ParameterizedTest
  @CsvSource({"split,false", "split,true", "merge,false", "merge,true"})
  default void fileThatIsDeletedBeforeAFirstOpeningIsALoss(String operation, boolean isDeleted)
      throws Exception {
    TableName name = TableName.valueOf("inherited_" + operation + isDeleted);
    TableDescriptorBuilder descriptor =
        TableDescriptorBuilder.newBuilder(name)
            .setColumnFamily(ColumnFamilyDescriptorBuilder.of("d"))
            .setCompactionEnabled(false);
    if (isDeleted) {
      descriptor.setCoprocessor(ReferenceDeleter.class.getName());
    }
    try (Admin admin = getRemoteConnection().getAdmin();
        Table table = getRemoteConnection().getTable(name);
        HBaseStandby cluster = new HBaseStandby(openSite())) {
      admin.createTable(descriptor.build(), new byte[][] {{'z', 'z'}});
      for (String rows : List.of("a", "by", "z")) {
        for (byte row : Bytes.toBytes(rows)) {
          table.put(new Put(new byte[] {row}).addColumn(Bytes.toBytes("d"), MOB, MOB));
        }
        admin.flush(name);
      }
      byte[][] regions =
          admin.getRegions(name).stream().map(RegionInfo::getRegionName).toArray(byte[][]::new);

      if (operation.equals("split")) {
        admin.splitRegionAsync(regions[0], MOB).get();
      } else {
        admin.mergeRegionsAsync(regions, /* forcible= */ false).get();
      }

      assertThat(StoreInventory.findRecordedLoss(getConfiguration(), name).isPresent())
          .isEqualTo(isDeleted);
      if (isDeleted) {
        assertThat(cluster.scrubTable("default", name.getNameAsString()).orElseThrow().isDamaged())
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  default void fileThatIsDeletedBeforeACloneIsALoss(boolean isDeleted) throws Exception {
    ScriptedTenant tenant = createTenant("inherited_clone" + isDeleted);
    TableSchema schema = SchemaConverter.fromHBase(tenant.describeTable().build());
    String staging = StagingTables.formatName(schema.name());
    try (HBaseStandby cluster = new HBaseStandby(openSite());
        StandbyReplica replica = cluster.claim(tenant.id, tenant.getState().epoch() + 1)) {
      replica.createStagingTable(schema.withName(staging), List.of());
      replica.writeCells(staging, List.of(tenant.addCell(PUT, "r1", "d:q", 1)));
      replica.setTableEnabled(staging, false);
      if (isDeleted) {
        getFileSystem().delete(findStoreFile(TableName.valueOf(tenant.id.name(), staging)), false);
      }

      replica.replaceTable(schema, staging);
      replica.dropTable(staging);

      assertThat(
              StoreInventory.findRecordedLoss(getConfiguration(), tenant.getTableName())
                  .isPresent())
          .isEqualTo(isDeleted);
    }
  }

  @Test
  default void unavailableFileIsAnErrorUntilItsTimeoutAndDelaysAPromotion() throws Exception {
    ScriptedTenant tenant = createTenant("file_unavailable");
    for (File replica : listReplicas(flushStoreFile(tenant))) {
      assertThat(replica.delete()).isTrue();
    }

    scrubCopy(tenant, 1);
    assertThat(tenant.getState().error()).startsWith("standby table t cannot be read");
    StandbyControl.requestPromotion(tenant.catalog);
    assertThatThrownBy(tenant::runApplier).hasMessageContaining("cannot be read");
    assertThat(tenant.listEventTypes()).isEmpty();

    tenant.advanceClock(Duration.ofMinutes(10));
    tenant.runApplier();
    assertThat(tenant.listEventTypes()).containsExactly("standby_data_loss", "standby_promoted");
    assertThat(tenant.scanStandby()).containsExactly("r1/d:old/1=v1");
  }

  @Test
  default void standbyAndPromotedCopyHaveNoMobFile() throws Exception {
    ScriptedTenant tenant = createTenant("mob_inline");
    tenant.logCreateTable(tenant.describeTable().setColumnFamily(MOB_FAMILY));
    tenant.logCell(PUT, "r1", "m:q", 1);
    tenant.applyAndCompare();
    try (Admin admin = getRemoteConnection().getAdmin()) {
      admin.flush(tenant.getTableName());
      assertThat(listMobFiles(tenant.getTableName())).isEmpty();

      StandbyControl.requestPromotion(tenant.catalog);
      tenant.runApplier();
      try (Table table = getRemoteConnection().getTable(tenant.getTableName())) {
        table.put(new Put(MOB).addColumn(MOB, MOB, MOB));
      }
      admin.flush(tenant.getTableName());
      assertThat(listMobFiles(tenant.getTableName())).isEmpty();
    }
  }

  /** A standby of release 0.4.0 has MOB files. */
  @Test
  default void missingMobFileIsFoundAndExistingOnesAreInlined() throws Exception {
    try (Admin admin = getRemoteConnection().getAdmin();
        HBaseStandby cluster = new HBaseStandby(openSite())) {
      TableName lost = createMobTable(admin, "mob_lost");
      assertThat(cluster.scrubTable("default", "mob_lost")).isEmpty();
      getFileSystem().delete(listMobFiles(lost).get(0), false);
      assertThat(cluster.scrubTable("default", "mob_lost").orElseThrow().isDamaged()).isTrue();

      TableName upgraded = createMobTable(admin, "mob_upgraded");
      TableDescriptor previous = admin.getDescriptor(upgraded);
      TableDescriptor adapted =
          new TableAdapter(getRemoteConnection())
              .adaptExistingTable(previous, previous, TableAdapter.Purpose.LOADING);
      admin.modifyTable(adapted);
      MobFamilies.maybeInlineValues(admin, previous, adapted);
      Get stored = new Get(MOB).setAttribute(MobConstants.MOB_SCAN_RAW, Bytes.toBytes(true));
      try (Table table = getRemoteConnection().getTable(upgraded)) {
        await().atMost(FILE_TIMEOUT).until(() -> Bytes.equals(table.get(stored).value(), MOB));
      }
    }
  }

  /** The test's puts and region flushes cause no other sync, so each one is of a store file. */
  @Test
  default void flushesAndCompactionsAreSyncedToDisk() throws Exception {
    int fileCount = 10;
    TableName name = TableName.valueOf("synced_files");
    TableDescriptorBuilder descriptor = TableDescriptorBuilder.newBuilder(name);
    Put put = new Put(MOB);
    for (int index = 0; index < fileCount; index++) {
      descriptor.setColumnFamily(ColumnFamilyDescriptorBuilder.of("f" + index));
      put.addColumn(Bytes.toBytes("f" + index), MOB, MOB);
    }
    try (Admin admin = getRemoteConnection().getAdmin();
        Table table = getRemoteConnection().getTable(name)) {
      admin.createTable(descriptor.build());
      byte[] region = admin.getRegions(name).get(0).getRegionName();
      table.put(put);
      // A DataNode caches its metrics for 10 s.
      AtomicLong syncCount = new AtomicLong();
      await()
          .during(Duration.ofSeconds(12))
          .atMost(FILE_TIMEOUT)
          .until(() -> syncCount.getAndSet(countDiskSyncs()) == syncCount.get());

      admin.flushRegion(region);
      long flushSyncCount =
          await()
              .atMost(FILE_TIMEOUT)
              .until(this::countDiskSyncs, count -> count >= syncCount.get() + fileCount);
      admin.majorCompactRegion(region);
      await().atMost(FILE_TIMEOUT).until(() -> countDiskSyncs() >= flushSyncCount + fileCount);
    }
  }

  private long countDiskSyncs() throws IOException {
    return DataNodeMetrics.countDiskSyncs(getConfiguration());
  }

  /** Runs {@code scrubCount} scrubs, and then one pass of the applier. */
  private static void scrubCopy(ScriptedTenant tenant, int scrubCount) throws Exception {
    for (int index = 0; index < scrubCount; index++) {
      tenant.applier.scrubCopy();
    }
    tenant.runApplierOnce();
  }

  private Configuration getConfiguration() throws IOException {
    return getRemoteConnection().getConfiguration();
  }

  private FileSystem getFileSystem() throws IOException {
    return CommonFSUtils.getRootDirFileSystem(getConfiguration());
  }

  private TableName createMobTable(Admin admin, String qualifier) throws IOException {
    TableName name = TableName.valueOf(qualifier);
    admin.createTable(TableDescriptorBuilder.newBuilder(name).setColumnFamily(MOB_FAMILY).build());
    try (Table table = getRemoteConnection().getTable(name)) {
      table.put(new Put(MOB).addColumn(MOB, MOB, MOB));
    }
    admin.flush(name);
    return name;
  }

  private List<Path> listMobFiles(TableName table) throws IOException {
    Path directory = MobUtils.getMobFamilyPath(getConfiguration(), table, Bytes.toString(MOB));
    return List.of(FileUtil.stat2Paths(getFileSystem().globStatus(new Path(directory, "*"))));
  }

  /** Returns the largest store file of family d. */
  private Path flushStoreFile(ScriptedTenant tenant) throws IOException {
    try (Admin admin = getRemoteConnection().getAdmin()) {
      admin.flush(tenant.getTableName());
    }
    return findStoreFile(tenant.getTableName());
  }

  private Path findStoreFile(TableName table) throws IOException {
    Path directory = CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(getConfiguration()), table);
    return Stream.of(getFileSystem().globStatus(new Path(directory, "[0-9a-f]*/d/*")))
        .max(Comparator.comparingLong(FileStatus::getLen))
        .orElseThrow()
        .getPath();
  }

  private void corruptReplicas(Path file, long offset) throws IOException {
    for (File replica : listReplicas(file)) {
      try (RandomAccessFile content = new RandomAccessFile(replica, "rw")) {
        content.seek(offset);
        content.writeLong(-1);
      }
    }
  }

  /** Lists the local files in which the remote DataNodes store the only block of {@code file}. */
  private List<File> listReplicas(Path file) throws IOException {
    var block =
        ((DistributedFileSystem) getFileSystem())
            .getClient()
            .getLocatedBlocks(file.toUri().getPath(), 0)
            .get(0)
            .getBlock();
    File dataDirectory = StaleTableIT.FIXTURE.getCluster().getDirectory().resolve("data").toFile();
    List<File> replicas =
        Streams.stream(Files.fileTraverser().breadthFirst(dataDirectory))
            .filter(local -> local.getName().equals(block.getBlockName()))
            .filter(local -> local.getPath().contains(block.getBlockPoolId()))
            .toList();
    assertThat(replicas).isNotEmpty();
    return replicas;
  }
}
