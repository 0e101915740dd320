package dev.tallow.tests.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.common.model.TenantId;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.ClusterStatus;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.remote.restore.TenantCopies;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Holds, drills and erasure; then the loss of the source site, promotion and failback. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DisasterIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withSetting("node.session-timeout", "5s")
              .withSetting("log.seal-interval", "1s"));

  private static final RepositoryFiles REPOSITORY = new RepositoryFiles(FIXTURE);
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final TableName ORDERS = TableName.valueOf("shop", "orders");
  private static final TableName NOTES = TableName.valueOf("blog", "notes");
  private static final TableName DEPARTED = TableName.valueOf("departed", "t");
  private static final TableName ARCHIVE = TableName.valueOf("blog", "archive");
  private static final int ARCHIVE_ROW_COUNT = 2000;
  private static final int ORDER_COUNT = 4000;
  private static final int VALUE_BYTES = 1000;
  private static final int RETURN_BYTES_PER_SECOND = 400_000;
  private static final int BURST_SECONDS = 2;

  private static HistoryWorkload sourceHistory;
  private static HistoryWorkload promotedHistory;
  private static String sourceId;
  private static long unshippedTime;
  private static long promotedCut;

  @AfterAll
  static void closeWorkloads() throws IOException {
    for (HistoryWorkload history :
        Stream.of(sourceHistory, promotedHistory).filter(Objects::nonNull).toList()) {
      history.close();
    }
  }

  @Test
  @Order(1)
  void holdFreezesTheStandbyAndExpiry() throws Exception {
    sourceHistory = new HistoryWorkload(FIXTURE.getConnection(Site.SOURCE), 11, 200);
    sourceHistory.addTable("shop", "history");
    sourceHistory.start();
    for (TableName table : List.of(ORDERS, NOTES, DEPARTED)) {
      createTable(Site.SOURCE, table);
      putRows(Site.SOURCE, table, 0, table.equals(ORDERS) ? ORDER_COUNT : 3);
    }
    waitUntilCurrent("shop", "blog", "departed");

    FIXTURE.runJson("hold", "departed", "--reason", "legal request");
    putRows(Site.SOURCE, DEPARTED, 3, 4);
    String backup = getCli().runIncremental("departed").id();
    assertRefused("on hold", "backup", "expire", backup);
    FIXTURE.runJson("standby", "promote", "departed", "--dry-run");
    assertThat(getStatus("departed").path("held").asBoolean()).isTrue();
    assertThat(scanCells(Site.REMOTE, DEPARTED)).hasSize(3);

    FIXTURE.runJson("release", "--all");
    waitUntilCurrent("departed");
    assertThat(scanCells(Site.REMOTE, DEPARTED)).hasSize(4);
  }

  @Test
  @Order(2)
  void drillsAndRestoresToTheSourceLeaveNoStagingBehind() throws Exception {
    assertThat(FIXTURE.runJson("drill", "shop").path("passed").asBoolean()).isTrue();
    assertThat(FIXTURE.runJson("events", "--tenant", "shop").findValuesAsText("type"))
        .contains("drill_passed");
    FIXTURE.getCluster().updateSetting("tenants.blog.drill-interval", "2s");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(FIXTURE.runJson("events", "--tenant", "blog").findValuesAsText("type"))
                    .contains("drill_passed"));
    FIXTURE.getCluster().updateSetting("tenants.blog.drill", "false");
    FIXTURE.getCluster().updateSetting("link.return-bandwidth", "8kbps");
    assertThat(
            FIXTURE
                .runCommand("restore", "shop", "--latest", "--to-namespace", "no/name")
                .exitCode())
        .isEqualTo(2);

    String cancelled =
        FIXTURE
            .runJson(
                "restore",
                "shop",
                "--latest",
                "--table",
                "orders",
                "--to-namespace",
                "copy",
                "--site",
                "source",
                "--detach")
            .path("id")
            .asText();
    JsonNode cut = FIXTURE.runJson("restores", "cancel", cancelled).path("cut");
    FIXTURE.getCluster().updateSetting("link.return-bandwidth", RETURN_BYTES_PER_SECOND + "B/s");
    JsonNode job = FIXTURE.runJson("restores", "resume", cancelled);
    assertThat(job.path("cut")).isEqualTo(cut);
    assertThat(scanCells(Site.SOURCE, TableName.valueOf("copy", "orders")))
        .isEqualTo(scanCells(Site.SOURCE, ORDERS));
    assertThat(TallowCli.parseTime(job, "finished") - TallowCli.parseTime(job, "started"))
        .as("milliseconds that link.return-bandwidth imposes")
        .isGreaterThan(
            1000L * (ORDER_COUNT * VALUE_BYTES / RETURN_BYTES_PER_SECOND - BURST_SECONDS));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(listNamespaces(Site.REMOTE))
                    .contains("copy")
                    .noneMatch(name -> name.startsWith("tallow_")));
    assertThat(REPOSITORY.listNames("tenants")).noneMatch(name -> name.startsWith("tallow_"));

    waitUntilCurrent("copy");
    assertThat(
            REPOSITORY.deleteDirectory(
                "tenants/" + getStatus("copy").path("id").asText() + "/fulls"))
        .isTrue();
    CommandResult drill = FIXTURE.runCommand("drill", "copy");
    assertThat(drill.exitCode()).isEqualTo(1);
    assertThat(drill.parseJson().path("passed").asBoolean(true)).isFalse();
  }

  @Test
  @Order(3)
  void eraseRemovesADroppedTenant() throws Exception {
    String id = getStatus("departed").path("id").asText();
    assertRefused("still has its namespace", "tenant", "erase", "departed");
    String tenantCopy = TenantCopies.getPrefix(TenantId.parse(id)) + "copy";
    FIXTURE.runJson("restore", "departed", "--latest", "--to-namespace", tenantCopy);
    dropNamespace(DEPARTED);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> FIXTURE.runCommand("tenant", "erase", "departed", "--dry-run").exitCode() == 0);
    assertThat(REPOSITORY.listNames("tenants")).contains(id);
    assertThat(REPOSITORY.listNames("keys")).contains(id);
    assertThat(listNamespaces(Site.REMOTE)).contains(tenantCopy);

    FIXTURE.runJson("tenant", "erase", "departed");
    assertRefused("departed", "backup", "list", "departed");
    assertThat(REPOSITORY.listNames("tenants")).doesNotContain(id);
    assertThat(REPOSITORY.listNames("keys")).doesNotContain(id);
    assertThat(listNamespaces(Site.REMOTE)).doesNotContain("departed", tenantCopy);
  }

  @Test
  @Order(4)
  void promotedTenantsStayBackedUpWithoutTheSource() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    sourceId = getStatus("shop").path("id").asText();
    cluster.setLinkUp(false);
    putRows(Site.SOURCE, ORDERS, ORDER_COUNT, ORDER_COUNT + 5);
    deleteRow(Site.SOURCE, 7);
    sourceHistory.stop();
    unshippedTime = System.currentTimeMillis();
    // All DataNodes restart, so only a later entry proves that the WAL is complete up to that time.
    deleteRow(Site.SOURCE, 7);
    for (String node : listSourceNodes()) {
      cluster.killNode(node);
    }

    FIXTURE.runJson("standby", "promote", "--all");
    JsonNode promotion = FIXTURE.runJson("standby", "promote", "shop").get(0);
    long syncPoint = Instant.parse(promotion.path("sync_point").asText()).toEpochMilli();
    assertThat(syncPoint + 1000 * promotion.path("loss_seconds").asLong())
        .isGreaterThan(unshippedTime);
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    sourceHistory.check("shop", remote, "shop", Cut.at(syncPoint)).requireValid();
    assertThat(scanCells(Site.REMOTE, ORDERS)).hasSize(ORDER_COUNT);

    promotedHistory = new HistoryWorkload(remote, 12, 200);
    promotedHistory.addTable("shop", "promoted");
    promotedHistory.start();
    putRows(Site.REMOTE, ORDERS, 100, 110);
    putRows(Site.REMOTE, NOTES, 3, 5);
    deleteRow(Site.REMOTE, 9);
    getCli().runIncremental("shop");
    long timeBeforeDelete = System.currentTimeMillis();
    List<String> ordersBeforeDelete = scanCells(Site.REMOTE, ORDERS);
    deleteRow(Site.REMOTE, 10);
    promotedCut =
        TallowCli.parseTime(
            FIXTURE.runJson("backup", "start", "shop", "--incremental", "--wait"), "cut");
    String earlier = getCli().restoreTime("shop", timeBeforeDelete);
    promotedHistory.check("shop", remote, earlier, Cut.at(timeBeforeDelete)).requireValid();
    assertThat(scanCells(Site.REMOTE, TableName.valueOf(earlier, "orders")))
        .isEqualTo(ordersBeforeDelete);
    String restored = getCli().restoreTime("shop", promotedCut);
    promotedHistory.check("shop", remote, restored, Cut.at(promotedCut)).requireValid();
    assertThat(scanCells(Site.REMOTE, TableName.valueOf(restored, "orders")))
        .isEqualTo(scanCells(Site.REMOTE, ORDERS));
    JsonNode status = getStatus("shop");
    assertThat(status.path("promoted").asBoolean()).isTrue();
    assertThat(Instant.parse(status.path("restorable_to").asText()).toEpochMilli())
        .isGreaterThanOrEqualTo(promotedCut);
    assertThat(status.path("primary_site").asText()).isEqualTo("remote");
    JsonNode backups = FIXTURE.runJson("backup", "list", "shop");
    assertThat(backups.findValuesAsText("type")).containsOnlyOnce("full");
    assertThat(backups.findValuesAsText("state")).containsOnly("complete");
    promotedHistory.stop();
  }

  @Test
  @Order(5)
  void fullsOfAPromotedCopyAreExactThroughFlushesAndAReopenedRegion() throws Exception {
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    createTable(Site.REMOTE, ARCHIVE);
    putRows(Site.REMOTE, ARCHIVE, 0, ARCHIVE_ROW_COUNT);
    try (Admin admin = remote.getAdmin();
        OverwrittenTable table =
            new OverwrittenTable(remote, TableName.valueOf("blog:overwritten"))) {
      admin.disableTable(ARCHIVE);
      for (boolean reopensRegion : List.of(false, true)) {
        FutureTask<JsonNode> full =
            new FutureTask<>(() -> FIXTURE.runJson("backup", "start", "blog", "--full", "--wait"));
        new Thread(full).start();
        if (reopensRegion) {
          // The region reopens during the snapshots.
          await()
              .atMost(TIMEOUT)
              .pollInterval(Duration.ofMillis(20))
              .until(
                  () ->
                      full.isDone()
                          || !admin.listSnapshots(Pattern.compile("tallow-full-.*")).isEmpty());
          table.reopenRegion();
        }
        long cut = TallowCli.parseTime(full.get(), "cut");
        table.assertCopyMatches(getCli().restoreTime("blog", cut), cut);
      }
      admin.enableTable(ARCHIVE);
    }
  }

  @Test
  @Order(6)
  void returningSourceIsFencedAndKeepsItsUnshippedWrites() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    cluster.setLinkUp(true);
    cluster.startNode("source-zookeeper-1");
    FIXTURE.waitUntilMasterSessionExpires(Site.SOURCE);
    for (String node : listSourceNodes()) {
      cluster.startNode(node);
    }
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> putRows(Site.SOURCE, NOTES, 50, 51))
                    .hasMessageContaining("is fenced"));
    FIXTURE.runJson("wait", sourceId, "--time", Long.toString(unshippedTime), "--timeout", "4m");

    String restored = getCli().restoreTime(sourceId, unshippedTime);
    sourceHistory
        .check("shop", FIXTURE.getConnection(Site.REMOTE), restored, Cut.at(unshippedTime))
        .requireValid();
    assertThat(scanCells(Site.REMOTE, TableName.valueOf(restored, "orders")))
        .hasSize(ORDER_COUNT + 4);
    assertThat(scanCells(Site.REMOTE, ORDERS)).hasSize(ORDER_COUNT - 2);
  }

  @Test
  @Order(7)
  void failbackSendsOnlyDifferencesAndResumesProtection() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    ClusterStatus.LinkStatus before = cluster.getLinkStatus();
    // Without an agent the source's last changes are unknown, and the copy stays writable.
    cluster.killNode("source-agent-1");
    assertRefused("timed out", "standby", "failback", "shop", "--timeout", "1s");
    putRows(Site.REMOTE, ORDERS, 0, 1);
    List<String> expected = scanShop(Site.REMOTE, "shop");
    cluster.startNode("source-agent-1");
    JsonNode failback = FIXTURE.runJson("standby", "failback", "shop", "--timeout", "4m");

    ClusterStatus.LinkStatus after = cluster.getLinkStatus();
    assertThat(after.bytesToSource() - before.bytesToSource())
        .isLessThan(ORDER_COUNT * VALUE_BYTES / 4);
    assertThat(after.bytesToRemote() - before.bytesToRemote())
        .isLessThan(ORDER_COUNT * VALUE_BYTES / 4);
    assertThat(scanShop(Site.SOURCE, "shop")).isEqualTo(expected);
    String undone =
        getCli()
            .restoreTime(sourceId, TallowCli.parseTime(failback.at("/undone_changes/0"), "cut"));
    assertThat(scanCells(Site.REMOTE, TableName.valueOf(undone, "orders")))
        .hasSize(ORDER_COUNT + 4);
    promotedHistory
        .check(
            "shop", FIXTURE.getConnection(Site.SOURCE), "shop", Cut.at(System.currentTimeMillis()))
        .requireValid();

    putRows(Site.SOURCE, ORDERS, 5, 12);
    long time = waitUntilCurrent("shop");
    expected = scanShop(Site.SOURCE, "shop");
    assertThat(scanShop(Site.REMOTE, "shop")).isEqualTo(expected);
    assertThat(scanShop(Site.REMOTE, getCli().restoreTime("shop", time))).isEqualTo(expected);
    assertRefused(
        "two histories",
        "restore",
        "shop",
        "--time",
        Long.toString(unshippedTime),
        "--to-namespace",
        "refused");
    assertThat(listNamespaces(Site.SOURCE)).noneMatch(name -> name.startsWith("tallow_"));
  }

  @Test
  @Order(8)
  void failbackRebuildsASourceThatLostTheNamespace() throws Exception {
    dropNamespace(NOTES);
    List<String> expected = scanCells(Site.REMOTE, NOTES);
    FutureTask<JsonNode> failback =
        new FutureTask<>(() -> FIXTURE.runJson("standby", "failback", "blog", "--timeout", "4m"));
    long killBytes =
        FIXTURE.getCluster().getLinkStatus().bytesToSource() + ARCHIVE_ROW_COUNT * VALUE_BYTES / 4;
    new Thread(failback).start();
    while (!failback.isDone()) {
      if (FIXTURE.getCluster().getLinkStatus().bytesToSource() > killBytes) {
        // The agent dies while it fetches the archive.
        FIXTURE.getCluster().killNode("source-agent-1");
        FIXTURE.getCluster().startNode("source-agent-1");
        killBytes = Long.MAX_VALUE;
      }
      long startTime = System.currentTimeMillis();
      long startBytes = FIXTURE.getCluster().getLinkStatus().bytesToSource();
      Thread.sleep(1000);
      long sentBytes = FIXTURE.getCluster().getLinkStatus().bytesToSource() - startBytes;
      assertThat(sentBytes)
          .isLessThan(
              RETURN_BYTES_PER_SECOND
                  * (System.currentTimeMillis() - startTime + 1000L * BURST_SECONDS)
                  / 1000);
    }
    failback.get();
    assertThat(scanCells(Site.SOURCE, ARCHIVE)).hasSize(ARCHIVE_ROW_COUNT);
    assertThat(scanCells(Site.SOURCE, NOTES)).hasSize(5).isEqualTo(expected);

    putRows(Site.SOURCE, NOTES, 5, 6);
    waitUntilCurrent("blog");
    assertThat(scanCells(Site.REMOTE, NOTES)).hasSize(6);
    assertThat(REPOSITORY.listNames("tenants")).noneMatch(name -> name.matches("departed@\\d+"));
    FIXTURE.runJson("verify", "shop", "--deep");
  }

  private static TallowCli getCli() {
    return new TallowCli(FIXTURE.getCluster().getConfigFile());
  }

  private static JsonNode getStatus(String tenant) throws Exception {
    return FIXTURE.runJson("status", tenant).path("tenants").get(0);
  }

  private static long waitUntilCurrent(String... tenants) throws Exception {
    long time = System.currentTimeMillis();
    getCli().waitUntilCurrent(List.of(tenants), time, TIMEOUT);
    return time;
  }

  private static void assertRefused(String message, String... arguments) throws Exception {
    CommandResult result = FIXTURE.runCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.stderr()).contains(message);
  }

  private static List<String> listSourceNodes() {
    return FIXTURE.getCluster().getSpec().listNodes().stream()
        .filter(node -> node.site() == Site.SOURCE && node.role() != Role.LINK)
        .map(Node::getName)
        .toList();
  }

  private static List<String> listNamespaces(Site site) throws IOException {
    try (Admin admin = FIXTURE.getConnection(site).getAdmin()) {
      return List.of(admin.listNamespaces());
    }
  }

  private static void createTable(Site site, TableName name) throws IOException {
    try (Admin admin = FIXTURE.getConnection(site).getAdmin()) {
      if (!listNamespaces(site).contains(name.getNamespaceAsString())) {
        admin.createNamespace(NamespaceDescriptor.create(name.getNamespaceAsString()).build());
      }
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build(),
          new byte[][] {Bytes.toBytes(ORDER_COUNT / 2)});
    }
  }

  private static void dropNamespace(TableName onlyTable) throws IOException {
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      admin.disableTable(onlyTable);
      admin.deleteTable(onlyTable);
      admin.deleteNamespace(onlyTable.getNamespaceAsString());
    }
  }

  /** Writes incompressible values to the rows {@code [from, to)}. */
  private static void putRows(Site site, TableName name, int from, int to) throws IOException {
    List<Put> puts = new ArrayList<>();
    for (int row = from; row < to; row++) {
      byte[] value = new byte[VALUE_BYTES];
      ThreadLocalRandom.current().nextBytes(value);
      puts.add(new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, value));
    }
    try (Table table = FIXTURE.getConnection(site).getTable(name)) {
      table.put(puts);
    }
  }

  private static void deleteRow(Site site, int row) throws IOException {
    try (Table table = FIXTURE.getConnection(site).getTable(ORDERS)) {
      table.delete(new Delete(Bytes.toBytes(row)));
    }
  }

  private static List<String> scanShop(Site site, String namespace) throws IOException {
    List<String> cells = new ArrayList<>();
    for (String table : List.of("orders", "history", "promoted")) {
      cells.addAll(scanCells(site, TableName.valueOf(namespace, table)));
    }
    return cells;
  }

  private static List<String> scanCells(Site site, TableName name) throws IOException {
    return CellListing.listCells(FIXTURE.getConnection(site), name);
  }
}
