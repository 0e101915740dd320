package dev.tallow.tests.speed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Kills the source site under load, and times {@code standby promote --all} until the remote site
 * has accepted a write of every tenant. Run it with {@code -Dit.test=PromotionBenchmark}.
 */
class PromotionBenchmark {
  @RegisterExtension
  static final ClusterFixture FIXTURE = new ClusterFixture(new ClusterSpec().withServers(2));

  private static final int TENANT_COUNT = Integer.getInteger("promotion.tenants", 400);

  @Test
  void measurePromotion() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    TrafficPlan plan = TrafficPlan.of(TENANT_COUNT, List.of(Shape.JSON), 1_000_000, 1);
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    TrafficWorkload traffic = new TrafficWorkload(FIXTURE.getConnection(Site.SOURCE), plan);
    cli.waitUntilCurrent(plan.tenants(), System.currentTimeMillis(), Duration.ofMinutes(30));
    traffic.start();
    Thread.sleep(20_000);
    cluster.setLinkUp(false);
    traffic.stop();
    for (Node node : cluster.getSpec().listNodes()) {
      if (node.site() == Site.SOURCE && node.role() != Role.LINK) {
        cluster.killNode(node.getName());
      }
    }

    long startTime = System.currentTimeMillis();
    assertThat(cli.runJson("standby", "promote", "--all").findValuesAsText("tenant"))
        .containsAll(plan.tenants());
    long promotedTime = System.currentTimeMillis();
    try (Admin admin = remote.getAdmin()) {
      for (var descriptor : admin.listTableDescriptors(Pattern.compile("tenant\\d+:.*"))) {
        TableName name = descriptor.getTableName();
        try (Table table = remote.getTable(name)) {
          byte[] probe = Bytes.toBytes("probe");
          table.put(
              new Put(probe).addColumn(descriptor.getColumnFamilies()[0].getName(), probe, probe));
        }
      }
    }
    System.out.printf(
        "BENCHMARK %d tenants: promoted after %d ms, all written after %d ms%n",
        TENANT_COUNT, promotedTime - startTime, System.currentTimeMillis() - startTime);
  }
}
