package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Workload;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Capture after every agent was down, with more WAL than the batches may hold. */
class CaptureBacklogIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String TENANT = "acme";
  private static final String AGENT = "source-agent-1";

  /** Batches get 30 MB of this cap, and the backlog has more than 60 MB. */
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(2)
              .withSetting("log.cap", "300MB")
              .withSetting("capture.shards", "2"));

  @Test
  void cutsInsideTheBacklogRestoreExactlyAlthoughRegionsMoved() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    TrafficPlan plan = new TrafficPlan(List.of(TENANT), "data", List.of(Shape.JSON), 30_000, 1);
    try (TrafficWorkload traffic = new TrafficWorkload(source, plan);
        HistoryWorkload history = new HistoryWorkload(source, 1, 200);
        Admin admin = source.getAdmin()) {
      TableName table = history.addTable(TENANT, "history");
      history.start();
      cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), TIMEOUT);

      cluster.killNode(AGENT);
      List<Long> cuts = new ArrayList<>();
      for (int round = 0; round < 3; round++) {
        for (RegionInfo region : admin.getRegions(table)) {
          admin.move(region.getEncodedNameAsBytes());
        }
        cuts.add(System.currentTimeMillis());
        traffic.preload(TENANT, 20_000_000L * (round + 1));
      }
      history.stop();
      cuts.add(System.currentTimeMillis() + 1);
      cluster.startNode(AGENT);
      cli.waitUntilCurrent(List.of(TENANT), cuts.get(cuts.size() - 1), TIMEOUT);

      assertThat(cli.listBackups(TENANT)).as("no re-baseline").hasSize(1);
      Connection remote = FIXTURE.getConnection(Site.REMOTE);
      for (long cut : cuts) {
        String namespace = cli.restoreTime(TENANT, cut);
        CheckResult result =
            Workload.checkAll(List.of(history, traffic), TENANT, remote, namespace, Cut.at(cut));
        assertThat(result.requireValid().rowCount()).isPositive();
      }
    }
  }
}
