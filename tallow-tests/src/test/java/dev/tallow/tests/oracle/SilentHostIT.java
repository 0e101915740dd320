package dev.tallow.tests.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.SiteSettings;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.HistoryWorkload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Recovery points advance while nodes of the source are paused. They are its only RegionServer and
 * master, so no recovery of HBase's can end the wait instead.
 */
class SilentHostIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String TENANT = NameNodeFailoverIT.TENANT;
  private static final String REGION_SERVER = "source-regionserver-1";

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(2)
              .withServers(2)
              .withSetting(
                  SiteSettings.SESSION_TIMEOUT.key(), SiteSettings.SESSION_TIMEOUT.defaultValue())
              .withNodes(Site.SOURCE, Role.DATANODE, 2)
              .withSiteProperty(Site.SOURCE, "zookeeper.session.timeout", "120000"));

  @Test
  void cutsInsideEachPauseAreRestorableBeforeItEnds() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    try (HistoryWorkload history =
        new HistoryWorkload(FIXTURE.getConnection(Site.SOURCE), 1, 100)) {
      history.addTable(TENANT, "history");
      history.start();
      List<Long> cuts = new ArrayList<>();
      for (List<String> nodes :
          List.of(
              List.of(REGION_SERVER),
              List.of(REGION_SERVER, "source-datanode-1", "source-master-1"),
              // One of these has the tenant's owners, which resume after the others took over.
              List.of("source-agent-1", "remote-server-1"),
              List.of("source-agent-2", "remote-server-2"))) {
        NameNodeFailoverIT.waitUntilNewWritesAreCurrent(cli, history);
        for (String node : nodes) {
          cluster.pauseNode(node);
        }
        long cut = System.currentTimeMillis();
        cuts.add(cut);
        cli.waitUntilCurrent(List.of(TENANT), cut, TIMEOUT);
        for (String node : nodes) {
          cluster.resumeNode(node);
        }
      }
      NameNodeFailoverIT.waitUntilNewWritesAreCurrent(cli, history);
      history.stop();
      long endTime = System.currentTimeMillis() + 1;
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
}
