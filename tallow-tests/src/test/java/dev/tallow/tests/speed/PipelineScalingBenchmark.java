package dev.tallow.tests.speed;

import static dev.tallow.tests.speed.CpuAffinity.pinProcess;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.ClusterStatus;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.devcluster.client.TallowCli.TenantStatus;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Zipf;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * How fast 8, 4, 2 and 1 agents and as many servers carry a backlog of real WALs to the repository
 * and the standby. Each has one of the first 16 CPUs, and all other processes share the rest.
 */
class PipelineScalingBenchmark {
  private static final int MAX_COUNT = 8;
  private static final int TENANT_COUNT = 40;
  private static final int RUN_COUNT = 3;
  private static final long BASE_BYTES = Long.getLong("benchmark.megabytes", 450) * 1_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final List<String> DAEMONS = List.of("source-agent-", "remote-server-");

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withNodes(Site.SOURCE, Role.REGIONSERVER, 16)
              .withNodes(Site.REMOTE, Role.REGIONSERVER, 4)
              .withAgents(MAX_COUNT)
              .withServers(MAX_COUNT)
              .withLinkMbps(10_000)
              .withHeap(Role.LINK, "1g")
              .withSiteProperty(Site.SOURCE, "hbase.hstore.blockingStoreFiles", "200")
              .withSiteProperty(Site.REMOTE, "hbase.hstore.blockingStoreFiles", "200")
              .withSetting("log.cap", "100GB")
              .withSetting("node.session-timeout", "2m")
              .withSetting("log.seal-interval", "2s"));

  private final DevCluster cluster = FIXTURE.getCluster();
  private final TallowCli cli = new TallowCli(cluster.getConfigFile());

  @Test
  void measureScaling() throws Exception {
    TrafficPlan plan = TrafficPlan.of(TENANT_COUNT, Shape.MIX, 100_000_000, 1);
    try (TrafficWorkload traffic = new TrafficWorkload(FIXTURE.getConnection(Site.SOURCE), plan)) {
      waitUntilReached(traffic, TenantStatus::syncPoint, 1);
      writeLog(traffic, 10 * BASE_BYTES);
      waitUntilReached(traffic, TenantStatus::syncPoint, System.currentTimeMillis());
      pinProcesses();
      double largestShare = Zipf.computeShares(TENANT_COUNT)[0];
      // The remaining processes get warmer, which favors the smaller counts.
      for (int count = MAX_COUNT; count >= 1; count /= 2) {
        stopDaemonsAfter(count);
        waitUntilReached(traffic, TenantStatus::syncPoint, System.currentTimeMillis() + 3000);
        for (int run = 0; run < 2 * RUN_COUNT; run++) {
          boolean half = run % 2 == 1;
          traffic.setBurst(plan.tenants().get(0), half ? (1 - largestShare) / largestShare : 1);
          measureBacklog(traffic, count, half ? "one tenant is half" : "Zipf");
        }
      }
      traffic
          .checkAllTenants(FIXTURE.getConnection(Site.REMOTE), Cut.at(System.currentTimeMillis()))
          .requireValid();
    }
  }

  private void measureBacklog(TrafficWorkload traffic, int count, String mix) throws Exception {
    for (int number = 1; number <= count; number++) {
      cluster.pauseNode("source-agent-" + number);
    }
    double megabytes = writeLog(traffic, (long) (BASE_BYTES * Math.sqrt(count))) / 1e6;
    long cut = System.currentTimeMillis();
    for (int number = 1; number <= count; number++) {
      cluster.resumeNode("source-agent-" + number);
    }
    double backupSeconds = waitUntilReached(traffic, TenantStatus::restorableTo, cut);
    double standbySeconds = waitUntilReached(traffic, TenantStatus::syncPoint, cut);
    System.out.printf(
        "BENCHMARK %d agents and servers, %s: %.0f MB, %.0f MB/s to the repository, %.0f MB/s to the standby%n",
        count, mix, megabytes, megabytes / backupSeconds, megabytes / standbySeconds);
  }

  private static long writeLog(TrafficWorkload traffic, long minBytes) {
    long bytesBefore = traffic.getWalBytes();
    traffic.start();
    await().atMost(TIMEOUT).until(() -> traffic.getWalBytes() >= bytesBefore + minBytes);
    traffic.stop();
    return traffic.getWalBytes() - bytesBefore;
  }

  /** Returns the seconds from {@code time} until every tenant's {@code point} has reached it. */
  private double waitUntilReached(
      TrafficWorkload traffic, ToLongFunction<TenantStatus> point, long time) {
    await()
        .atMost(TIMEOUT)
        .until(
            cli::getStatus,
            status ->
                traffic.getTenants().stream()
                    .map(status::get)
                    .allMatch(tenant -> tenant != null && point.applyAsLong(tenant) >= time));
    return (System.currentTimeMillis() - time) / 1e3;
  }

  private void pinProcesses() throws Exception {
    String otherCpus = 2 * MAX_COUNT + "-" + (Runtime.getRuntime().availableProcessors() - 1);
    int nextCpu = 0;
    for (ClusterStatus.NodeStatus node : cluster.listNodes()) {
      boolean isDaemon = DAEMONS.stream().anyMatch(node.name()::startsWith);
      pinProcess(node.pid(), isDaemon ? "" + nextCpu++ : otherCpus);
    }
    pinProcess(ProcessHandle.current().pid(), otherCpus);
  }

  /** SIGTERM closes a daemon's session, so its tenants move at once. */
  private void stopDaemonsAfter(int count) throws Exception {
    for (int number = count + 1; number <= MAX_COUNT; number++) {
      for (String prefix : DAEMONS) {
        cluster.findProcess(prefix + number).ifPresent(ProcessHandle::destroy);
      }
    }
  }
}
