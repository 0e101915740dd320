package dev.tallow.tests.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import dev.tallow.tests.harness.SourceComparison;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * P1 to P4 while net changes precede their backfill. Three tenants share one outage; then one loses
 * its backfill to the cap, one receives it through a second outage, and one loses its source.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NetChangesIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String EVICTED = "evicted";
  private static final String FILLED = "filled";
  private static final String PROMOTED = "promoted";
  private static final List<String> TENANTS = List.of(EVICTED, FILLED, PROMOTED);
  private static final String HOT_TABLE = "hot";
  private static final byte[] FAMILY = {'f'};
  private static final int VALUE_BYTES = 20_000;
  private static final int BACKLOG_BYTES = 40_000_000;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(new ClusterSpec().withAgents(1).withServers(1));

  private static DevCluster cluster;
  private static TallowCli cli;
  private static HistoryWorkload history;
  private static long outageMiddle;
  private static long outageEnd;

  @BeforeAll
  static void shipNetChanges() throws Exception {
    cluster = FIXTURE.getCluster();
    cli = new TallowCli(cluster.getConfigFile());
    history =
        FIXTURE.registerClient(new HistoryWorkload(FIXTURE.getConnection(Site.SOURCE), 1, 150));
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      for (String tenant : TENANTS) {
        history.addTable(tenant, "history");
        admin.createTable(
            TableDescriptorBuilder.newBuilder(TableName.valueOf(tenant, HOT_TABLE))
                .setColumnFamily(createFamily(3))
                .build());
      }
      history.start();
      cli.waitUntilCurrent(TENANTS, System.currentTimeMillis(), TIMEOUT);

      cluster.setLinkUp(false);
      cluster.setLinkMbps(2);
      admin.modifyColumnFamily(TableName.valueOf(FILLED, HOT_TABLE), createFamily(2));
      // The head of a queue is never divided, so it must not hold the hot rows.
      waitForQueues(state -> state.queue().size() > 1);
      overwriteHotRows();
      outageMiddle = System.currentTimeMillis();
      for (String tenant : TENANTS) {
        admin.flush(TableName.valueOf(tenant, "history"));
        admin.majorCompact(TableName.valueOf(tenant, "history"));
      }
      overwriteHotRows();
    }
    outageEnd = System.currentTimeMillis();
    waitForQueues(
        state -> state.sealedTo() > outageEnd && state.getQueuedBytes() < BACKLOG_BYTES / 40);
    cluster.setLinkUp(true);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Maps.filterKeys(cli.getStatus(), TENANTS::contains).values().stream()
                    .allMatch(tenant -> tenant.restorableTo() > outageEnd));
    FIXTURE.runJson("tenant", "pause", PROMOTED);
  }

  private static ColumnFamilyDescriptor createFamily(int maxVersions) {
    return ColumnFamilyDescriptorBuilder.newBuilder(FAMILY).setMaxVersions(maxVersions).build();
  }

  private static void waitForQueues(Predicate<SpoolState> condition) throws IOException {
    Spool spool = FIXTURE.openSpool();
    for (String tenant : TENANTS) {
      await().atMost(TIMEOUT).until(spool.open(tenant)::refresh, condition);
    }
  }

  /** Writes half of each tenant's backlog to four rows. */
  private static void overwriteHotRows() throws IOException {
    for (String tenant : TENANTS) {
      try (Table table =
          FIXTURE.getConnection(Site.SOURCE).getTable(TableName.valueOf(tenant, HOT_TABLE))) {
        for (int index = 0; index < BACKLOG_BYTES / 2 / VALUE_BYTES; index++) {
          byte[] value = new byte[VALUE_BYTES];
          ThreadLocalRandom.current().nextBytes(value);
          table.put(new Put(new byte[] {(byte) (index % 4)}).addColumn(FAMILY, FAMILY, value));
        }
      }
    }
  }

  private static JsonNode readStatus(String tenant) throws IOException, InterruptedException {
    return FIXTURE.runJson("status", tenant).path("tenants").get(0);
  }

  /** Requires the content of {@code cut}, which follows the last write to the hot rows. */
  private static void assertExactCopy(String tenant, String namespace, long cut) throws Exception {
    history
        .check(tenant, FIXTURE.getConnection(Site.REMOTE), namespace, Cut.at(cut))
        .requireValid();
    assertThat(
            SourceComparison.requireEqualRows(
                FIXTURE, TableName.valueOf(tenant, HOT_TABLE), namespace))
        .isEqualTo(4);
  }

  private static void assertOnlyRecoveryPointRestores(String tenant, String refusalCause)
      throws Exception {
    long cut = cli.getStatus().get(tenant).restorableTo();
    assertExactCopy(tenant, cli.restoreTime(tenant, cut), cut);
    CommandResult refusal =
        FIXTURE.runCommand(
            "restore", tenant, "--time", Long.toString(outageMiddle), "--to-namespace", "refused");
    assertThat(refusal.exitCode()).isOne();
    assertThat(refusal.stderr()).contains(refusalCause);
  }

  @Test
  @Order(1)
  void netChangesRestoreWhileTheOutageIsPending() throws Exception {
    assertOnlyRecoveryPointRestores(FILLED, "is pending");

    JsonNode status = readStatus(FILLED);
    long watermark = TallowCli.parseTime(status.path("backfill"), "watermark");
    assertThat(watermark).isPositive().isLessThan(outageMiddle);
    assertThat(TallowCli.parseTime(status, "sync_point")).isLessThanOrEqualTo(watermark);
    assertThat(status.path("state").asText()).isEqualTo("catching_up");
    assertThat(
            FIXTURE
                .runCommand(
                    "wait", FILLED, "--time", Long.toString(outageMiddle), "--timeout", "1s")
                .exitCode())
        .isOne();
  }

  @Test
  @Order(2)
  void capBreachLosesOnlyThePendingTimes() throws Exception {
    long cut = cli.getStatus().get(EVICTED).restorableTo();

    cluster.updateSetting("tenants." + EVICTED + ".log-cap", "5MB");

    await().atMost(TIMEOUT).until(() -> !readStatus(EVICTED).hasNonNull("backfill"));
    assertThat(FIXTURE.runJson("events", "--tenant", EVICTED))
        .filteredOn(event -> event.path("type").asText().equals("cap_breach"))
        .singleElement()
        .satisfies(
            event ->
                assertThat(outageMiddle)
                    .isStrictlyBetween(
                        TallowCli.parseTime(event, "gap_from"),
                        TallowCli.parseTime(event, "gap_to")));
    assertExactCopy(EVICTED, cli.restoreTime(EVICTED, cut), cut);
    assertOnlyRecoveryPointRestores(EVICTED, "lies in a gap");
  }

  @Test
  @Order(3)
  void backfillSurvivesASecondOutageAndRestarts() throws Exception {
    cluster.setLinkUp(false);
    for (String node : List.of("source-agent-1", "remote-server-1")) {
      cluster.killNode(node);
      cluster.startNode(node);
    }
    cluster.setLinkMbps(200);
    cluster.setLinkUp(true);

    long time = System.currentTimeMillis();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> cli.getStatus().containsKey(FILLED));
    cli.waitUntilCurrent(List.of(FILLED, EVICTED), time, TIMEOUT);
    FIXTURE.assertRestoresExactly(history, FILLED, outageMiddle);
    assertExactCopy(FILLED, cli.restoreTime(FILLED, outageEnd), outageEnd);
    for (String tenant : List.of(FILLED, EVICTED)) {
      history
          .check(tenant, FIXTURE.getConnection(Site.REMOTE), tenant, Cut.atLeast(time))
          .requireValid();
    }
    await().atMost(TIMEOUT).until(() -> countCompleteFulls(EVICTED) == 2);
    assertThat(countCompleteFulls(FILLED)).isOne();
  }

  private static long countCompleteFulls(String tenant) throws IOException, InterruptedException {
    return cli.listBackups(tenant).stream()
        .filter(backup -> backup.type().equals("full") && backup.isComplete())
        .count();
  }

  @Test
  @Order(4)
  void promotionWithoutTheSourceReachesTheRecoveryPoint() throws Exception {
    history.stop();
    cluster.killNode("source-agent-1");
    JsonNode status = readStatus(PROMOTED);
    assertThat(status.hasNonNull("backfill")).isTrue();

    FIXTURE.runJson("standby", "promote", PROMOTED);

    assertExactCopy(PROMOTED, PROMOTED, TallowCli.parseTime(status, "restorable_to"));
  }
}
