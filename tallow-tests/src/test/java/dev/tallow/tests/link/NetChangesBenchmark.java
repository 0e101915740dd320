package dev.tallow.tests.link;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.RateLimiter;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.store.IoFutures;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.SourceComparison;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Times the catch-up of each {@link BacklogTraffic} on a real cluster, oldest first and net changes
 * first. All tenants write during one outage, and then each has the link to itself.
 */
class NetChangesBenchmark {
  private static final Duration TIMEOUT = Duration.ofMinutes(20);
  private static final int LINK_MBPS = Integer.getInteger("benchmark.link-mbps", 4);
  private static final int OUTAGE_SECONDS = Integer.getInteger("benchmark.outage-seconds", 80);
  private static final int STEPS_PER_SECOND = Integer.getInteger("benchmark.steps-per-second", 200);

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(new ClusterSpec().withAgents(1).withServers(1));

  private record Tenant(BacklogTraffic traffic, boolean netFirst) {
    String getName() {
      return traffic.name().toLowerCase(Locale.ROOT) + (netFirst ? "_net" : "_oldest");
    }

    TableName getTable() {
      return TableName.valueOf(getName(), "data");
    }
  }

  @Test
  void measureCatchUp() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    TallowCli cli = new TallowCli(cluster.getConfigFile());
    List<Tenant> tenants =
        Stream.of(BacklogTraffic.values())
            .flatMap(traffic -> Stream.of(new Tenant(traffic, false), new Tenant(traffic, true)))
            .toList();
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      for (Tenant tenant : tenants) {
        cluster.updateSetting(
            "tenants." + tenant.getName() + ".net-changes-first",
            Boolean.toString(tenant.netFirst()));
        admin.createNamespace(NamespaceDescriptor.create(tenant.getName()).build());
        admin.createTable(
            TableDescriptorBuilder.newBuilder(tenant.getTable())
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(BacklogTraffic.FAMILY))
                .build());
      }
    }
    cli.waitUntilCurrent(
        tenants.stream().map(Tenant::getName).toList(), System.currentTimeMillis(), TIMEOUT);
    Spool spool = FIXTURE.openSpool();
    for (Tenant tenant : tenants) {
      spool.open(tenant.getName()).setMode(SpoolState.Mode.PAUSED);
    }
    cluster.setLinkUp(false);
    cluster.setLinkMbps(LINK_MBPS);
    IoFutures.callAll(
        tenants.stream().<Callable<Tenant>>map(tenant -> () -> writeTraffic(tenant)).toList(),
        task -> new Thread(task).start());
    long outageEnd = System.currentTimeMillis();
    cluster.setLinkUp(true);
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ofSeconds(10))
        .until(() -> cli.runJson("status").path("link").path("up").asBoolean());
    for (Tenant tenant : tenants) {
      measureTenant(tenant, spool.open(tenant.getName()));
      cli.waitUntilCurrent(List.of(tenant.getName()), outageEnd, TIMEOUT);
      SourceComparison.requireEqualRows(
          FIXTURE, tenant.getTable(), cli.restoreTime(tenant.getName(), outageEnd));
      SourceComparison.requireEqualRows(FIXTURE, tenant.getTable(), tenant.getName());
    }
  }

  private static void measureTenant(Tenant tenant, TenantSpool queue) throws Exception {
    long queuedBytes = queue.refresh().getQueuedBytes();
    long initialLinkBytes = FIXTURE.getCluster().getLinkStatus().bytesToRemote();
    Future<JsonNode> resume =
        IoFutures.call(
            () -> FIXTURE.runJson("tenant", "resume", tenant.getName()),
            task -> new Thread(task).start());
    long startTime = waitForQueue(queue, state -> state.mode() == SpoolState.Mode.ACTIVE);
    long currentTime = waitForQueue(queue, state -> state.queue().isEmpty());
    long endTime = waitForQueue(queue, state -> state.backfills().isEmpty());
    resume.get();
    System.out.printf(
        Locale.ROOT,
        "RESULT %-20s queued %6.2f MB, current after %5.1f s, complete after %5.1f s, link %6.2f MB%n",
        tenant.getName(),
        queuedBytes / 1e6,
        (currentTime - startTime) / 1e3,
        (endTime - startTime) / 1e3,
        (FIXTURE.getCluster().getLinkStatus().bytesToRemote() - initialLinkBytes) / 1e6);
  }

  /** Returns the time at which {@code condition} holds. */
  private static long waitForQueue(TenantSpool queue, Predicate<SpoolState> condition) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(50)).until(queue::refresh, condition);
    return System.currentTimeMillis();
  }

  private static Tenant writeTraffic(Tenant tenant) throws IOException, InterruptedException {
    RateLimiter limiter = RateLimiter.create(STEPS_PER_SECOND);
    SplittableRandom random = new SplittableRandom(1);
    try (Table table = FIXTURE.getConnection(Site.SOURCE).getTable(tenant.getTable())) {

      for (int step = 1; step <= OUTAGE_SECONDS * STEPS_PER_SECOND; step++) {
        limiter.acquire();
        List<Row> batch =
            tenant.traffic().createCells(step, 0, random).stream()
                .map(NetChangesBenchmark::toMutation)
                .toList();
        table.batch(batch, new Object[batch.size()]);
      }
    }
    return tenant;
  }

  private static Row toMutation(Cell cell) {
    return cell.type() == CellType.PUT
        ? new Put(cell.row()).addColumn(cell.family(), cell.qualifier(), cell.value())
        : new Delete(cell.row());
  }
}
