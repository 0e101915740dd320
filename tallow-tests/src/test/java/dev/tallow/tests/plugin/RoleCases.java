package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.config.Settings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.standby.HBasePrimarySite;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.hbase.standby.OfflinePromotion;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.NamespaceService;
import dev.tallow.remote.primary.PrimarySite;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.source.capture.WalEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.PleaseHoldException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;

/** The roles that a site record gives a namespace of the source. */
interface RoleCases {
  SourceRig getRig();

  @Test
  default void fencedRoleEndsTheLogWithTheLastAcknowledgedWrite() throws Exception {
    SourceRig rig = getRig();
    TableName table = rig.createTenant("fenced_role", 1);
    List<String> acknowledged = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              try {
                for (int index = 0; ; index++) {
                  rig.putValue(table, "v" + index);
                  acknowledged.add("v" + index);
                }
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    await().atMost(CaptureProbe.TIMEOUT).until(() -> !acknowledged.isEmpty());

    applyRecord(table, "1:FENCED:0:SOURCE:");
    rig.probe.catchUp();

    assertThatThrownBy(writer::join).hasMessageContaining("primary is moving to the remote site");
    assertThat(rig.listValues("fenced_role")).isEqualTo(acknowledged);
    assertThatThrownBy(() -> rig.admin.disableTable(table)).hasMessageContaining("read-only");
    assertThat(rig.probe.listGaps("fenced_role")).isEmpty();
  }

  @Test
  default void standbyIsNotLoggedAndItsNextTermOpensAboveTheFloor() throws Exception {
    SourceRig rig = getRig();
    TableName table = rig.createTenant("standby_role", 1);
    rig.putValue(table, "first");
    applyRecord(table, "1:FENCED:0:SOURCE:");
    applyRecord(table, "1:STANDBY:1:REMOTE:");
    rig.probe.catchUp();
    int operationCount = rig.probe.listOperations("standby_role").size();

    byte[] secret = Bytes.toBytes("secret");
    try (HBaseSite applier = rig.site.withAttribute(Fence.SECRET_ATTRIBUTE, secret);
        HBasePrimarySite site = new HBasePrimarySite(rig.site);
        Admin admin = applier.getConnection().getAdmin();
        Table client = applier.getConnection().getTable(table)) {
      writeFence(admin, table, new Fence(1, 1, Fence.computeSession(secret), false));
      site.reopenAsStandby("standby_role");
      client.put(SourceRig.createPut("row", 1, "applied"));
      admin.disableTable(table);
      admin.enableTable(table);
      assertThatThrownBy(() -> rig.putValue(table, "refused"))
          .hasMessageContaining("its primary is the remote site");
      writeFence(admin, table, new Fence(1, 1, Fence.computeSession(secret), true));
      assertThat(site.readState(new TenantId("standby_role", 1)).recordText())
          .isEqualTo("1:STANDBY:1:REMOTE:");
      assertThatThrownBy(() -> rig.putValue(table, "refused")).hasMessageContaining("read-only");

      applyRecord(table, "1:PRIMARY:2:SOURCE:");
      assertThatThrownBy(() -> client.put(SourceRig.createPut("row", 1, "late")))
          .hasMessageContaining("fenced off");
    }
    rig.putValue(table, "second");
    rig.probe.catchUp();

    assertThat(rig.listValues("standby_role")).containsExactlyInAnyOrder("first", "second");
    assertThat(rig.probe.listEntries("standby_role", WalEntry.Cells.class))
        .extracting(entry -> entry.sequenceId() >> 44)
        .containsExactlyInAnyOrder(0L, 2L);
    assertThat(rig.probe.listOperations("standby_role")).hasSize(operationCount);
    assertThat(rig.probe.listGaps("standby_role")).isEmpty();
  }

  @Test
  default void recordIsReplacedOnlyIfUnchangedAndEndsWithItsNamespace() throws Exception {
    SourceRig rig = getRig();
    NamespaceDescriptor namespace = NamespaceDescriptor.create("replaced_role").build();
    rig.admin.createNamespace(namespace);
    TenantId tenant = new TenantId(namespace.getName(), 1);
    try (HBasePrimarySite site = new HBasePrimarySite(rig.site)) {
      PrimarySite.State initial = site.readState(tenant);
      PrimarySite.State ofOtherMaster =
          new PrimarySite.State(null, initial.masterStartTime() - 1, true, 0, 0, Set.of());

      assertThatThrownBy(() -> site.applyRecord(tenant, ofOtherMaster, "1:FENCED:1:REMOTE:"))
          .hasMessageContaining("the master has restarted");
      site.applyRecord(tenant, initial, "1:PRIMARY:1:SOURCE:");
      assertThatThrownBy(() -> site.applyRecord(tenant, initial, "1:FENCED:1:REMOTE:"))
          .hasMessageContaining("has changed since it was read");
      assertThat(site.readState(tenant).recordText()).isEqualTo("1:PRIMARY:1:SOURCE:");
      assertThat(site.listNamespaces()).contains(tenant.name());

      rig.admin.deleteNamespace(tenant.name());
      assertThat(site.listNamespaces()).doesNotContain(tenant.name());
      rig.admin.createNamespace(namespace);
      assertThat(site.readState(tenant).recordText()).isNull();

      // A rebuilt site is fenced before it has the namespace.
      rig.admin.deleteNamespace(tenant.name());
      site.applyRecord(tenant, site.readState(tenant), "1:FENCED:1:REMOTE:");
      assertThat(site.readState(tenant).isApplied()).isTrue();
      assertThatThrownBy(() -> rig.admin.createNamespace(namespace))
          .hasMessageContaining("is read-only at this site");
      site.applyRecord(tenant, site.readState(tenant), null);
    }
  }

  @Test
  default void offlinePromotionMakesAStandbyWritableAndLogsItsWrites() throws Exception {
    SourceRig rig = getRig();
    TableName table = rig.createTenant("offline_role", 1);
    TenantId tenant = new TenantId("offline_role", 1);
    rig.putValue(table, "first");
    PrimaryRecord switched =
        PrimaryRecord.createInitial(Site.SOURCE).startDrain(0).completeDrain(1, 1);
    applyRecord(table, switched.toSiteRecord(tenant, Site.SOURCE).format(MasterKeys.generate()));

    try (HBaseStandby standby = new HBaseStandby(rig.site);
        OfflinePromotion promotion = new OfflinePromotion(rig.site, new Settings(Map.of()))) {
      retryCall(() -> standby.claim(tenant, 1).close());
      assertThatThrownBy(() -> rig.putValue(table, "refused")).hasMessageContaining("read-only");
      promotion.checkNamespace(tenant.name(), false);
      retryCall(() -> promotion.promoteNamespace(tenant.name()));
    }
    rig.putValue(table, "second");
    rig.probe.catchUp();

    assertThat(rig.listValues("offline_role")).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  default void offlinePromotionShowsAPutBelowAStaleTombstoneAheadOfTheClock() throws Exception {
    SourceRig rig = getRig();
    TableName table = createOfflineStandby("offline_stale");
    TenantId tenant = new TenantId("offline_stale", 1);
    byte[] row = Bytes.toBytes("row");
    byte[] empty = Cell.EMPTY;
    long timestamp = 1_000 * System.currentTimeMillis();
    Cell tombstone =
        new Cell(
            row, SourceRig.FAMILY, empty, timestamp, CellType.DELETE_FAMILY, empty, empty, 0, 0);

    try (HBaseStandby standby = new HBaseStandby(rig.site);
        OfflinePromotion promotion = new OfflinePromotion(rig.site, new Settings(Map.of()))) {
      retryCall(
          () -> {
            try (StandbyReplica replica = standby.claim(tenant, 1)) {
              replica.writeCells("t", List.of(StandbyReplica.markForRemoval(tombstone)));
            }
          });
      retryCall(() -> promotion.promoteNamespace(tenant.name()));
    }

    assertPutIsVisible(table, row);
  }

  @Test
  default void offlinePromotionWaitsForTheOldPrimarysTimestamps() throws Exception {
    SourceRig rig = getRig();
    TableName table = createOfflineStandby("offline_lead");
    TenantId tenant = new TenantId("offline_lead", 1);
    byte[] row = Bytes.toBytes("row");
    long timestamp = System.currentTimeMillis() + 20_000;
    Cell put =
        new Cell(row, SourceRig.FAMILY, row, timestamp, CellType.PUT, Cell.EMPTY, Cell.EMPTY, 0, 0);

    try (HBaseStandby standby = new HBaseStandby(rig.site);
        OfflinePromotion promotion = new OfflinePromotion(rig.site, new Settings(Map.of()))) {
      retryCall(
          () -> {
            try (StandbyReplica replica = standby.claim(tenant, 1)) {
              replica.recordTarget(StandbyCluster.Target.ofCommitted(timestamp - 30_000));
              replica.writeCells("t", List.of(put));
            }
          });
      retryCall(() -> assertThat(promotion.promoteNamespace(tenant.name())).isEmpty());
    }

    assertPutIsVisible(table, row);
  }

  private TableName createOfflineStandby(String namespace) throws Exception {
    TableName table = getRig().createTenant(namespace, 1);
    PrimaryRecord switched =
        PrimaryRecord.createInitial(Site.SOURCE).startDrain(0).completeDrain(1, 1);
    applyRecord(
        table,
        switched
            .toSiteRecord(new TenantId(namespace, 1), Site.SOURCE)
            .format(MasterKeys.generate()));
    return table;
  }

  private void assertPutIsVisible(TableName table, byte[] row) throws Exception {
    try (Table client = getRig().openTable(table)) {
      client.put(new Put(row).addColumn(SourceRig.FAMILY, row, row));
      assertThat(client.get(new Get(row)).value()).isEqualTo(row);
    }
  }

  @Test
  default void siteReportsTheSequenceIdsOfADisabledCloneFromALaterTerm() throws Exception {
    SourceRig rig = getRig();
    TableName origin = rig.createTenant("ids_origin", 1);
    applyRecord(origin, "1:PRIMARY:3:SOURCE:");
    rig.putValue(origin, "first");
    rig.admin.snapshot("ids_origin", origin);
    rig.createTenant("ids_clone", 1);
    TableName clone = TableName.valueOf("ids_clone", "clone");
    rig.admin.cloneSnapshot("ids_origin", clone);
    rig.admin.disableTable(clone);
    // After the restore, the second replica has no location until the table is enabled.
    TableName replicated = TableName.valueOf("ids_clone", "t");
    rig.admin.modifyTable(
        TableDescriptorBuilder.newBuilder(rig.admin.getDescriptor(replicated))
            .setRegionReplication(2)
            .build());
    rig.admin.snapshot("ids_replicated", replicated);
    rig.admin.disableTable(replicated);
    rig.admin.restoreSnapshot("ids_replicated", /* takeFailSafeSnapshot= */ false);

    try (HBasePrimarySite site = new HBasePrimarySite(rig.site)) {
      assertThat(site.readBounds("ids_clone").maxSequenceId() >> 44).isEqualTo(3);
    }
  }

  @Test
  default void siteReportsTheSequenceIdsOfASnapshotThatWasRestoredIntoADisabledTable()
      throws Exception {
    SourceRig rig = getRig();
    TableName table = rig.createTenant("ids_restored", 1);
    applyRecord(table, "1:PRIMARY:3:SOURCE:");
    rig.putValue(table, "first");
    rig.admin.snapshot("ids_restored", table);
    rig.admin.disableTable(table);
    rig.admin.restoreSnapshot("ids_restored", /* takeFailSafeSnapshot= */ false);

    try (HBasePrimarySite site = new HBasePrimarySite(rig.site)) {
      assertThat(site.readBounds("ids_restored").maxSequenceId() >> 44).isEqualTo(3);
    }
  }

  /** A call that times out is repeated, as by the coordinator. */
  private static void retryCall(ThrowingRunnable call) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(CaptureProbe.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(call);
  }

  private void applyRecord(TableName table, String text) throws IOException {
    TenantId tenant = new TenantId(table.getNamespaceAsString(), 1);
    try (HBasePrimarySite site = new HBasePrimarySite(getRig().site)) {
      retryCall(() -> site.applyRecord(tenant, site.readState(tenant), text));
      assertThat(site.readState(tenant).isApplied()).isTrue();
    }
  }

  private static void writeFence(Admin admin, TableName table, Fence fence) {
    NamespaceDescriptor namespace =
        NamespaceDescriptor.create(table.getNamespaceAsString())
            .addConfiguration(Fence.PROPERTY, fence.format())
            .build();
    await()
        .pollDelay(Duration.ZERO)
        .atMost(CaptureProbe.TIMEOUT)
        .ignoreException(PleaseHoldException.class)
        .untilAsserted(() -> NamespaceService.requestModification(admin, namespace));
  }
}
