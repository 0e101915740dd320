package dev.tallow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.master.TableNamespaceManager;
import org.apache.hadoop.hbase.quotas.QuotaFilter;
import org.apache.hadoop.hbase.quotas.QuotaSettings;
import org.apache.hadoop.hbase.security.access.GetUserPermissionsRequest;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Reverts at the source; then its total loss, and a failback to an empty cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SourceRepairIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          SourceBoundTenant.configureSites(new ClusterSpec())
              .withSetting("log.seal-interval", "1s"));

  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String TENANT = SourceBoundTenant.NAME;
  private static final TableName NEW_TABLE = TableName.valueOf("newcomer:t");

  private static RevertCases reverts;
  private static Map<String, Map<String, List<String>>> sourceContent;
  private static TableDescriptor tunedTable;

  @BeforeAll
  static void createTenants() throws Exception {
    new SourceBoundTenant(FIXTURE).createTables();
    new SplittingTenant(FIXTURE).createTable();
    reverts = new RevertCases(FIXTURE);
    sourceContent = readTables(Site.SOURCE, TENANT);
    tunedTable = getAdmin(Site.SOURCE).getDescriptor(TableName.valueOf(TENANT, "tuned"));
  }

  @Test
  @Order(1)
  void revertBringsBackDeletedRowsAndKeepsLaterOnes() throws Exception {
    reverts.checkDeletedRows();
  }

  @Test
  @Order(2)
  void revertRestoresEveryVersionInEveryKindOfFamily() throws Exception {
    reverts.checkRandomHistories();
  }

  @Test
  @Order(3)
  void revertUndoesADropAndATruncation() throws Exception {
    reverts.checkDropAndTruncation();
  }

  @Test
  @Order(4)
  void revertKeepsExpiryTimes() throws Exception {
    reverts.checkExpiryTimes();
  }

  @Test
  @Order(5)
  void interruptedRevertLosesNoConcurrentWrite() throws Exception {
    reverts.checkLiveWriters();
  }

  @Test
  @Order(5)
  void revertFollowsLaterDeletesAndSchemaChanges() throws Exception {
    new LaterChangeCases(FIXTURE, reverts).checkChangesBeforeTheJob();
  }

  @Test
  @Order(5)
  void revertOfATruncationKeepsTheCurrentReadOnlyFlag() throws Exception {
    new LaterChangeCases(FIXTURE, reverts).checkTableThatBecameWritable();
  }

  @Test
  @Order(5)
  void runningRevertObservesDeletesTruncationAndCancellation() throws Exception {
    new LaterChangeCases(FIXTURE, reverts).checkChangesDuringTheJob();
  }

  @Test
  @Order(5)
  void widerRevertFollowsANarrowerOne() throws Exception {
    new LaterChangeCases(FIXTURE, reverts).checkWiderSecondRevert();
  }

  @Test
  @Order(6)
  void restoreIntoAnotherTenantNeedsAFlag() throws Exception {
    waitUntilCurrent(TENANT);
    List<String> restore =
        new ArrayList<>(
            List.of(
                "restore",
                TENANT,
                "--latest",
                "--table",
                "hdfs_jar",
                "--to-namespace",
                "undo",
                "--site",
                "source"));
    CommandResult refused = FIXTURE.runCommand(restore.toArray(String[]::new));
    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.stderr()).contains("--allow-other-tenant");

    restore.add("--allow-other-tenant");
    FIXTURE.runJson(restore.toArray(String[]::new));
    assertThat(
            getAdmin(Site.SOURCE)
                .getDescriptor(TableName.valueOf("undo:hdfs_jar"))
                .getCoprocessorDescriptors())
        .hasSize(1);
  }

  @Test
  @Order(7)
  void remoteSiteServesTheTenantAfterARestartWithoutTheSource() throws Exception {
    waitUntilCurrent(TENANT);
    JsonNode restore = FIXTURE.runJson("restore", TENANT, "--latest", "--to-namespace", "copy");
    assertThat(restore.path("warnings").toString())
        .contains("coprocessor$1 of table copy:hdfs_jar", "hbase.rsgroup.name of namespace copy");
    assertThat(getAdmin(Site.REMOTE).getNamespaceDescriptor("copy").getConfiguration())
        .containsEntry("hbase.namespace.quota.maxtables", "1")
        .doesNotContainKey("hbase.rsgroup.name");

    DevCluster cluster = FIXTURE.getCluster();
    waitUntilCurrent(SplittingTenant.NAME);
    cluster.destroySite(Site.SOURCE);
    cluster.killNode("remote-regionserver-1");
    cluster.startNode("remote-regionserver-1");
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> readTables(Site.REMOTE, "copy"), sourceContent::equals);

    assertThat(FIXTURE.runJson("drill", TENANT).path("passed").asBoolean()).isTrue();
    assertThat(FIXTURE.runJson("standby", "promote", TENANT).get(0).path("warnings").toString())
        .contains("coprocessor$1 of table bound:hdfs_jar");
    assertThat(readTables(Site.REMOTE, TENANT)).isEqualTo(sourceContent);
    assertThat(listRemoteQuotas()).hasSize(2);
    assertThat(
            getAdmin(Site.REMOTE)
                .getDescriptor(tunedTable.getTableName())
                .getColumnFamilies()[0]
                .getEncryptionType())
        .isEqualTo("AES");
    assertThat(cluster.findProcess("remote-regionserver-1")).isPresent();
  }

  @Test
  @Order(8)
  void namespaceCreatedAfterAPromotionIsProtected() throws Exception {
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    getAdmin(Site.REMOTE).createNamespace(NamespaceDescriptor.create("newcomer").build());
    getAdmin(Site.REMOTE)
        .createTable(
            TableDescriptorBuilder.newBuilder(NEW_TABLE)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of("d"))
                .build());
    RevertCases.putRows(remote.getTable(NEW_TABLE), 0, 10, "new");
    await()
        .atMost(TIMEOUT)
        .until(() -> FIXTURE.runCommand("backup", "list", "newcomer").exitCode() == 0);
    FIXTURE.runJson("backup", "start", "newcomer", "--full", "--wait");
    FIXTURE.runJson("restore", "newcomer", "--latest", "--to-namespace", "newcomer_copy");

    assertThat(readTables(Site.REMOTE, "newcomer_copy"))
        .isEqualTo(readTables(Site.REMOTE, "newcomer"));
    assertThat(FIXTURE.runCommand("status").parseJson().path("tenants").findValuesAsText("name"))
        .contains("newcomer");
  }

  @Test
  @Order(9)
  void eventsFailsWithoutTheSourcesEvents() throws Exception {
    CommandResult events = FIXTURE.runCommand("events");

    assertThat(events.exitCode()).isEqualTo(1);
    assertThat(events.stderr()).contains("events are missing");
    assertThat(events.stdout()).contains("drill_passed");
  }

  @Test
  @Order(10)
  void failbackRebuildsAnEmptySource() throws Exception {
    FIXTURE.runJson("standby", "promote", SplittingTenant.NAME);
    RevertCases.putRows(
        FIXTURE.getConnection(Site.REMOTE).getTable(tunedTable.getTableName()), 10, 40, "promoted");
    var expected = readTables(Site.REMOTE, TENANT);
    DevCluster cluster = FIXTURE.getCluster();
    cluster.startStoppedNodes();
    FIXTURE.resetConnection(Site.SOURCE);

    FutureTask<JsonNode> newcomer = startFailback("newcomer");

    CommandResult failback = FIXTURE.runCommand("standby", "failback", TENANT, "--timeout", "4m");

    assertThat(failback.exitCode()).as("%s", failback).isZero();

    assertThat(readTables(Site.SOURCE, TENANT)).isEqualTo(expected);
    assertThat(getAdmin(Site.SOURCE).getDescriptor(tunedTable.getTableName()))
        .isEqualTo(tunedTable);
    assertNamespaceProperties();
    assertThat(
            getAdmin(Site.SOURCE)
                .getUserPermissions(GetUserPermissionsRequest.newBuilder(TENANT).build()))
        .contains(SourceBoundTenant.GRANT);

    newcomer.get();
    for (TableName table : List.of(NEW_TABLE, TableName.valueOf(TENANT, "local_jar"))) {
      RevertCases.putRows(FIXTURE.getConnection(Site.SOURCE).getTable(table), 5, 30, "returned");
      waitUntilCurrent(table.getNamespaceAsString());
      assertThat(RevertCases.readValues(FIXTURE.getConnection(Site.REMOTE).getTable(table)))
          .hasSize(30);
    }
    assertThat(listRemoteQuotas()).isEmpty();
    assertThat(FIXTURE.runCommand("status").parseJson().path("tenants").findValuesAsText("name"))
        .doesNotContain("copy", "newcomer_copy");
  }

  @Test
  @Order(11)
  void failbackOverASlowLinkEndsAlthoughItsTableSplits() throws Exception {
    SplittingTenant tenant = new SplittingTenant(FIXTURE);
    tenant.fillPromotedCopy();
    HashCode expected = tenant.computeDigest(Site.REMOTE);
    FIXTURE.getCluster().setLinkMbps(40);
    FutureTask<JsonNode> failback = startFailback(SplittingTenant.NAME);

    tenant.splitSourceTable(TIMEOUT);

    failback.get();
    assertThat(tenant.computeDigest(Site.SOURCE)).isEqualTo(expected);
    waitUntilCurrent(SplittingTenant.NAME);
    assertThat(tenant.computeDigest(Site.REMOTE)).isEqualTo(expected);
  }

  /** The tenant has more regions than its quota, which must not stop its failback, and is kept. */
  private static void assertNamespaceProperties() throws IOException {
    Admin admin = getAdmin(Site.SOURCE);
    NamespaceDescriptor namespace = admin.getNamespaceDescriptor(TENANT);
    assertThat(Fence.find(namespace).promoted()).isTrue();
    assertThat(Maps.filterKeys(namespace.getConfiguration(), key -> !key.equals(Fence.PROPERTY)))
        .isEqualTo(SourceBoundTenant.PROPERTIES);
    assertThat(admin.listTableNamesByNamespace(TENANT).length)
        .isGreaterThan((int) TableNamespaceManager.getMaxRegions(namespace));
  }

  private static FutureTask<JsonNode> startFailback(String tenant) {
    FutureTask<JsonNode> failback =
        new FutureTask<>(() -> FIXTURE.runJson("standby", "failback", tenant, "--timeout", "4m"));
    new Thread(failback).start();
    return failback;
  }

  private static List<QuotaSettings> listRemoteQuotas() throws IOException {
    return getAdmin(Site.REMOTE).getQuota(new QuotaFilter().setNamespaceFilter(TENANT));
  }

  private static void waitUntilCurrent(String tenant) throws Exception {
    new TallowCli(FIXTURE.getCluster().getConfigFile())
        .waitUntilCurrent(List.of(tenant), System.currentTimeMillis(), TIMEOUT);
  }

  private static Admin getAdmin(Site site) throws IOException {
    return FIXTURE.registerClient(FIXTURE.getConnection(site).getAdmin());
  }

  /** Returns the values by table; none for a disabled table. */
  private static Map<String, Map<String, List<String>>> readTables(Site site, String namespace)
      throws IOException {
    Map<String, Map<String, List<String>>> tables = new TreeMap<>();
    for (TableName name : getAdmin(site).listTableNamesByNamespace(namespace)) {
      try (Table table = FIXTURE.getConnection(site).getTable(name)) {
        tables.put(
            name.getQualifierAsString(),
            getAdmin(site).isTableDisabled(name) ? Map.of() : RevertCases.readValues(table));
      }
    }
    return tables;
  }
}
