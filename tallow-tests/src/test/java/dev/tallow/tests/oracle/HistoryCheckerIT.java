package dev.tallow.tests.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.Workload;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.history.MutationKind;
import dev.tallow.workload.history.Outcome;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Validates the checker against stock HBase alone: the source is a correct copy of itself. */
class HistoryCheckerIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(new ClusterSpec().withRegionServers(2).withAgents(0).withServers(0));

  @Test
  void acceptsTheSourceThroughARegionServerCrash() throws Exception {
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    TrafficPlan plan = TrafficPlan.of(5, Shape.BY_ENCODING, 500_000, 1);
    try (HistoryWorkload history = new HistoryWorkload(source, 1, 1000);
        TrafficWorkload traffic = new TrafficWorkload(source, plan)) {
      List<Workload> workloads = List.of(history, traffic);
      for (String tenant : plan.tenants()) {
        history.addTable(tenant, "history");
        traffic.preload(tenant, 1_000_000);
      }
      workloads.forEach(Workload::start);
      waitForRequests(history, 3000);
      FIXTURE.getCluster().killNode("source-regionserver-1");
      waitForRequests(history, 3000);
      long earlierTime = System.currentTimeMillis();
      for (String tenant : plan.tenants()) {
        Workload.checkAll(
                workloads, tenant, source, tenant, Cut.atLeast(System.currentTimeMillis()))
            .requireValid();
      }
      waitForRequests(history, 1000);
      history.stop();
      traffic.stop();

      for (String tenant : plan.tenants()) {
        assertThat(
                Workload.checkAll(
                        workloads, tenant, source, tenant, Cut.at(System.currentTimeMillis() + 1))
                    .requireValid()
                    .rowCount())
            .isPositive();
      }
      String busiest = plan.tenants().get(0);
      for (Workload workload : workloads) {
        assertThat(workload.check(busiest, source, busiest, Cut.at(earlierTime)).isValid())
            .isFalse();
      }
      assertThat(MutationKind.values())
          .allMatch(kind -> history.countRequests(kind, Outcome.ACKNOWLEDGED) > 0);

      // Keys before the first scanned range's hex digits, on a boundary, and after the last one's.
      Cut end = Cut.at(System.currentTimeMillis());
      long rowCount = traffic.checkAllTenants(source, end).requireValid().rowCount();
      try (Table table = source.getTable(TableName.valueOf(busiest, plan.table()))) {
        for (String key : List.of("!", "8000", "~")) {
          byte[] row = Bytes.toBytes(key);
          table.put(new Put(row).addColumn(Bytes.toBytes("d"), row, row));
        }
      }
      CheckResult tampered = traffic.checkAllTenants(source, end);
      assertThat(tampered.rowCount()).isEqualTo(rowCount + 3);
      assertThat(tampered.isValid()).isFalse();
    }
  }

  @Test
  void reportsADroppedAnExtraAndARevertedRow() throws Exception {
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    try (HistoryWorkload history =
            new HistoryWorkload(source, 2, 1000, EnumSet.of(MutationKind.PUT));
        Table table = source.getTable(history.addTable("tampered", "history"))) {
      history.start();
      waitForRequests(history, 1000);
      history.stop();
      Cut cut = Cut.at(System.currentTimeMillis() + 1);
      history.check("tampered", source, "tampered", cut).requireValid();

      List<Result> rows = new ArrayList<>();
      try (ResultScanner scanner = table.getScanner(RecordedTable.createScan())) {
        scanner.forEach(rows::add);
      }
      // The first row is the hottest, so it has many versions.
      Result reverted = rows.get(0);
      byte[] dropped = rows.get(1).getRow();
      Cell newest =
          Collections.max(reverted.listCells(), Comparator.comparingLong(Cell::getTimestamp));
      table.delete(
          new Delete(reverted.getRow())
              .addFamilyVersion(CellUtil.cloneFamily(newest), newest.getTimestamp()));
      table.delete(new Delete(dropped));
      table.put(
          new Put(Bytes.toBytes("extra"))
              .addColumn(CellUtil.cloneFamily(newest), dropped, dropped));

      assertThat(history.check("tampered", source, "tampered", cut).violations())
          .satisfiesExactlyInAnyOrder(
              text ->
                  assertThat(text).contains("row " + Bytes.toString(reverted.getRow()) + " has"),
              text -> assertThat(text).contains("row " + Bytes.toString(dropped) + " has {}"),
              text -> assertThat(text).contains("row extra was never written"));
      assertThat(history.check("tampered", source, "default", cut).toString())
          .contains("is missing");
    }
  }

  private static void waitForRequests(HistoryWorkload history, int count) {
    int expectedCount = history.countRequests(Outcome.ACKNOWLEDGED) + count;
    await()
        .atMost(TIMEOUT)
        .until(() -> history.countRequests(Outcome.ACKNOWLEDGED) >= expectedCount);
  }
}
