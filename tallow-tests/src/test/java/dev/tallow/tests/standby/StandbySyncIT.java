package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.work.Task;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The standby of a real source, through faults at the remote site and promotion. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StandbySyncIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withServers(2)
              .withNodes(Site.REMOTE, Role.REGIONSERVER, 2)
              .withSetting("node.session-timeout", "5s")
              .withSetting("standby.job-threshold", "1MB")
              .withSetting("log.seal-interval", "1s"));

  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final TableName TABLE = TableName.valueOf("shop", "orders");

  private static long waitForStandby(String tenant) throws Exception {
    long time = System.currentTimeMillis();
    FIXTURE.runJson(
        "wait", tenant, "--time", Long.toString(time), "--consumer", "standby", "--timeout", "3m");
    return time;
  }

  private static Put createPut(String row, long timestamp) {
    return new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, timestamp, Bytes.toBytes(row));
  }

  private static List<String> scanRows(Site site) throws IOException {
    List<String> rows = new ArrayList<>();
    try (Table table = FIXTURE.getConnection(site).getTable(TABLE);
        ResultScanner scanner = table.getScanner(new Scan().readAllVersions())) {
      scanner.forEach(
          result ->
              result
                  .listCells()
                  .forEach(
                      cell ->
                          rows.add(Bytes.toString(result.getRow()) + "@" + cell.getTimestamp())));
    }
    return rows;
  }

  private static void assertRowsAtBothSites(String... expected) throws Exception {
    waitForStandby("shop");
    assertThat(scanRows(Site.SOURCE)).containsExactly(expected);
    assertThat(scanRows(Site.REMOTE)).containsExactly(expected);
  }

  @Test
  @Order(1)
  void followsPurgesCellTtlsBulkLoadsAndTruncation() throws Exception {
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    try (Admin admin = source.getAdmin();
        Table table = source.getTable(TABLE);
        HBaseSite site =
            HBaseSite.load(
                new Settings(
                    Map.of(
                        "source.hbase-config",
                        FIXTURE.getCluster().getDirectory() + "/conf/source")),
                SiteSettings.SOURCE_HBASE_CONFIG)) {
      admin.createNamespace(NamespaceDescriptor.create("shop").build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build());
      table.put(createPut("kept", 1));
      assertRowsAtBothSites("kept@1");

      table.delete(new Delete(Bytes.toBytes("backdated"), 100));
      table.put(createPut("backdated", 60));
      table.put(createPut("expired", 1).setTTL(1000));
      assertRowsAtBothSites("kept@1");

      admin.flush(TABLE);
      admin.majorCompact(TABLE);
      await().atMost(Duration.ofMinutes(2)).until(() -> !hasRawCells(table, "backdated"));
      table.put(createPut("backdated", 50));
      Cell loaded =
          new Cell(
              Bytes.toBytes("loaded"), FAMILY, FAMILY, 7, CellType.PUT, FAMILY, Cell.EMPTY, 0, 0);
      new TableLoader(site).load(TABLE, CellCursor.of(List.of(loaded)));
      assertRowsAtBothSites("backdated@50", "kept@1", "loaded@7");

      admin.disableTable(TABLE);
      admin.truncateTable(TABLE, true);
      table.put(createPut("new", 2));
      assertRowsAtBothSites("new@2");
    }
    assertThat(FIXTURE.runJson("events", "--tenant", "shop").findValuesAsText("consumer"))
        .doesNotContain("standby");
  }

  @Test
  @Order(0)
  void bothServersApplyALargeStep() throws Exception {
    TableName name = TableName.valueOf("large", "t");
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    AtomicInteger round = new AtomicInteger();
    // 100 rows exceed a frame, which the tenant's server applies alone from memory.
    int valueBytes = LogFrame.MAX_BYTES / 80;
    try (Admin admin = source.getAdmin();
        Table table = source.getTable(name)) {
      admin.createNamespace(NamespaceDescriptor.create("large").build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build());
      // The tenant's server takes every share that the other one has not claimed in time.
      await()
          .atMost(Duration.ofMinutes(5))
          .until(
              () -> {
                byte[] value = Bytes.padTail(Bytes.toBytes(round.incrementAndGet()), valueBytes);
                table.put(
                    IntStream.range(0, 100)
                        .mapToObj(
                            row -> new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, value))
                        .toList());
                waitForStandby("large");
                return hasRunShares("remote-server-1", "large")
                    && hasRunShares("remote-server-2", "large");
              });
    }
    try (Table table = FIXTURE.getConnection(Site.REMOTE).getTable(name);
        ResultScanner rows = table.getScanner(new Scan())) {
      assertThat(Lists.newArrayList(rows))
          .hasSize(100)
          .allMatch(row -> Bytes.toInt(row.value()) == round.get());
    }
  }

  private static boolean hasRunShares(String server, String tenant) throws IOException {
    return Files.readString(FIXTURE.getCluster().getLogFile(server))
        .contains("running shares of a standby step of " + tenant);
  }

  private static boolean hasRawCells(Table table, String row) throws IOException {
    byte[] key = Bytes.toBytes(row);
    try (ResultScanner scanner =
        table.getScanner(new Scan().setRaw(true).withStartRow(key).withStopRow(key, true))) {
      return scanner.next() != null;
    }
  }

  @Test
  @Order(1)
  void lostWalReloadsItsTableAndACrashDoesNot() throws Exception {
    new LostWalCase(FIXTURE).checkCrashes();
  }

  @Test
  @Order(2)
  void p4HoldsWhileRemoteProcessesPauseAndDie() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    List<String> tenants = List.of("alpha", "beta", "gamma");
    try (HistoryWorkload history =
        new HistoryWorkload(FIXTURE.getConnection(Site.SOURCE), 7, 200)) {
      for (String tenant : tenants) {
        history.addTable(tenant, "t");
      }
      history.start();
      List<Task> faults =
          List.of(
              () -> {},
              () -> cluster.pauseNode("remote-server-2"),
              () -> {
                cluster.resumeNode("remote-server-2");
                cluster.killNode("remote-regionserver-1");
              },
              () -> cluster.killNode("remote-server-2"));
      for (Task fault : faults) {
        fault.run();
        for (String tenant : tenants) {
          history.check(tenant, remote, tenant, Cut.atLeast(waitForStandby(tenant))).requireValid();
        }
      }
      history.stop();
      for (String tenant : tenants) {
        history.check(tenant, remote, tenant, Cut.at(waitForStandby(tenant))).requireValid();
      }
    }
  }

  @Test
  @Order(3)
  void plannedPromotionLosesNoAcknowledgedChange() throws Exception {
    new PlannedPromotionCase(FIXTURE).checkPromotionAndFailback();
  }

  @Test
  @Order(3)
  void switchoversLoseNoAcknowledgedWriteAndKeepTheChain() throws Exception {
    SwitchoverCase tenant = new SwitchoverCase(FIXTURE);
    tenant.checkBothDirections();
    tenant.checkForcedPromotionAndFailback();
  }

  @Test
  @Order(3)
  void erasureDeletesAFencedCopyAndTheSnapshotsOfARejoin() throws Exception {
    new FencedErasureCase(FIXTURE).checkErasure();
  }

  @Test
  @Order(4)
  void processesOfAnotherClusterAreRefusedUntilAnOperatorBindsIt() throws Exception {
    new OtherClusterCase(FIXTURE).checkRefusals();
    new OtherClusterCase(FIXTURE).checkRebinding();
    waitForStandby("default");
  }

  @Test
  @Order(5)
  void promotesWithTheSourceSiteDestroyed() throws Exception {
    long syncTime = waitForStandby("shop");
    for (Node node : FIXTURE.getCluster().getSpec().listNodes()) {
      if (node.site() == Site.SOURCE) {
        FIXTURE.getCluster().killNode(node.getName());
      }
    }
    try (Table table = FIXTURE.getConnection(Site.REMOTE).getTable(TABLE)) {
      FIXTURE.runJson("standby", "promote", "shop", "--dry-run", "--keep-copy");
      assertThatThrownBy(() -> table.put(createPut("promoted", 3)))
          .hasMessageContaining("read-only");
      JsonNode promotions = FIXTURE.runJson("standby", "promote", "--all");
      assertThat(promotions.findValuesAsText("tenant")).contains("shop");
      assertThat(promotions.findValuesAsText("promoted")).containsOnly("true");
      assertThat(promotions.findValuesAsText("source_drained")).containsOnly("false");
      JsonNode repeated = FIXTURE.runJson("standby", "promote", "shop").get(0);
      assertThat(Instant.parse(repeated.get("sync_point").asText()).toEpochMilli())
          .isGreaterThanOrEqualTo(syncTime);
      table.put(createPut("promoted", 3));
    }
    assertThat(scanRows(Site.REMOTE)).containsExactly("new@2", "promoted@3");
  }
}
