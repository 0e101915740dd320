package dev.tallow.tests.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.history.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hdfs.HAUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sites with NameNode HA, whose spool and repository URIs name a nameservice. */
class NameNodeFailoverIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  static final String TENANT = "acme";

  @RegisterExtension
  static final ClusterFixture FIXTURE = new ClusterFixture(new ClusterSpec().withNameNodeHa());

  @Test
  void failoversAtBothSitesLeaveNoGap() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    try (HistoryWorkload history =
        new HistoryWorkload(FIXTURE.getConnection(Site.SOURCE), 1, 100)) {
      history.addTable(TENANT, "history");
      history.start();
      waitUntilNewWritesAreCurrent(cli, history);

      // The second round fails over to the NameNodes that the first one killed and restarted.
      List<Long> cuts = new ArrayList<>();
      for (int round = 0; round < 2; round++) {
        List<String> killedNodes =
            List.of(findActiveNameNode(Site.SOURCE), findActiveNameNode(Site.REMOTE));
        for (String node : killedNodes) {
          cluster.killNode(node);
        }
        cuts.add(System.currentTimeMillis());
        waitUntilNewWritesAreCurrent(cli, history);
        cluster.startStoppedNodes();
      }
      history.stop();
      long endTime = System.currentTimeMillis() + 1;
      cuts.add(endTime);
      cli.waitUntilCurrent(List.of(TENANT), endTime, TIMEOUT);

      history
          .check(TENANT, FIXTURE.getConnection(Site.REMOTE), TENANT, Cut.at(endTime))
          .requireValid();
      for (long cut : cuts) {
        FIXTURE.assertRestoresExactly(history, TENANT, cut);
      }
      assertThat(cli.runJson("events", "--tenant", TENANT).findValuesAsText("type"))
          .doesNotContain("capture_loss", "repository_loss", "rebaseline");
    }
  }

  static void waitUntilNewWritesAreCurrent(TallowCli cli, HistoryWorkload history)
      throws IOException, InterruptedException {
    int expectedCount = history.countRequests(Outcome.ACKNOWLEDGED) + 200;
    await()
        .atMost(TIMEOUT)
        .until(() -> history.countRequests(Outcome.ACKNOWLEDGED) >= expectedCount);
    cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), TIMEOUT);
  }

  private static String findActiveNameNode(Site site) throws IOException {
    DevCluster cluster = FIXTURE.getCluster();
    try (FileSystem hdfs = FileSystem.newInstance(cluster.loadConfiguration(site))) {
      int port = HAUtil.getAddressOfActive(hdfs).getPort();
      return cluster.getSpec().listNodes(site, Role.NAMENODE).stream()
          .filter(node -> node.port() == port)
          .map(Node::getName)
          .findFirst()
          .orElseThrow();
    }
  }
}
