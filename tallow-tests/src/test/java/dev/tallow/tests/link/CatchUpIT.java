package dev.tallow.tests.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Recovery without an operator from outages, a bad link and an overloading tenant (F2, P5). */
class CatchUpIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String LARGE_TENANT = "large";
  private static final List<String> SMALL_TENANTS = List.of("small1", "small2", "small3", "small4");
  private static final int FAST_MBPS = 200;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(new ClusterSpec().withAgents(2).withServers(2));

  private static DevCluster cluster;
  private static TallowCli cli;
  private static TrafficWorkload large;
  private static TrafficWorkload small;

  @BeforeAll
  static void startTraffic() throws Exception {
    cluster = FIXTURE.getCluster();
    cli = new TallowCli(cluster.getConfigFile());
    large = createTraffic(List.of(LARGE_TENANT));
    small = createTraffic(SMALL_TENANTS);
    large.start();
    small.start();
    waitUntilAllCurrent();
  }

  /** Blobs do not compress, so a tenant's backlog is as large as its writes. */
  private static TrafficWorkload createTraffic(List<String> tenants) throws IOException {
    return new TrafficWorkload(
        FIXTURE.getConnection(Site.SOURCE),
        new TrafficPlan(tenants, "data", List.of(Shape.BLOB), 20_000, 1));
  }

  @AfterAll
  static void stopTraffic() {
    large.close();
    small.close();
  }

  @AfterEach
  void restoreLink() throws IOException {
    large.setRate(20_000);
    cluster.updateLink(link -> link.withUp(true, true).withRttMs(0));
    cluster.setLinkMbps(FAST_MBPS);
  }

  private static long waitUntilAllCurrent() throws IOException, InterruptedException {
    long time = System.currentTimeMillis();
    cli.waitUntilCurrent(SMALL_TENANTS, time, TIMEOUT);
    cli.waitUntilCurrent(List.of(LARGE_TENANT), time, TIMEOUT);
    return time;
  }

  private static void writeBacklog(long byteCount) {
    long targetBytes = large.getWalBytes() + byteCount;
    large.setRate(8_000_000);
    await().atMost(TIMEOUT).until(() -> large.getWalBytes() >= targetBytes);
    large.setRate(20_000);
  }

  private static void assertRestoresWithoutRebaseline(
      TrafficWorkload traffic, String tenant, long time) throws IOException, InterruptedException {
    FIXTURE.assertRestoresExactly(traffic, tenant, time);
    assertThat(cli.listBackups(tenant))
        .filteredOn(backup -> backup.type().equals("full"))
        .hasSize(1);
  }

  private static boolean isLinkReportedUp() throws IOException, InterruptedException {
    return cli.runJson("status").path("link").path("up").asBoolean();
  }

  @Test
  void smallTenantsRecoverFirstAfterAnOutageOnASlowerLinkThatFlaps() throws Exception {
    cluster.setLinkUp(false);
    writeBacklog(60_000_000);
    await().atMost(TIMEOUT).until(() -> !isLinkReportedUp());
    long outageEnd = System.currentTimeMillis();

    // The budget stays far above this rate, at which the large backlog needs four minutes.
    cluster.updateLink(link -> link.withUp(true, true).withMbps(2).withRttMs(80));
    cli.waitUntilCurrent(SMALL_TENANTS, outageEnd, TIMEOUT);
    assertThat(cli.getStatus().get(LARGE_TENANT).restorableTo()).isLessThan(outageEnd);
    assertThat(isLinkReportedUp()).isTrue();

    assertSlowLinkIsReported();

    cluster.updateLink(link -> link.withMbps(24));
    for (int flap = 0; flap < 3; flap++) {
      long targetBytes = cluster.getLinkStatus().bytesToRemote() + 5_000_000;
      await().atMost(TIMEOUT).until(() -> cluster.getLinkStatus().bytesToRemote() > targetBytes);
      boolean upToRemote = flap == 1;
      boolean upToSource = flap == 2;
      cluster.updateLink(link -> link.withUp(upToRemote, upToSource));
      Thread.sleep(6000);
      cluster.setLinkUp(true);
    }
    restoreLink();
    long time = waitUntilAllCurrent();
    assertRestoresWithoutRebaseline(large, LARGE_TENANT, time);
    assertRestoresWithoutRebaseline(small, SMALL_TENANTS.get(0), outageEnd);
  }

  private static void assertSlowLinkIsReported() throws Exception {
    large.setRate(600_000);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              JsonNode status = cli.runJson("status");
              assertThat(status.path("problems").toString()).contains("the link is the limit");
              assertThat(status.path("link").path("limited").asBoolean()).isTrue();
              assertThat(status.path("link").path("capacity_bytes_per_second").asLong())
                  .isBetween(1L, 300_000L);
            });
    await().atMost(TIMEOUT).until(() -> FIXTURE.runJson("plan").path("link_limited").asBoolean());
    large.setRate(20_000);
  }

  @Test
  void planSamplesTheBytesThatClientsWrite() throws Exception {
    large.setRate(1_000_000);
    long startBytes = large.getWalBytes() + small.getWalBytes();
    JsonNode plan = FIXTURE.runJson("plan", "--sample", "8s");
    long writtenBytes = large.getWalBytes() + small.getWalBytes();

    assertThat(plan.path("tenant_count").asInt()).isGreaterThanOrEqualTo(1 + SMALL_TENANTS.size());
    assertThat(8 * plan.path("raw_bytes_per_second").asLong())
        .isBetween((writtenBytes - startBytes) / 10, writtenBytes - startBytes);
    assertThat(plan.path("compression_ratio").asDouble()).isBetween(0.9, 1.05);
    assertThat(plan.path("baseline_bytes").asLong())
        .isBetween(startBytes / 2 + 1, writtenBytes * 3 / 2);
  }

  @Test
  void overloadingTenantDelaysOnlyItselfUntilTheBudgetIsRaised() throws Exception {
    cluster.updateSetting("link.bandwidth", "2Mbps");
    await().atMost(TIMEOUT).until(() -> readLinkStatus().bandwidth() == 250_000);
    writeBacklog(60_000_000);
    large.setRate(500_000);
    long overloadTime = System.currentTimeMillis();

    cluster.pauseNode("remote-server-1");
    cli.waitUntilCurrent(SMALL_TENANTS, System.currentTimeMillis(), TIMEOUT);
    cluster.resumeNode("remote-server-1");
    cli.waitUntilCurrent(SMALL_TENANTS, System.currentTimeMillis(), TIMEOUT);
    assertThat(cli.getStatus().get(LARGE_TENANT).restorableTo()).isLessThan(overloadTime);
    LinkStatus status = readLinkStatus();
    assertThat(status.backlogs().get(LARGE_TENANT).bytes()).isGreaterThan(10_000_000);
    assertThat(status.sentBytes()).containsKeys(TrafficClass.LIVE_LOG, TrafficClass.BACKLOG);

    restoreLink();
    assertRestoresWithoutRebaseline(large, LARGE_TENANT, waitUntilAllCurrent());
  }

  private static LinkStatus readLinkStatus() throws IOException {
    ObjectStore spool =
        ObjectStores.open(cluster.getSpoolUri(), cluster.loadConfiguration(Site.SOURCE));
    return LinkStatus.read(Storages.open(spool), System.currentTimeMillis());
  }
}
