package dev.tallow.tests.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.source.sequence.PartExchange;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Workload;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Capture of a backlog that exceeds the batches, and of what the flushes of moving regions do. */
class CaptureBacklogIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String TENANT = "acme";
  private static final List<String> AGENTS = List.of("source-agent-1", "source-agent-2");

  /** Batches get 30 MB of this cap, and the backlog has more than 60 MB. */
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(2)
              .withAgents(AGENTS.size())
              .withSetting("log.job-threshold", "1kB")
              .withSetting("log.cap", "300MB")
              .withSetting("capture.shards", "2"));

  @Test
  void aFlushKeepsTheTombstoneBehindAnExcessVersion() throws Exception {
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    TallowCli cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
    List<String> tenants = List.of("flushed");
    TableName name = TableName.valueOf("flushed", "t");
    byte[] key = {'k'};
    try (Admin admin = source.getAdmin();
        Table table = source.getTable(name)) {
      admin.createNamespace(NamespaceDescriptor.create("flushed").build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(name)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(key))
              .build());
      table.put(new Put(key).addColumn(key, key, 1, key));
      admin.flush(name);
      cli.waitUntilCurrent(tenants, System.currentTimeMillis(), TIMEOUT);
      table.delete(new Delete(key).addColumns(key, key, 2));
      table.put(new Put(key).addColumn(key, key, 3, key).addColumn(key, key, 4, key));
      cli.waitUntilCurrent(tenants, System.currentTimeMillis() + 1, TIMEOUT);
      admin.flush(name);
      table.delete(new Delete(key).addColumn(key, key, 4));
      table.put(new Put(key).addColumn(key, key, 2, key));
    }
    long cut = System.currentTimeMillis() + 1;
    cli.waitUntilCurrent(tenants, cut, TIMEOUT);

    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    TableName restored = TableName.valueOf(cli.restoreTime("flushed", cut), "t");
    assertThat(readTimestamps(source, name, key)).as("source").isEmpty();
    assertThat(readTimestamps(remote, restored, key)).as("restore").isEmpty();
    assertThat(readTimestamps(remote, name, key)).as("standby").isEmpty();
  }

  private static List<Long> readTimestamps(Connection connection, TableName name, byte[] key)
      throws IOException {
    try (Table table = connection.getTable(name)) {
      return table.get(new Get(key)).getColumnCells(key, key).stream()
          .map(cell -> cell.getTimestamp())
          .toList();
    }
  }

  private static void startAgentsTogether(DevCluster cluster) throws IOException {
    List<Callable<String>> starts = new ArrayList<>();
    for (String agent : AGENTS) {
      starts.add(
          () -> {
            cluster.startNode(agent);
            return agent;
          });
    }
    IoFutures.callAll(starts, task -> new Thread(task).start());
  }

  @Test
  void cutsInsideTheBacklogRestoreExactlyAlthoughRegionsMoved() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    TrafficPlan plan = new TrafficPlan(List.of(TENANT), "data", List.of(Shape.BLOB), 30_000, 1);
    try (TrafficWorkload traffic = new TrafficWorkload(source, plan);
        HistoryWorkload history = new HistoryWorkload(source, 1, 200);
        Admin admin = source.getAdmin()) {
      TableName table = history.addTable(TENANT, "history");
      history.start();
      cli.waitUntilCurrent(List.of(TENANT), System.currentTimeMillis(), TIMEOUT);

      for (String agent : AGENTS) {
        cluster.killNode(agent);
      }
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
      startAgentsTogether(cluster);
      cli.waitUntilCurrent(List.of(TENANT), cuts.get(cuts.size() - 1), TIMEOUT);

      assertThat(cli.listBackups(TENANT)).as("no re-baseline").hasSize(1);
      ObjectStore spool =
          ObjectStores.open(cluster.getSpoolUri(), cluster.loadConfiguration(Site.SOURCE));
      assertThat(spool.list(PartExchange.DIRECTORY)).as("inboxes of the agents").isNotEmpty();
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
