package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.MoreExecutors;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.DeferredSettings;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.NamespaceSettingsConverter;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.hbase.snapshot.HBaseSnapshotSource;
import dev.tallow.hbase.standby.DeferredSpaceLimits;
import dev.tallow.hbase.standby.FrozenCopies;
import dev.tallow.hbase.standby.HBasePrimarySite;
import dev.tallow.hbase.standby.HBasePromotedCopies;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.hbase.standby.RejoinSnapshots;
import dev.tallow.plugin.QuotasAndGrants;
import dev.tallow.plugin.standby.AppliedPurge;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.failover.BranchRecords;
import dev.tallow.remote.failover.LostBranches;
import dev.tallow.remote.restore.RestoreTarget;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.quotas.QuotaSettingsFactory;
import org.apache.hadoop.hbase.quotas.QuotaTableUtil;
import org.apache.hadoop.hbase.quotas.SpaceViolationPolicy;
import org.apache.hadoop.hbase.quotas.ThrottleType;
import org.apache.hadoop.hbase.shaded.protobuf.generated.MasterProtos.SetQuotaRequest;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tallow's requests to the regions of a tenant that has used up its throttle. */
class ThrottledCopyIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(0)
              .withServers(0)
              .withRegionServers(1)
              .withSiteProperty(Site.SOURCE, "hbase.quota.enabled", "true")
              .withSiteProperty(Site.REMOTE, "hbase.master.quotas.snapshot.chore.delay", "1000")
              .withSiteProperty(Site.REMOTE, "hbase.master.quotas.snapshot.chore.period", "1000")
              .withSiteProperty(Site.REMOTE, "hbase.hfile.compaction.discharger.interval", "1000")
              .withSiteProperty(Site.REMOTE, "hbase.quota.enabled", "true"));

  private static final TenantId TENANT = new TenantId("throttled", 1);
  private static final TableName TABLE = TableName.valueOf(TENANT.name(), "t");
  private static final byte[] KEY = Bytes.toBytes("d");

  /** A throttled request fails instead of waiting. */
  private static final Map<String, String> NO_RETRIES =
      Map.of(HConstants.HBASE_CLIENT_RETRIES_NUMBER, "0");

  private static final Settings SETTINGS = new Settings(Map.of());

  private static HBaseSite openSite(Setting<String> setting, String name) {
    String directory = FIXTURE.getCluster().getDirectory() + "/conf/" + name;
    return HBaseSite.load(
        new Settings(Map.of(setting.key(), directory, "remote.allow-unprotected-copies", "true")),
        setting);
  }

  private static void createThrottledTable(HBaseSite site, boolean readOnly) throws IOException {
    try (Admin admin = site.getConnection().getAdmin();
        HBaseSite client = site.deriveSite(NO_RETRIES, Map.of());
        Table table = client.getConnection().getTable(TABLE)) {
      admin.createNamespace(NamespaceDescriptor.create(TENANT.name()).build());
      admin.setQuota(
          QuotaSettingsFactory.throttleNamespace(
              TENANT.name(), ThrottleType.REQUEST_NUMBER, 1, TimeUnit.DAYS));
      admin.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(KEY))
              .setReadOnly(readOnly)
              .build(),
          new byte[][] {KEY});
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(catchThrowable(() -> table.get(new Get(KEY))))
                      .hasStackTraceContaining("RpcThrottlingException"));
    }
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES)
  void promotedCopyGetsASnapshotAndIsFrozen() throws Exception {
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site)) {
      createThrottledTable(site, false);
      var copies = new HBasePromotedCopies(site, standby);

      copies.markPromoted(TENANT, 1);
      var source = new HBaseSnapshotSource(site, () -> SETTINGS);
      assertThat(source.takeSnapshot(TENANT.name(), "t", source.newSnapshotName())).isPresent();
      FrozenCopies.freezeCopy(copies, TENANT, 3, new TenantId(TENANT.name(), 7));

      assertThat(copies.findFence(TENANT.name()).orElseThrow().promoted()).isFalse();
      assertThat(standby.inspect(TENANT.name()).orElseThrow().frozenBranch()).isEqualTo(7);
      assertThat(NamespaceSettingsConverter.read(site.getConnection(), TENANT.name()).properties())
          .isEmpty();
      standby.claim(TENANT, 4).close();
      assertThat(standby.inspect(TENANT.name()).orElseThrow().frozenBranch()).isZero();
    }
  }

  @Test
  void frozenCopyIsListedForItsRecovery() throws Exception {
    TenantId holder = new TenantId("forgotten", 1);
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site);
        Admin admin = site.getConnection().getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(holder.name()).build());
      var copies = new HBasePromotedCopies(site, standby);
      copies.markPromoted(holder, 1);
      assertThat(copies.listPromotedCopies()).contains(new LostBranches.ListedCopy(holder, 0, 1));

      FrozenCopies.freezeCopy(copies, holder, 3, new TenantId(holder.name(), 7));

      assertThat(copies.listPromotedCopies()).contains(new LostBranches.ListedCopy(holder, 7, 0));
    }
  }

  @Test
  void branchRecordsNeverDecreaseAndRefuseALostMark() throws Exception {
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site)) {
      BranchRecords records =
          new HBasePromotedCopies(site, standby).openRecords(new TenantId("marked", 1));
      assertThat(records.readMark()).isZero();
      assertThat(records.advanceMark(0, 200)).isTrue();
      assertThat(records.advanceMark(200, 300)).isTrue();
      assertThat(records.advanceMark(200, 250)).isTrue();
      assertThat(records.advanceMark(301, 400)).isFalse();
      assertThat(records.readMark()).isEqualTo(300);
    }
  }

  @Test
  void snapshotOfAPromotedCopyCountsAgainstNoSpaceQuota() throws Exception {
    TableName table = TableName.valueOf("limited");
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      admin.createTable(
          TableDescriptorBuilder.newBuilder(table)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(KEY))
              .build());
      admin.setQuota(
          QuotaSettingsFactory.limitTableSpace(table, 1L << 30, SpaceViolationPolicy.NO_WRITES));

      admin.snapshot("tallow-full-0123456789abcdef", table);
      var record = PrimaryRecord.createInitial(dev.tallow.common.primary.Site.REMOTE);
      admin.snapshot(new RejoinSnapshots(null, TENANT, record).getPrefix() + "limited", table);
      admin.snapshot(StandbySnapshot.formatPrefix(TENANT) + 1, table);
      admin.snapshot("own", table);

      assertThat(
              await()
                  .atMost(Duration.ofMinutes(2))
                  .until(
                      () -> QuotaTableUtil.getTableSnapshots(admin.getConnection()).get(table),
                      names -> names.contains("own")))
          .containsExactly("own");
    }
  }

  @Test
  void promotionWithoutARestorableCutKeepsQuotasAndGrantsForTheFailback() throws Exception {
    String namespace = "deferred";
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site);
        StandbyReplica replica = standby.claim(new TenantId(namespace, 1), 1);
        Admin admin = site.getConnection().getAdmin()) {
      Connection connection = site.getConnection();
      admin.setQuota(
          QuotaSettingsFactory.throttleNamespace(
              namespace, ThrottleType.REQUEST_NUMBER, 1_000, TimeUnit.SECONDS));
      byte[] quotas = NamespaceSettingsConverter.read(connection, namespace).quotas();
      // This cluster has no authorization, so it never parses them.
      byte[] grants = {1, 2, 3};
      NamespaceSettings expected = new NamespaceSettings(Map.of("owner", "ann"), quotas, grants);
      replica.applySettings(expected);
      assertThat(NamespaceSettingsConverter.read(connection, namespace).quotas()).isEmpty();

      replica.promote(null, -1);

      NamespaceSettings promoted = NamespaceSettingsConverter.read(connection, namespace);
      assertThat(promoted.quotas()).isNotEmpty().isEqualTo(quotas);
      assertThat(DeferredSettings.restoreSettings(promoted))
          .usingRecursiveComparison()
          .isEqualTo(expected);
    }
  }

  /** With {@code isDisabled}, the limit has disabled the table at the previous primary. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void spaceLimitWaitsForTheCompactionOfPurgedTombstones(boolean isDisabled) throws Exception {
    String namespace = "tombstones_" + isDisabled;
    TableName name = TableName.valueOf(namespace, "t");
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site);
        StandbyReplica replica = standby.claim(new TenantId(namespace, 1), 1);
        Admin admin = site.getConnection().getAdmin()) {
      admin.setQuota(
          isDisabled
              ? QuotaSettingsFactory.limitTableSpace(name, 100_000, SpaceViolationPolicy.DISABLE)
              : QuotaSettingsFactory.limitNamespaceSpace(
                  namespace, 100_000, SpaceViolationPolicy.NO_WRITES));
      NamespaceSettings expected = NamespaceSettingsConverter.read(site.getConnection(), namespace);
      replica.applySettings(expected);
      replica.createTable(
          SchemaConverter.fromHBase(
              TableDescriptorBuilder.newBuilder(name)
                  .setColumnFamily(ColumnFamilyDescriptorBuilder.of(KEY))
                  .build()),
          List.of());
      replica.writeCells(
          "t",
          IntStream.range(0, 10_000)
              .mapToObj(
                  row ->
                      new Cell(
                          Bytes.toBytes(row),
                          KEY,
                          KEY,
                          1,
                          CellType.DELETE_COLUMN,
                          Cell.EMPTY,
                          Cell.EMPTY,
                          1,
                          1))
              .toList());
      AppliedPurge.writeAll(
          site.getConnection(),
          name,
          List.of(new AppliedPurge(KEY, Cell.EMPTY, Cell.EMPTY, 1, 1, 1, 1)));
      admin.flush(name);
      assertThat(measureStore(admin, name)).isGreaterThan(100_000);

      replica.setTableEnabled("t", !isDisabled);

      replica.promote(null, 1);
      admin.modifyNamespace(NamespaceDescriptor.create(namespace).build());

      assertThat(listSpaceLimits(admin, namespace)).containsExactly(Long.MAX_VALUE);
      assertThat(NamespaceSettingsConverter.read(site.getConnection(), namespace))
          .usingRecursiveComparison()
          .isEqualTo(expected);
      AtomicLong time = new AtomicLong();
      var limits =
          new DeferredSpaceLimits(standby, () -> Instant.ofEpochSecond(time.addAndGet(100)));
      await()
          .pollInterval(Duration.ofSeconds(1))
          .atMost(Duration.ofMinutes(2))
          .until(
              () -> {
                limits.runOnce(namespace::equals);
                return listSpaceLimits(admin, namespace).contains(100_000L);
              });
      assertThat(admin.isTableEnabled(name)).isTrue();
      assertThat(measureStore(admin, name)).isLessThan(100_000);
      assertThat(QuotasAndGrants.readQuotas(admin, namespace)).isEqualTo(expected.quotas());
      assertThat(DeferredSettings.hasSpaceLimits(admin.getNamespaceDescriptor(namespace)))
          .isFalse();
    }
  }

  @Test
  void deferredSpaceLimitThatAnOperatorRemovesDoesNotReturn() throws Exception {
    String namespace = "removed_limit";
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site);
        StandbyReplica replica = standby.claim(new TenantId(namespace, 1), 1);
        Admin admin = site.getConnection().getAdmin()) {
      admin.setQuota(
          QuotaSettingsFactory.limitNamespaceSpace(
              namespace, 100_000, SpaceViolationPolicy.NO_WRITES));
      replica.applySettings(NamespaceSettingsConverter.read(site.getConnection(), namespace));
      AppliedPurge.writeAll(
          site.getConnection(),
          TableName.valueOf(namespace, "t"),
          List.of(new AppliedPurge(KEY, Cell.EMPTY, Cell.EMPTY, 1, 1, 1, 1)));
      replica.promote(null, 1);
      assertThat(DeferredSettings.hasSpaceLimits(admin.getNamespaceDescriptor(namespace))).isTrue();

      admin.setQuota(QuotaSettingsFactory.removeNamespaceSpaceLimit(namespace));

      assertThat(NamespaceSettingsConverter.read(site.getConnection(), namespace).quotas())
          .isEmpty();
      DeferredSettings.applySpaceLimits(admin, namespace);
      assertThat(listSpaceLimits(admin, namespace)).isEmpty();
    }
  }

  @Test
  void idOfTheSiteRecordReplacesTheFenceOfALaterAdoptedId() throws Exception {
    TenantId tenant = new TenantId("adopted", 5);
    try (HBaseSite site = openSite(SiteSettings.REMOTE_HBASE_CONFIG, "remote");
        HBaseStandby standby = new HBaseStandby(site)) {
      try (StandbyReplica adopted = standby.claim(new TenantId(tenant.name(), 9), 1)) {
        adopted.promote(null, -1);
      }
      var remote = dev.tallow.common.primary.Site.REMOTE;
      Term term = new Term(2, 1, remote.getOther(), 1, Term.Cause.SWITCHOVER);
      SiteRecord record =
          new SiteRecord(tenant, remote, SiteRole.STANDBY, term, 1, PrimaryRecord.Phase.ACTIVE);
      HBasePrimarySite records = standby.getRecords();
      records.applyRecord(tenant, records.readState(tenant), record.format(MasterKeys.generate()));

      assertThatThrownBy(() -> standby.claim(new TenantId(tenant.name(), 4), 2))
          .hasStackTraceContaining("is fenced off");
      standby.claim(tenant, 2).close();

      assertThat(standby.hasApplierFence(tenant.name())).isTrue();
    }
  }

  private static List<Long> listSpaceLimits(Admin admin, String namespace) throws IOException {
    List<Long> limits = new ArrayList<>();
    var input = new ByteArrayInputStream(QuotasAndGrants.readQuotas(admin, namespace));
    while (input.available() > 0) {
      limits.add(
          SetQuotaRequest.parseDelimitedFrom(input).getSpaceLimit().getQuota().getSoftLimit());
    }
    return limits;
  }

  private static long measureStore(Admin admin, TableName table) throws IOException {
    Path root = CommonFSUtils.getRootDir(admin.getConfiguration());
    return root.getFileSystem(admin.getConfiguration())
        .getContentSummary(CommonFSUtils.getTableDir(root, table))
        .getLength();
  }

  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES)
  void readOnlySourceTableGetsASnapshot() throws Exception {
    try (HBaseSite site = openSite(SiteSettings.SOURCE_HBASE_CONFIG, "source")) {
      createThrottledTable(site, true);
      var snapshots = new HBaseSnapshotSource(site, () -> SETTINGS, "tallow-test-");

      assertThat(snapshots.takeSnapshot(TENANT.name(), "t", snapshots.newSnapshotName()))
          .isPresent();
    }
  }

  @Test
  void clusterWithoutAuthorizationGetsNoCopyOfATenantWithGrants() throws Exception {
    Settings settings =
        new Settings(
            Map.of("remote.hbase-config", FIXTURE.getCluster().getDirectory() + "/conf/remote"));
    NamespaceSettings granted = new NamespaceSettings(Map.of(), Cell.EMPTY, new byte[] {1});
    try (HBaseSite site = HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG);
        HBaseStandby standby = new HBaseStandby(site);
        StandbyReplica replica = standby.claim(new TenantId("unprotected", 1), 1)) {
      RestoreTarget target = new HBaseRestoreTarget(site, MoreExecutors.newDirectExecutorService());

      assertThat(
              List.<ThrowingCallable>of(
                  () -> replica.requireProtection(granted),
                  () -> replica.applySettings(granted),
                  () -> target.requireProtection(granted)))
          .allSatisfy(
              call ->
                  assertThatThrownBy(call).hasMessageContaining("remote.allow-unprotected-copies"));
      target.requireProtection(NamespaceSettings.DEFAULT);
    }
  }
}
