package dev.tallow.tests.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.Cut;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** F3 and P5 with 400 tenants: onboarding, then a long full beside an overloading tenant. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ManyTenantsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(20);
  private static final int TENANT_COUNT = ClusterSpec.isSmallHost() ? 40 : 400;
  private static final String LARGE = "large";
  private static final String OVERLOADING = "overloading";
  private static final List<String> AGENTS = List.of("source-agent-1", "source-agent-2");
  private static final int FAST_MBPS = 200;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(2)
              .withNodes(Site.REMOTE, Role.REGIONSERVER, 2)
              .withAgents(2)
              .withServers(2)
              .withLinkMbps(FAST_MBPS)
              .withSetting("capture.interval", "2s")
              .withSetting("log.seal-interval", "12s")
              .withSetting("node.session-timeout", "30s")
              .withSetting("repository.maintenance-interval", "30s")
              .withSetting("full.chunk-size", "16KiB")
              .withSetting("full.admission-size", "1MB")
              .withSetting("policy.incremental-interval", "20s")
              .withSetting("policy.target", "10m")
              .withSetting("tenants.overloading.target", "20s"));

  private static DevCluster cluster;
  private static TallowCli cli;
  private static TrafficWorkload others;
  private static TrafficWorkload blobs;
  private static TrafficWorkload overload;
  private static long startTime;

  @BeforeAll
  static void createTenantsWithoutAgents() throws Exception {
    cluster = FIXTURE.getCluster();
    cli = new TallowCli(cluster.getConfigFile());
    for (String agent : AGENTS) {
      cluster.killNode(agent);
    }
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    blobs = new TrafficWorkload(source, planBlobs(LARGE));
    blobs.preload(LARGE, 12_000_000);
    overload = new TrafficWorkload(source, planBlobs(OVERLOADING));
    others =
        new TrafficWorkload(source, TrafficPlan.of(TENANT_COUNT, List.of(Shape.JSON), 30_000, 1));
    others.start();
  }

  private static TrafficPlan planBlobs(String tenant) {
    return new TrafficPlan(List.of(tenant), "data", List.of(Shape.BLOB), 1_500_000, 1);
  }

  @AfterAll
  static void stopTraffic() {
    Stream.of(others, overload).filter(Objects::nonNull).forEach(TrafficWorkload::close);
  }

  @Test
  @Order(1)
  void onboardingGivesEveryExistingTenantOneBaseline() throws Exception {
    startTime = System.currentTimeMillis();
    for (String agent : AGENTS) {
      cluster.startNode(agent);
    }
    waitUntilCurrent(others.getTenants());
    waitUntilCurrent(List.of(LARGE, OVERLOADING));

    assertThat(FIXTURE.runJson("events").findValuesAsText("type"))
        .doesNotContain("cap_breach", "capture_loss", "chain_mismatch");
    for (String tenant : List.of(LARGE, "tenant000", others.getTenants().get(TENANT_COUNT - 1))) {
      assertThat(cli.listBackups(tenant)).filteredOn(ManyTenantsIT::isFull).hasSize(1);
    }
  }

  @Test
  @Order(2)
  void othersStayInTargetBesideALongFullAndAnOverloadingTenant() throws Exception {
    cluster.setLinkUp(false);
    overload.preload(OVERLOADING, 100_000_000);
    // The queue orders fulls by the size of their store files.
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      admin.flush(TableName.valueOf(OVERLOADING, "data"));
    }
    cluster.setLinkMbps(4);
    cluster.setLinkUp(true);
    overload.start();
    TallowCli.BackupStatus full = cli.startResendingFull(LARGE);
    await().atMost(TIMEOUT).until(() -> readProgress(full).path("done_bytes").asLong() > 0);
    TallowCli.BackupStatus queued = cli.startResendingFull(OVERLOADING);
    await().atMost(TIMEOUT).until(() -> readProgress(queued).hasNonNull("eta_seconds"));

    long doneBytes = readProgress(full).path("done_bytes").asLong();
    waitUntilCurrent(others.getTenants());
    assertThat(readProgress(queued).path("phase").asText()).isEqualTo("queued");
    FIXTURE.runJson("backup", "cancel", queued.id());
    long cut = waitUntilCurrent(others.getTenants());
    await().atMost(TIMEOUT).until(() -> readProgress(full).path("done_bytes").asLong() > doneBytes);
    for (String tenant :
        List.of(
            LARGE,
            "tenant000",
            others.getTenants().get(TENANT_COUNT / 2),
            others.getTenants().get(TENANT_COUNT - 1))) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  cli.listBackups(tenant).stream()
                      .anyMatch(backup -> !isFull(backup) && backup.cut() > full.started()));
    }
    assertThat(cli.getBackup(full.id()).isRunning()).isTrue();
    assertThat(cli.getStatus().get(OVERLOADING).restorableTo()).isLessThan(cut);
    assertThat(listTenantsThatMissedTheirTarget()).containsExactly(OVERLOADING);

    overload.stop();
    cluster.setLinkMbps(FAST_MBPS);
    Connection remote = FIXTURE.getConnection(Site.REMOTE);
    for (String tenant : others.getTenants()) {
      others.check(tenant, remote, tenant, Cut.atLeast(cut)).requireValid();
    }
    FIXTURE.assertRestoresExactly(others, "tenant000", cut);
    await().atMost(TIMEOUT).until(() -> cli.getBackup(full.id()).isComplete());
    FIXTURE.assertRestoresExactly(blobs, LARGE, cli.getBackup(full.id()).cut());
    FIXTURE.assertRestoresExactly(overload, OVERLOADING, waitUntilCurrent(List.of(OVERLOADING)));
  }

  @Test
  @Order(3)
  void planReportsTheRatesThatClientsWrote() throws Exception {
    JsonNode plan = FIXTURE.runJson("plan", "--outage", "36h");
    double writtenBytes = others.getWalBytes() + blobs.getWalBytes() + overload.getWalBytes();
    double writeRate = writtenBytes * 1000 / (System.currentTimeMillis() - startTime);

    assertThat(plan.get("raw_bytes_per_second").asDouble())
        .isCloseTo(writeRate, withinPercentage(50));
    // Nearly all of the bytes are random.
    assertThat(plan.get("compression_ratio").asDouble()).isBetween(0.9, 1.05);
    double storedRate = plan.get("stored_bytes_per_second").asDouble();
    double backlogBytes = storedRate * Duration.ofHours(36).toSeconds();
    assertThat(plan.get("required_cap_bytes").asDouble()).isBetween(backlogBytes, 2 * backlogBytes);
    assertThat(plan.get("source_disk_bytes").asDouble())
        .isCloseTo(3 * plan.get("required_cap_bytes").asDouble(), withinPercentage(1));
    assertThat(plan.get("repository_bytes").asDouble())
        .isGreaterThan(storedRate * Duration.ofDays(30).toSeconds());
    // The plan uses the capacity that the previous test's backlog measured, if that is lower.
    double linkRate = plan.get("link_bytes_per_second").asDouble();
    double bandwidth = FAST_MBPS * 1e6 / Byte.SIZE;
    assertThat(linkRate).isBetween(storedRate, bandwidth);
    assertThat(plan.get("link_limited").asBoolean()).isEqualTo(linkRate < bandwidth);
    assertThat(plan.get("catch_up_seconds").asDouble())
        .isCloseTo(backlogBytes / (linkRate - storedRate), withinPercentage(1));
  }

  private static boolean isFull(TallowCli.BackupStatus backup) {
    return backup.type().equals("full");
  }

  private static JsonNode readProgress(TallowCli.BackupStatus backup) throws Exception {
    return FIXTURE.runJson("backup", "show", backup.id()).path("progress");
  }

  private static List<String> listTenantsThatMissedTheirTarget() throws Exception {
    return FIXTURE
        .runJson("events")
        .valueStream()
        .filter(event -> event.path("type").asText().equals("target_missed"))
        .map(event -> event.path("tenant").asText())
        .distinct()
        .toList();
  }

  private static long waitUntilCurrent(List<String> tenants) throws Exception {
    long time = System.currentTimeMillis();
    cli.waitUntilCurrent(tenants, time, TIMEOUT);
    return time;
  }
}
