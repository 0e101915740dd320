package dev.tallow.tests.speed;

import static org.awaitility.Awaitility.await;

import dev.tallow.common.work.Task;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CpuTimes;
import dev.tallow.workload.Cut;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * T10: the CPU time of whole agent processes per raw WAL byte, at the default intervals, for live
 * log and for a backlog of WALs written while the agents were paused.
 */
class AgentBenchmark {
  private static final int AGENT_COUNT = Integer.getInteger("benchmark.agents", 1);
  private static final long RATE = Long.getLong("benchmark.megabytes-per-second", 80) * 1_000_000;
  private static final long PHASE_BYTES = Long.getLong("benchmark.megabytes", 2000) * 1_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(2)
              .withAgents(AGENT_COUNT)
              .withLinkMbps(10_000)
              .withHeap(Role.REGIONSERVER, "4g")
              .withHeap(Role.AGENT, "2g")
              .withHeap(Role.SERVER, "2g")
              .withSetting("log.cap", "100GB")
              .withSetting("policy.standby", "false")
              .withSetting("capture.interval", "2s")
              .withSetting("log.seal-interval", "12s"));

  private final DevCluster cluster = FIXTURE.getCluster();
  private final TallowCli cli = new TallowCli(cluster.getConfigFile());

  @Test
  void measureAgents() throws Exception {
    try (TrafficWorkload traffic =
        new TrafficWorkload(
            FIXTURE.getConnection(Site.SOURCE), TrafficPlan.of(40, Shape.MIX, RATE, 1))) {
      waitUntilRestorable(traffic, 1);
      traffic.start();
      for (String phase : List.of("cold", "live")) {
        measure(phase, traffic, traffic.getWalBytes(), () -> waitUntilWritten(traffic));
      }
      traffic.stop();
      List<Node> agents = cluster.getSpec().listNodes(Site.SOURCE, Role.AGENT);
      waitUntilRestorable(traffic, System.currentTimeMillis());
      for (Node agent : agents) {
        cluster.pauseNode(agent.getName());
      }
      long bytesBefore = traffic.getWalBytes();
      traffic.setRate(10 * RATE);
      traffic.start();
      waitUntilWritten(traffic);
      traffic.stop();
      long cut = System.currentTimeMillis();
      for (Node agent : agents) {
        cluster.resumeNode(agent.getName());
      }
      measure("backlog", traffic, bytesBefore, () -> waitUntilRestorable(traffic, cut));
      for (String tenant : traffic.getTenants().subList(20, 22)) {
        String namespace = cli.restoreTime(tenant, cut);
        traffic
            .check(tenant, FIXTURE.getConnection(Site.REMOTE), namespace, Cut.at(cut))
            .requireValid();
      }
    }
  }

  private static void waitUntilWritten(TrafficWorkload traffic) {
    long targetBytes = traffic.getWalBytes() + PHASE_BYTES;
    await().atMost(TIMEOUT).until(() -> traffic.getWalBytes() >= targetBytes);
  }

  private void waitUntilRestorable(TrafficWorkload traffic, long time) {
    await()
        .atMost(TIMEOUT)
        .until(
            cli::getStatus,
            status ->
                traffic.getTenants().stream()
                    .map(status::get)
                    .allMatch(tenant -> tenant != null && tenant.restorableTo() >= time));
  }

  private void measure(String name, TrafficWorkload traffic, long bytesBefore, Task task)
      throws Exception {
    double cpuBefore = CpuTimes.getSeconds(cluster, "source-agent");
    long linkBytesBefore = cluster.getLinkStatus().bytesToRemote();
    long start = System.nanoTime();
    task.run();
    double seconds = (System.nanoTime() - start) / 1e9;
    double cpuSeconds = CpuTimes.getSeconds(cluster, "source-agent") - cpuBefore;
    double megabytes = (traffic.getWalBytes() - bytesBefore) / 1e6;
    System.out.printf(
        "BENCHMARK %d agents, %s: %.0f MB in %.1f s (%.0f MB/s), %.1f CPU s (%.0f MB/s per core), %.0f MB on the link%n",
        AGENT_COUNT,
        name,
        megabytes,
        seconds,
        megabytes / seconds,
        cpuSeconds,
        megabytes / cpuSeconds,
        (cluster.getLinkStatus().bytesToRemote() - linkBytesBefore) / 1e6);
  }
}
