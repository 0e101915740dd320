package dev.tallow.tests.speed;

import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.client.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * T12: the time of whole commands at the default intervals. One tenant writes, and the others are
 * namespaces without tables.
 */
class CommandBenchmark {
  private static final int TENANT_COUNT = Integer.getInteger("benchmark.tenants", 4000);
  private static final int RUN_COUNT = 3;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withHeap(Role.AGENT, "2g")
              .withHeap(Role.SERVER, "2g")
              .withHeap(Role.NAMENODE, "2g")
              .withSetting("repository.maintenance-interval", "1m")
              .withSetting("capture.interval", "2s")
              .withSetting("log.seal-interval", "12s"));

  private final TallowCli cli = new TallowCli(FIXTURE.getCluster().getConfigFile());

  @Test
  void measureCommands() throws Exception {
    long start = System.nanoTime();
    try (TrafficWorkload traffic =
            new TrafficWorkload(
                FIXTURE.getConnection(Site.SOURCE),
                TrafficPlan.of(1, List.of(Shape.JSON), 100_000, 1));
        Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      traffic.start();
      for (int index = 1; index < TENANT_COUNT; index++) {
        admin.createNamespaceAsync(NamespaceDescriptor.create("idle" + index).build());
      }
      await()
          .atMost(Duration.ofMinutes(20))
          .pollInterval(Duration.ofSeconds(2))
          .ignoreExceptionsInstanceOf(IOException.class)
          .until(
              () ->
                  cli.getStatus().values().stream()
                          .filter(tenant -> tenant.restorableTo() > 0)
                          .count()
                      >= TENANT_COUNT);
      System.out.printf(
          "BENCHMARK %d tenants created and restorable in %.0f s%n",
          TENANT_COUNT, (System.nanoTime() - start) / 1e9);
      String tenant = traffic.getTenants().get(0);
      measure("status");
      measure("explain", tenant);
      measure("events");
      measure("backup", "list", tenant);
      measure("backup", "start", tenant, "--incremental");
    }
  }

  private void measure(String... arguments) throws IOException, InterruptedException {
    List<String> seconds = new ArrayList<>();
    for (int run = 0; run < RUN_COUNT; run++) {
      long start = System.nanoTime();
      cli.runJson(arguments);
      seconds.add("%.2f".formatted((System.nanoTime() - start) / 1e9));
    }
    System.out.printf("BENCHMARK %s: %s s%n", String.join(" ", arguments), seconds);
  }
}
