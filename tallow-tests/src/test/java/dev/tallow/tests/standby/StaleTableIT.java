package dev.tallow.tests.standby;

import static dev.tallow.common.model.CellType.DELETE_COLUMN;
import static dev.tallow.common.model.CellType.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TenantId;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.standby.FrozenCopies;
import dev.tallow.hbase.standby.HBasePromotedCopies;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.failover.PromotedCopies.CopyFence;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.StoreEngine;
import org.apache.hadoop.hbase.regionserver.StripeStoreEngine;
import org.apache.hadoop.hbase.shaded.protobuf.ProtobufUtil;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs, re-baselines and invalidated tables at a real standby, fed with scripted logs. */
class StaleTableIT
    implements PromotionCases, StandbyFileCases, CellBlockCases, ClockLeadCases, BlockedDdlCases {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(CellBlockCases.createSpec().withAgents(0).withServers(0));

  @TempDir Path directory;
  private final Closer resources = Closer.create();
  private FailingCluster cluster;
  private long validTime;

  @AfterEach
  void disconnect() throws IOException {
    resources.close();
  }

  @Override
  public HBaseSite openSite() {
    Settings settings =
        new Settings(
            Map.of("remote.hbase-config", FIXTURE.getCluster().getDirectory() + "/conf/remote"));
    return resources.register(HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG));
  }

  private FailingCluster openCluster() {
    return new FailingCluster(resources.register(new HBaseStandby(openSite())));
  }

  private ScriptedTenant openTenant(String name) throws Exception {
    cluster = openCluster();
    return resources.register(
        new ScriptedTenant(
            new TenantId(name, 1), directory, cluster, FIXTURE.getConnection(Site.REMOTE)));
  }

  @Override
  public Connection getRemoteConnection() throws IOException {
    return FIXTURE.getConnection(Site.REMOTE);
  }

  @Override
  public ScriptedTenant createTenant(String name) throws Exception {
    ScriptedTenant tenant = openTenant(name);
    tenant.settings.put("standby.load-batch-size", "1B");
    tenant.logCreateTable(tenant.describeTable());
    tenant.logCell(PUT, "r1", "d:old", 1);
    tenant.applyAndCompare();
    validTime = tenant.sealSegment();
    return tenant;
  }

  private ScriptedTenant createInvalidatedTenant(String name) throws Exception {
    ScriptedTenant tenant = createTenant(name);
    tenant.logOperation(new Operation.InvalidateTable(ScriptedTenant.TABLE, "restored"));
    tenant.logCell(PUT, "r1", "d:skipped", 1);
    tenant.sealSegment();
    tenant.runApplier();
    assertThat(tenant.getSyncPoint()).isEqualTo(validTime);
    return tenant;
  }

  @Test
  void logIsAppliedBetweenBatchesAndOnlyToLoadedRows() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("batches");
    tenant.completeTableFull("r1", "r2", "r3", "r4");
    tenant.runApplierUntil(state -> state.replica().partialTable() != null);
    assertThat(tenant.getSyncPoint()).isEqualTo(validTime);

    tenant.logCell(PUT, "r1", "d:between", 1);
    tenant.logCell(PUT, "r4", "d:between", 1);
    tenant.logCell(DELETE_COLUMN, "r1", "d:full", 1);
    tenant.logCell(DELETE_COLUMN, "r3", "d:full", 1);
    long end = tenant.sealSegment();
    tenant.runApplierUntil(state -> state.watermark() == end);
    assertThat(
            tenant.getState().replica().partialTable().loadedRows().contains(Bytes.toBytes("r4")))
        .isFalse();
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");

    cluster.failCall("loadCells");
    assertThatThrownBy(tenant::runApplier).hasMessageContaining(FailingCluster.MESSAGE);

    tenant.applyAndCompare();
    assertThat(tenant.scanStandby()).hasSize(4);
    assertThat(cluster.countCalls("createStagingTable")).isOne();
    assertThat(tenant.listEventTypes()).isEmpty();
  }

  @Test
  void truncationBetweenBatchesRestartsTheLoad() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("restarted");
    tenant.completeTableFull("r1", "r2", "r3", "r4");
    tenant.runApplierUntil(state -> state.replica().partialTable() != null);

    tenant.logOperation(new Operation.TruncateTable(ScriptedTenant.TABLE));
    tenant.logCell(PUT, "r1", "d:new", 1);
    tenant.applyAndCompare();
    assertThat(tenant.scanStandby()).hasSize(1);
  }

  @Test
  void promotionWithoutATableFullKeepsTheOldTableAndReportsItsTime() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("promoted");
    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.getState().watermark()).isEqualTo(validTime);
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");
  }

  /** Logs what HBase's procedures do to the origin after they have cloned it. */
  private ScriptedTenant createClonedTenant(String name, Operation removal) throws Exception {
    ScriptedTenant tenant = createTenant(name);
    tenant.logOperation(new Operation.InvalidateTable("clone", "cloned"));
    tenant.logOperation(new Operation.SetTableEnabled(ScriptedTenant.TABLE, false));
    tenant.logOperation(removal);
    tenant.sealSegment();
    tenant.runApplier();
    return tenant;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void promotionKeepsTheRemovedOriginOfAStaleClone(boolean drops) throws Exception {
    ScriptedTenant tenant =
        createClonedTenant(
            "renamed_" + drops,
            drops
                ? new Operation.DropTable(ScriptedTenant.TABLE)
                : new Operation.TruncateTable(ScriptedTenant.TABLE));

    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.getState().watermark()).isEqualTo(validTime);
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");
  }

  @Test
  void promotionLoadsARestorableCloneWhileAnotherIsInvalid() throws Exception {
    TwoClonesCase.checkPromotion(openTenant("two_clones"));
  }

  @Test
  void deferredDropIsAppliedOnceNoTableIsInvalid() throws Exception {
    ScriptedTenant tenant =
        createClonedTenant("deferred", new Operation.DropTable(ScriptedTenant.TABLE));
    assertThat(listTables(tenant)).containsExactly(ScriptedTenant.TABLE);
    tenant.completeFull();
    long end = tenant.sealSegment();

    tenant.runApplier();

    assertThat(tenant.getSyncPoint()).isEqualTo(end);
    assertThat(listTables(tenant)).isEmpty();
  }

  @Test
  void keptCopyOnHoldIsPromotedAtItsSyncPoint() throws Exception {
    ScriptedTenant tenant = createTenant("held");
    tenant.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "test")));
    tenant.logCell(DELETE_COLUMN, "r1", "d:old", 1);
    tenant.sealSegment();

    StandbyControl.requestPromotionWithoutLoads(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.getState().watermark()).isEqualTo(validTime);
    assertThat(tenant.scanStandby()).hasSize(1);
  }

  @Test
  void lostCopyOnHoldHasNoSyncPoint() throws Exception {
    ScriptedTenant tenant = createTenant("held_lost");
    tenant.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "test")));
    cluster.eraseStandby(tenant.id);

    tenant.runApplier();

    assertThat(tenant.getSyncPoint()).isZero();
    assertThat(tenant.listEventTypes()).containsExactly("standby_data_loss");
  }

  @Test
  void promotionWhoseFenceReachedOnlyTheNamespaceTableEndsWritable() throws Exception {
    ScriptedTenant tenant = createTenant("timed_out");
    Connection connection = FIXTURE.getConnection(Site.REMOTE);
    try (Admin admin = connection.getAdmin();
        Table table = connection.getTable(TableName.NAMESPACE_TABLE_NAME)) {
      NamespaceDescriptor namespace = admin.getNamespaceDescriptor(tenant.id.name());
      namespace.setConfiguration(
          Fence.PROPERTY,
          namespace.getConfigurationValue(Fence.PROPERTY).replace(":standby", ":promoted"));
      table.put(
          new Put(Bytes.toBytes(tenant.id.name()))
              .addColumn(
                  TableDescriptorBuilder.NAMESPACE_FAMILY_INFO_BYTES,
                  TableDescriptorBuilder.NAMESPACE_COL_DESC_BYTES,
                  ProtobufUtil.toProtoNamespaceDescriptor(namespace).toByteArray()));

      tenant.runApplier();

      assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
      assertThat(readFence(tenant).promoted()).isTrue();
    }
  }

  @Test
  void promotedFenceSurvivesAClientsModificationAndEarlierEpochs() throws Exception {
    ScriptedTenant tenant = createTenant("frozen");
    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      admin.modifyNamespace(
          NamespaceDescriptor.create("frozen").addConfiguration("plan", "gold").build());
    }
    HBaseSite site = openSite();
    var copies = new HBasePromotedCopies(site, resources.register(new HBaseStandby(site)));

    copies.unfreezeCopy(tenant.id, 11);
    assertThatThrownBy(() -> FrozenCopies.freezeCopy(copies, tenant.id, 10, tenant.id))
        .hasMessageContaining("superseded");
    assertThat(copies.findFence("frozen")).contains(new CopyFence(1, 11, true));

    FrozenCopies.freezeCopy(copies, tenant.id, 12, tenant.id);
    assertThatThrownBy(() -> copies.unfreezeCopy(tenant.id, 11)).hasMessageContaining("fenced off");
    assertThatThrownBy(() -> copies.markPromoted(new TenantId("frozen", 2), 1))
        .hasMessageContaining("fenced off");
    assertThat(copies.findFence("frozen")).contains(new CopyFence(1, 12, false));
  }

  @Test
  void logAfterAnInterruptedPromotionMeetsSuspendedAttributes() throws Exception {
    ScriptedTenant tenant = createTenant("interrupted");
    TableDescriptorBuilder readOnly = tenant.describeTable().setReadOnly(true);
    try (StandbyReplica replica = cluster.claim(tenant.id, tenant.getState().epoch() + 1);
        HBaseSite session =
            openSite()
                .deriveSite(
                    Map.of(), Map.of(Fence.SECRET_ATTRIBUTE, Bytes.toBytes(replica.getSecret())));
        Admin admin = session.getConnection().getAdmin()) {
      // A promotion resumes the attributes of each table before it replaces the fence.
      admin.modifyTable(readOnly.build());
      assertThat(replica.listTables()).containsExactly(ScriptedTenant.TABLE);
    }
    tenant.catalog.updateStandby(state -> state.withEpoch(state.epoch() + 1));
    tenant.logCell(PUT, "r1", "d:late", 1);

    tenant.applyAndCompare();

    assertThat(tenant.scanStandby()).hasSize(2);
  }

  private static Fence readFence(ScriptedTenant tenant) throws IOException {
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      return Fence.find(admin.getNamespaceDescriptor(tenant.id.name()));
    }
  }

  @Test
  void promotedCopyShowsAPutBelowATombstoneThatTheSourcePurged() throws Exception {
    ScriptedTenant tenant = createTenant("purged");
    tenant.logCell(DELETE_COLUMN, "r1", "d:old", 10);
    tenant.applyAndCompare();
    tenant.logPurge();
    tenant.sealSegment();
    StandbyControl.requestPromotion(tenant.catalog);
    tenant.runApplier();

    try (Table table = FIXTURE.getConnection(Site.REMOTE).getTable(tenant.getTableName())) {
      table.put(
          new Put(Bytes.toBytes("r1"))
              .addColumn(Bytes.toBytes("d"), Bytes.toBytes("old"), 5, Bytes.toBytes("v")));
    }

    assertThat(tenant.scanStandby()).containsExactly("r1/d:old/5=v");
  }

  @Test
  void replacedTableLinksToNoMobFile() throws Exception {
    StagedMobCase.checkCloneHasNoMobLink(createTenant("staged_mob"), cluster, openSite());
  }

  @Test
  void stripeEngineIsSuspendedUntilThePromotion() throws Exception {
    ScriptedTenant tenant = createTenant("striped");
    String key = StoreEngine.STORE_ENGINE_CLASS_KEY;
    tenant.logOperation(
        new Operation.AlterTable(
            SchemaConverter.fromHBase(
                tenant.describeTable().setValue(key, StripeStoreEngine.class.getName()).build())));
    tenant.applyAndCompare();
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      byte[] family = Bytes.toBytes("d");
      assertThat(
              admin
                  .getDescriptor(tenant.getTableName())
                  .getColumnFamily(family)
                  .getConfigurationValue(key))
          .isEqualTo(DefaultStoreEngine.class.getName());

      StandbyControl.requestPromotion(tenant.catalog);
      tenant.runApplier();

      assertThat(
              admin
                  .getDescriptor(tenant.getTableName())
                  .getColumnFamily(family)
                  .getConfigurationValue(key))
          .isNull();
      assertThat(admin.getDescriptor(tenant.getTableName()).getValue(key))
          .isEqualTo(StripeStoreEngine.class.getName());
      assertThat(tenant.scanStandby()).hasSize(1);
    }
  }

  /** Logs four segments for each of four rows, which overwrite one key. */
  private static void logBacklog(ScriptedTenant tenant) throws IOException {
    for (int index = 0; index < 16; index++) {
      tenant.logCell(PUT, "r" + index % 4, "d:a", 1);
      tenant.sealSegment();
    }
  }

  private ScriptedTenant startRebaseline(String name) throws Exception {
    ScriptedTenant tenant = createTenant(name);
    tenant.catalog.updateStandby(state -> state.withBaselineRequired(Long.MAX_VALUE));
    validTime = tenant.getSyncPoint();
    logBacklog(tenant);
    tenant.runApplierUntil(
        state -> state.progress() != null && state.progress().completedCount() > 0);
    return tenant;
  }

  private Set<String> listTables(ScriptedTenant tenant) throws IOException {
    return cluster.inspect(tenant.id.name()).orElseThrow().tables();
  }

  @Test
  void stepKeepsTheSlicesOfAServerThatDies() throws Exception {
    ScriptedTenant tenant = createTenant("shared");
    tenant.settings.put("standby.job-threshold", "1B");
    FailingCluster otherCluster = openCluster();
    JobWorker other = tenant.addServer("other", otherCluster);
    logBacklog(tenant);
    tenant.runApplierOnce();
    tenant.runApplierOnce();
    while (otherCluster.countCalls("writeCells") < 2) {
      assertThat(other.runSlice()).isTrue();
    }

    tenant.runApplier();
    assertThat(tenant.getSyncPoint()).isEqualTo(validTime);
    tenant.servers.remove("other");
    assertThatThrownBy(tenant::runApplier).hasMessageContaining("no longer a live server");
    tenant.applyAndCompare();
    other.runSlice();

    assertThat(otherCluster.countCalls("writeCells")).isEqualTo(2);
    assertThat(cluster.countCalls("writeCells")).isEqualTo(14);
  }

  @Test
  void shortStepTakesOneCommitAndEndsDespiteAHold() throws Exception {
    ScriptedTenant tenant = createTenant("short");
    tenant.logCell(PUT, "r1", "d:a", 1);
    tenant.sealSegment();
    long version = tenant.catalog.getVersion();
    tenant.runApplier();
    assertThat(tenant.catalog.getVersion()).isEqualTo(version + 1);

    tenant.logCell(PUT, "r1", "d:a", 2);
    long end = tenant.sealSegment();
    cluster.failCall("recordTarget");
    assertThatThrownBy(tenant::runApplier).hasMessageContaining(FailingCluster.MESSAGE);
    tenant.catalog.updateControls(controls -> controls.withHold(new Controls.Hold(1, "test")));
    tenant.logCell(PUT, "r1", "d:a", 3);
    tenant.sealSegment();
    tenant.runApplier();

    assertThat(tenant.getSyncPoint()).isEqualTo(end);
    assertThat(tenant.scanStandby()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"loadCells", "replaceTable", "applySettings"})
  void rebaselineKeepsTheCopyAndItsProgress(String failingCall) throws Exception {
    ScriptedTenant tenant = startRebaseline(failingCall);
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");

    cluster.failCall(failingCall);
    assertThatThrownBy(tenant::runApplier).hasMessageContaining(FailingCluster.MESSAGE);
    assertThat(tenant.getSyncPoint()).isEqualTo(validTime).isPositive();
    tenant.applyAndCompare();
    tenant.logCell(PUT, "r1", "d:a", 1);
    tenant.applyAndCompare();

    assertThat(cluster.countCalls("createStagingTable")).isOne();
    assertThat(listTables(tenant)).containsExactly(ScriptedTenant.TABLE);
    assertThat(tenant.listEventTypes()).isEmpty();
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      assertThat(admin.getDescriptor(tenant.getTableName()).isSplitEnabled()).isTrue();
      assertThat(admin.listSnapshots()).isEmpty();
    }
  }

  @Test
  void disablingDuringARebaselineDropsTheStagingTable() throws Exception {
    assertDisablingDropsStagingTable(startRebaseline("disabled"));
  }

  @Test
  void disablingBetweenBatchesDropsTheStagingTable() throws Exception {
    ScriptedTenant tenant = createInvalidatedTenant("disabled_partial");
    tenant.completeTableFull("r1", "r2", "r3", "r4");
    tenant.runApplierUntil(state -> state.replica().partialTable() != null);
    assertDisablingDropsStagingTable(tenant);
  }

  private void assertDisablingDropsStagingTable(ScriptedTenant tenant) throws Exception {
    assertThat(listTables(tenant)).hasSize(2);
    StandbyControl.enforcePolicy(
        tenant.catalog, new Settings(Map.of("policy.standby", "false")), 1);
    tenant.runApplier();

    assertThat(listTables(tenant)).containsExactly(ScriptedTenant.TABLE);
    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.DISABLED);
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");

    StandbyControl.enforcePolicy(tenant.catalog, new Settings(Map.of()), 2);
    tenant.applyAndCompare();
    assertThat(tenant.listEventTypes()).isEmpty();
  }

  @Test
  void promotionDuringARebaselineCanTakeThePresentCopy() throws Exception {
    ScriptedTenant tenant = startRebaseline("present");

    StandbyControl.requestPromotionWithoutLoads(tenant.catalog);
    tenant.runApplier();

    assertThat(tenant.getState().phase()).isEqualTo(StandbyState.Phase.PROMOTED);
    assertThat(tenant.getState().watermark()).isEqualTo(validTime);
    assertThat(tenant.scanStandby()).singleElement().asString().startsWith("r1/d:old");
    assertThat(listTables(tenant)).containsExactly(ScriptedTenant.TABLE);
  }
}
