package dev.tallow.tests.standby;

import com.google.common.io.Closer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Measures the fixed cost of steps: six servers repeat a target, one row and a mark on each of
 * their threads. Delay the DataNode's {@code fsync} to model a slow host.
 */
class StepRateBenchmark {
  private static final int SERVER_COUNT = 6;
  private static final Duration DURATION = Duration.ofSeconds(12);
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(0)
              .withServers(0)
              .withNodes(Site.REMOTE, Role.REGIONSERVER, 3)
              .withSiteProperty(Site.REMOTE, "hbase.regionserver.handler.count", "30")
              .withSiteProperty(Site.REMOTE, "hbase.regionserver.metahandler.count", "20"));

  @Test
  void measureStepRate() throws Exception {
    try (Closer resources = Closer.create();
        TaskRunner tasks = new TaskRunner()) {
      List<StandbyReplica> replicas = new ArrayList<>();
      for (int index = 0; index < SERVER_COUNT; index++) {
        replicas.add(createReplica(new TenantId("rate" + index, 1), resources));
      }
      for (int threadCount : List.of(16, 128, 512)) {
        long startNanos = System.nanoTime();
        List<Callable<Integer>> calls = new ArrayList<>();
        for (int index = 0; index < threadCount * SERVER_COUNT; index++) {
          StandbyReplica replica = replicas.get(index % SERVER_COUNT);
          calls.add(() -> repeatSteps(replica, startNanos + DURATION.toNanos()));
        }
        int stepCount =
            IoFutures.callAll(calls, tasks.newExecutor("step", calls.size())).stream()
                .reduce(0, Integer::sum);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        System.out.printf(
            "%d threads per server: %.0f steps/s, %.2f s per step%n",
            threadCount, stepCount / seconds, seconds * calls.size() / stepCount);
      }
    }
  }

  private static StandbyReplica createReplica(TenantId tenant, Closer resources)
      throws IOException {
    Settings settings =
        new Settings(
            Map.of("remote.hbase-config", FIXTURE.getCluster().getDirectory() + "/conf/remote"));
    HBaseSite site = resources.register(HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG));
    StandbyReplica replica =
        resources.register(resources.register(new HBaseStandby(site)).claim(tenant, 1));
    replica.createTable(
        SchemaConverter.fromHBase(
            TableDescriptorBuilder.newBuilder(TableName.valueOf(tenant.name(), "data"))
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build()),
        List.of(Bytes.toBytes("5"), Bytes.toBytes("a")));
    return replica;
  }

  private static int repeatSteps(StandbyReplica replica, long deadlineNanos) throws IOException {
    int stepCount = 0;
    for (; System.nanoTime() - deadlineNanos < 0; stepCount++) {
      long time = System.currentTimeMillis();
      byte[] row = Bytes.toBytes(UUID.randomUUID().toString());
      replica.recordTarget(StandbyCluster.Target.ofShortStep(time - 1, time));
      replica.writeCells(
          "data",
          List.of(new Cell(row, FAMILY, FAMILY, time, CellType.PUT, row, Cell.EMPTY, 0, 0)));
      replica.advanceMark(0, time);
    }
    return stepCount;
  }
}
