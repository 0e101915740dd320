package dev.tallow.tests.recovery;

import static dev.tallow.tests.recovery.RevertCases.markTime;
import static dev.tallow.tests.recovery.RevertCases.newFamily;
import static dev.tallow.tests.recovery.RevertCases.putRows;
import static dev.tallow.tests.recovery.RevertCases.readValues;
import static org.apache.hadoop.hbase.util.Bytes.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.rpc.api.RevertView;
import dev.tallow.tests.harness.ClusterFixture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Table;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Compares reverts with the table's history without the range's writes. */
class RevertModelIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec().withRegionServers(1).withSetting("log.seal-interval", "1s"));

  private static final long FIRST_SEED = Long.getLong("revert.seed", 1);
  private static final int SEED_COUNT = Integer.getInteger("revert.seeds", 4);
  private static final int THREAD_COUNT = 12;

  private static RevertCases reverts;
  private static Connection connection;

  @BeforeAll
  static void createTenant() throws Exception {
    reverts = new RevertCases(FIXTURE);
    connection = FIXTURE.registerClient(reverts.connectWithTags());
  }

  @Test
  void revertsOfRandomHistoriesMatchTheModel() throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      Map<Long, Future<List<String>>> results = new TreeMap<>();
      for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
        long currentSeed = seed;
        results.put(seed, executor.submit(() -> checkSeed(currentSeed)));
      }
      List<String> violations = new ArrayList<>();
      for (var result : results.entrySet()) {
        for (String text : result.getValue().get()) {
          violations.add("-Drevert.seed=%d: %s".formatted(result.getKey(), text));
          System.out.println(violations.get(violations.size() - 1));
        }
      }
      assertThat(violations.stream().limit(10)).as("%d violations", violations.size()).isEmpty();
    } finally {
      executor.shutdownNow();
    }
  }

  /** No client can write or delete a version at the timestamp Long.MAX_VALUE. */
  @Test
  void loadedCellWithTheGreatestTimestampIsAConflictAndCostsNoLaterPut() throws Exception {
    try (Table table = reverts.createTable("greatest", newFamily("d").setMaxVersions(4))) {
      putRows(table, 0, 2, "earlier");
      long from = markTime();
      putRows(table, 1, 2, "mistaken");
      loadAtGreatestTimestamp(table, 2);
      long to = markTime();
      putRows(table, 1, 2, "later");
      Map<String, List<String>> before = readValues(table);

      RevertView job = runRevert(table, from, to);

      assertThat(readValues(table)).isEqualTo(before);
      assertThat(job.conflictCount()).isEqualTo(2);
    }
  }

  @Test
  void truncatedCellWithTheGreatestTimestampReturnsAsTheNewestVersion() throws Exception {
    try (Admin admin = connection.getAdmin();
        Table table = reverts.createTable("greatest_truncated", newFamily("d"))) {
      loadAtGreatestTimestamp(table, 1);
      long from = markTime();
      admin.disableTable(table.getName());
      admin.truncateTable(table.getName(), false);
      long to = markTime();

      runRevert(table, from, to);
      assertThat(runRevert(table, from, to).conflictCount()).isZero();
      putRows(table, 0, 1, "later");

      assertThat(readValues(table).values()).containsExactly(List.of("loaded"));
    }
  }

  private static RevertView runRevert(Table table, long from, long to) throws Exception {
    RevertClient client = new RevertClient(FIXTURE.getCluster(), table.getName());
    return client.requireCompletion(client.startJob(from, to, "", false));
  }

  private static void loadAtGreatestTimestamp(Table table, int rowCount) throws Exception {
    List<Cell> cells = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      cells.add(
          new KeyValue(
              RevertCases.formatRow(index),
              toBytes("d"),
              toBytes("q"),
              Long.MAX_VALUE,
              toBytes("loaded")));
    }
    RandomHistory.loadCells(connection, table.getName(), cells);
  }

  private static List<String> checkSeed(long seed) throws Exception {
    String tenant = "seed" + seed;
    try (Admin admin = connection.getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(tenant).build());
      new TallowCli(FIXTURE.getCluster().getConfigFile())
          .waitUntilCurrent(List.of(tenant), markTime(), RevertClient.TIMEOUT);
      RevertClient client = new RevertClient(FIXTURE.getCluster(), TableName.valueOf(tenant, "t"));
      return new RevertModelCheck(connection, client, seed).runChecks();
    }
  }
}
