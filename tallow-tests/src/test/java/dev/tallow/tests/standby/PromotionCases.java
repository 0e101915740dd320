package dev.tallow.tests.standby;

import static dev.tallow.common.model.CellType.DELETE_COLUMN;
import static dev.tallow.common.model.CellType.DELETE_FAMILY;
import static dev.tallow.common.model.CellType.DELETE_FAMILY_VERSION;
import static dev.tallow.common.model.CellType.DELETE_VERSION;
import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tallow.common.config.Settings;
import dev.tallow.common.full.SnapshotReader;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.resolve.Purge;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.snapshot.HBaseSnapshotSource;
import dev.tallow.hbase.snapshot.UncoveredCells;
import dev.tallow.hbase.standby.FrozenCopies;
import dev.tallow.hbase.standby.HBasePromotedCopies;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.CopyActivation;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.tests.plugin.LocalFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.StoreEngine;
import org.apache.hadoop.hbase.regionserver.StripeStoreEngine;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;
import org.apache.hadoop.hbase.tool.BulkLoadHFiles;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tombstones and the table states that a promoted copy has. */
interface PromotionCases {
  /** Returns a tenant whose standby has the put {@code r1/d:old/1}. */
  ScriptedTenant createTenant(String name) throws Exception;

  Connection getRemoteConnection() throws IOException;

  HBaseSite openSite();

  @Test
  default void promotedCopyHasExactlyTheTombstonesOfTheSource() throws Exception {
    ScriptedTenant tenant = createTenant("exact_tombstones");
    tenant.logCell(DELETE_FAMILY, "r1", "d:", 10);
    tenant.logCell(DELETE_FAMILY_VERSION, "r2", "d:", 5);
    tenant.logCell(DELETE_VERSION, "r3", "d:q", 5);
    tenant.logCell(DELETE_FAMILY, "r4", "d:", 10);
    tenant.logPurge();
    // The purged tombstone covers the first of these.
    tenant.logCell(DELETE_COLUMN, "r4", "d:q", 6);
    tenant.logCell(DELETE_FAMILY, "r5", "d:", 10);
    tenant.applyAndCompare();
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, false));
    tenant.sealSegment();

    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    try (Admin admin = getRemoteConnection().getAdmin()) {
      assertThat(admin.isTableDisabled(tenant.getTableName())).isTrue();
      admin.enableTable(tenant.getTableName());
    }
    writePuts(tenant, 5, "r1", "r2", "r3", "r4", "r5");
    writePuts(tenant, 7, "r4");
    assertThat(tenant.scanStandby())
        .containsExactly("r1/d:q/5=v", "r2/d:q/5=v", "r3/d:q/5=v", "r4/d:q/7=v");
  }

  @ParameterizedTest
  @ValueSource(strings = {"increment", "append"})
  default void staleTombstoneAheadOfTheClockMasksNoComputedCell(String kind) throws Exception {
    long timestamp = 1_000 * System.currentTimeMillis();
    ScriptedTenant tenant = createTenant("computed_" + kind);
    tenant.logValue("r2", "d:q", timestamp, Bytes.toBytes(100L));
    tenant.logCell(DELETE_VERSION, "r2", "d:q", timestamp + 1);
    tenant.logPurge();
    promoteCopy(tenant);

    byte[] row = Bytes.toBytes("r2");
    byte[] family = Bytes.toBytes("d");
    byte[] qualifier = Bytes.toBytes("q");
    try (Table table = getRemoteConnection().getTable(tenant.getTableName())) {
      Result written =
          kind.equals("append")
              ? table.append(new Append(row).addColumn(family, qualifier, row))
              : table.increment(new Increment(row).addColumn(family, qualifier, 1));

      assertThat(written.rawCells()[0].getTimestamp()).isEqualTo(timestamp + 1);
      assertThat(table.get(new Get(row)).value()).isEqualTo(written.value());
    }
  }

  @Test
  default void promotionWaitsForNoCompaction() throws Exception {
    ScriptedTenant tenant = createTenant("skipped_purge");
    try (Admin admin = getRemoteConnection().getAdmin()) {
      admin.compactionSwitch(false, List.of());
      try {
        promoteWithStaleTombstones(tenant);
      } finally {
        admin.compactionSwitch(true, List.of());
      }
    }

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.scanStandby()).isEmpty();
  }

  @Test
  default void clientsTombstoneStaysLiveAfterItsRegionReopens() throws Exception {
    ScriptedTenant tenant = createTenant("client_tombstone");
    promoteWithStaleTombstones(tenant);
    try (Table table = getRemoteConnection().getTable(tenant.getTableName());
        Admin admin = getRemoteConnection().getAdmin()) {
      table.delete(new Delete(Bytes.toBytes("r2"), 5));
      admin.disableTable(tenant.getTableName());
      admin.enableTable(tenant.getTableName());
    }

    writePuts(tenant, 5, "r1", "r2");

    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept", "fifo", "stripe"})
  default void storeThatPurgesNoTombstoneShowsAPutBelowAStaleOne(String kind) throws Exception {
    ScriptedTenant tenant = createTenant("unpurged_" + kind);
    applyPurge(tenant);
    tenant.logCell(DELETE_FAMILY, "r2", "d:", 10);
    promoteCopy(tenant);
    var family = ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("d"));
    switch (kind) {
      case "kept" -> family.setKeepDeletedCells(KeepDeletedCells.TRUE);
      case "fifo" ->
          family
              .setTimeToLive(Integer.MAX_VALUE - 1)
              .setConfiguration(HStore.BLOCKING_STOREFILES_KEY, "1000")
              .setConfiguration(
                  DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY,
                  FIFOCompactionPolicy.class.getName());
      default ->
          family.setConfiguration(
              StoreEngine.STORE_ENGINE_CLASS_KEY, StripeStoreEngine.class.getName());
    }
    try (Admin admin = getRemoteConnection().getAdmin()) {
      admin.modifyColumnFamily(tenant.getTableName(), family.build());
    }

    writePuts(tenant, 5, "r1", "r2");

    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @Test
  default void unmarkedTombstoneOfAnEarlierReleaseMasksNoPut() throws Exception {
    ScriptedTenant tenant = createTenant("unmarked");
    try (HBaseStandby standby = new HBaseStandby(openSite());
        StandbyReplica replica = standby.claim(tenant.id, 100);
        HBaseSite applier =
            openSite().withAttribute(Fence.SECRET_ATTRIBUTE, Bytes.toBytes(replica.getSecret()));
        Table table = applier.getConnection().getTable(tenant.getTableName())) {
      table.delete(new Delete(Bytes.toBytes("r1")).addFamily(Bytes.toBytes("d"), 10));
      replica.promote(null, 10);
    }

    assertThat(readCut(tenant)).isEmpty();
    writePuts(tenant, 5, "r1");
    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  default void promotionEnablesARestoredTableOnlyIfItsOwnerHas(boolean enabled) throws Exception {
    ScriptedTenant tenant = createTenant("restored_" + enabled);
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, false));
    tenant.logOperation(new Operation.InvalidateTable(ScriptedTenant.TABLE, "restored"));
    if (enabled) {
      tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, true));
    }
    tenant.sealSegment();

    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    try (Admin admin = getRemoteConnection().getAdmin()) {
      assertThat(admin.isTableEnabled(tenant.getTableName())).isEqualTo(enabled);
    }
  }

  @Test
  default void promotionThatKeepsTheCopyShowsAPutBelowAPurgedTombstone() throws Exception {
    ScriptedTenant tenant = createTenant("kept_tombstone");
    promoteWithStaleTombstones(tenant);

    writePuts(tenant, 5, "r1");
    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @Test
  default void keptCopyRefusesOnlyTheWritesThatAStaleTombstoneWouldMask() throws Exception {
    ScriptedTenant tenant = createTenant("kept_refusals");
    tenant.logCell(DELETE_COLUMN, "r2", "d:q", 5);
    tenant.logCell(DELETE_VERSION, "r3", "d:q", 5);
    tenant.logCell(DELETE_FAMILY_VERSION, "r4", "d:", 5);
    tenant.logCell(DELETE_COLUMN, "r5", "d:other", 5);
    promoteWithStaleTombstones(tenant);
    try (Admin admin = getRemoteConnection().getAdmin()) {
      admin.modifyNamespace(NamespaceDescriptor.create("kept_refusals").build());
      admin.modifyTable(
          TableDescriptorBuilder.newBuilder(admin.getDescriptor(tenant.getTableName()))
              .setCompactionEnabled(false)
              .build());
    }

    Configuration configuration = new Configuration(getRemoteConnection().getConfiguration());
    configuration.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 0);
    try (Connection connection = ConnectionFactory.createConnection(configuration);
        Table table = connection.getTable(tenant.getTableName())) {
      for (String row : List.of("r1", "r2", "r3", "r4")) {
        assertThatIOException()
            .isThrownBy(() -> table.put(createPut(row, 5)))
            .withStackTraceContaining("would mask this write");
      }
      table.delete(new Delete(Bytes.toBytes("r6"), 5));
    }
    writePuts(tenant, 6, "r2", "r3", "r4");
    writePuts(tenant, 5, "r5", "r6");

    assertThat(tenant.scanStandby())
        .containsExactly("r2/d:q/6=v", "r3/d:q/6=v", "r4/d:q/6=v", "r5/d:q/5=v");
  }

  @Test
  default void cutOfAKeptCopyHasNoPurgedTombstone() throws Exception {
    ScriptedTenant tenant = createTenant("kept_cut");
    promoteWithStaleTombstones(tenant);

    assertThat(readCut(tenant)).isEmpty();
  }

  @Test
  default void cutOfAFrozenKeptCopyHasTheTombstonesThatMaskItsWrites() throws Exception {
    ScriptedTenant tenant = createTenant("kept_frozen");
    applyPurge(tenant);
    tenant.logCell(DELETE_FAMILY, "r2", "d:", 11);
    tenant.applyAndCompare();
    StandbyControl.requestPromotionWithoutLoads(tenant.catalog);
    tenant.runApplier();
    try (Table table = getRemoteConnection().getTable(tenant.getTableName())) {
      table.delete(new Delete(Bytes.toBytes("r3")).addFamily(Bytes.toBytes("d"), 5));
    }
    HBaseSite site = openSite();
    try (HBaseStandby standby = new HBaseStandby(site)) {
      FrozenCopies.freezeCopy(
          new HBasePromotedCopies(site, standby),
          new TenantId("kept_frozen", 1),
          1_000,
          new TenantId("kept_frozen", 2));
    }

    assertThat(readCut(tenant)).containsExactly("r2/DELETE_FAMILY", "r3/DELETE_FAMILY");
  }

  /** Returns the row and the type of each cell in a full of the tenant's only table. */
  private List<String> readCut(ScriptedTenant tenant) throws Exception {
    var source = new HBaseSnapshotSource(openSite(), () -> new Settings(Map.of())).atRemoteSite();
    TableName table = tenant.getTableName();
    String name = source.newSnapshotName();
    var snapshot =
        source
            .takeSnapshot(table.getNamespaceAsString(), table.getQualifierAsString(), name)
            .orElseThrow();
    List<String> keys = new ArrayList<>();
    try (CellCursor cells =
        new SnapshotReader(source, snapshot, KeyRange.ALL, System.currentTimeMillis())) {
      for (var cell = cells.next(); cell != null; cell = cells.next()) {
        keys.add(Bytes.toString(cell.row()) + "/" + cell.type());
      }
    } finally {
      source.deleteSnapshot(name);
    }
    return keys;
  }

  @Test
  default void keptCopyShowsABulkLoadBelowAPurgedTombstone() throws Exception {
    ScriptedTenant tenant = createTenant("kept_load");
    promoteWithStaleTombstones(tenant);
    Configuration configuration = getRemoteConnection().getConfiguration();
    Path directory = new Path("/load/kept_load");
    Cell cell = createPut("r1", 5).get(Bytes.toBytes("d"), Bytes.toBytes("q")).get(0);
    LocalFiles.writeFile(configuration, new Path(directory, "d/0"), List.of(cell));

    BulkLoadHFiles.create(configuration).bulkLoad(tenant.getTableName(), directory);

    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @Test
  default void promotionWithoutAnImageRemovesTheTombstonesThatMayBePurged() throws Exception {
    ScriptedTenant tenant = createTenant("imageless_purge");
    applyPurge(tenant);
    tenant.logCell(DELETE_FAMILY, "r3", "d:", 11);
    tenant.applyAndCompare();
    for (Backup backup : tenant.catalog.refresh().backups()) {
      tenant.storage.objects().delete(tenant.catalog.getFullDirectory(backup.id()) + "/manifest");
    }

    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    writePuts(tenant, 5, "r1", "r3");
    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @Test
  default void fencedCopyShowsAPutBelowAPurgedTombstone() throws Exception {
    ScriptedTenant tenant = createTenant("fenced_tombstone");
    applyPurge(tenant);
    PrimaryRecord record =
        tenant.catalog.commit(StandbyControl::revokeCopy).controls().getPrimary();

    try (HBaseStandby standby = new HBaseStandby(openSite())) {
      CopyActivation.prepareCopy(tenant.createContext("owner", standby), standby, record);
    }
    writePuts(tenant, 5, "r1");

    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @Test
  default void lateRecordOfAnEarlierPurgeRevivesNoTombstone() throws Exception {
    ScriptedTenant tenant = createTenant("late_purge");
    tenant.logPurge();
    tenant.applyAndCompare();
    applyPurge(tenant);
    var earlier =
        new Operation.PurgeTombstones(ScriptedTenant.TABLE, KeyRange.ALL, Bytes.toBytes("d"), 1);

    try (HBaseStandby standby = new HBaseStandby(openSite());
        StandbyReplica replica = standby.claim(tenant.id, 100)) {
      replica.recordPurges(ScriptedTenant.TABLE, List.of(new Purge(1, earlier)));
      replica.promote(null, 10);
    }
    writePuts(tenant, 5, "r1");

    assertThat(tenant.scanStandby()).containsExactly("r1/d:q/5=v");
  }

  @Test
  default void clientsTombstoneStaysLiveAfterAPurgeWithTheIdsOfALaterTerm() throws Exception {
    ScriptedTenant tenant = createTenant("later_ids");
    tenant.logCell(DELETE_FAMILY, "r1", "d:", 10);
    tenant.logPurge(5L << 44);
    promoteCopy(tenant);

    try (Table table = getRemoteConnection().getTable(tenant.getTableName())) {
      table.delete(new Delete(Bytes.toBytes("r2")).addFamily(Bytes.toBytes("d"), 5));
    }

    assertThat(readCut(tenant)).containsExactly("r2/DELETE_FAMILY");
  }

  @Test
  default void raisedLimitLogsNoPutBelowAStaleTombstone() throws Exception {
    ScriptedTenant tenant = createTenant("raised_stale");
    tenant.logCell(PUT, "r1", "d:live", 20);
    tenant.applyAndCompare();
    TableName table = tenant.getTableName();
    try (Admin admin = getRemoteConnection().getAdmin()) {
      admin.flush(table);
      applyPurge(tenant);
      tenant.logCell(DELETE_COLUMN, "r1", "d:live", 20);
      promoteCopy(tenant);
      admin.flush(table);
      String region = Collections.min(admin.getRegions(table)).getEncodedName();
      HBaseSite site = openSite();
      Path root = CommonFSUtils.getRootDir(site.getConfiguration());
      Path store = new Path(CommonFSUtils.getTableDir(root, table), region + "/d");
      List<String> fileNames =
          Stream.of(store.getFileSystem(site.getConfiguration()).listStatus(store))
              .map(file -> file.getPath().getName())
              .toList();
      var family = ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes("d"));
      var change =
          new Operation.UncoverCells(
              ScriptedTenant.TABLE,
              KeyRange.ALL,
              SchemaConverter.fromHBase(family.build()),
              SchemaConverter.fromHBase(family.setKeepDeletedCells(KeepDeletedCells.TRUE).build()));

      try (CellCursor cells =
          UncoveredCells.openCursor(site, true, table, region, fileNames, change, 0)) {
        assertThat(cells.next().qualifier()).asString().isEqualTo("live");
        assertThat(cells.next()).isNull();
      }
    }
  }

  /** Leaves the standby a tombstone of row r1 that the source has purged. */
  private static void applyPurge(ScriptedTenant tenant) throws Exception {
    tenant.logCell(DELETE_FAMILY, "r1", "d:", 10);
    tenant.logPurge();
    tenant.applyAndCompare();
  }

  private static void promoteWithStaleTombstones(ScriptedTenant tenant) throws Exception {
    applyPurge(tenant);
    promoteCopy(tenant);
  }

  private static void promoteCopy(ScriptedTenant tenant) throws Exception {
    tenant.applyAndCompare();
    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();
  }

  private void writePuts(ScriptedTenant tenant, long timestamp, String... rows) throws IOException {
    try (Table table = getRemoteConnection().getTable(tenant.getTableName())) {
      for (String row : rows) {
        table.put(createPut(row, timestamp));
      }
    }
  }

  private static Put createPut(String row, long timestamp) {
    return new Put(Bytes.toBytes(row))
        .addColumn(Bytes.toBytes("d"), Bytes.toBytes("q"), timestamp, Bytes.toBytes("v"));
  }
}
