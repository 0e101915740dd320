package dev.tallow.tests.full;

import static com.google.common.base.Preconditions.checkState;
import static dev.tallow.tests.full.FullTestTenant.FAMILY;
import static dev.tallow.tests.full.FullTestTenant.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Fulls through crashes, an outage, a cancellation and DDL. */
class FullRecoveryIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(2)
              .withLinkMbps(200)
              .withSetting("full.chunk-size", "256KiB")
              .withSetting("policy.standby", "false"));

  @Test
  void scrubFindsALostChunkAndRepairsItFromAnotherFull() throws Exception {
    FullTestTenant tenant = new FullTestTenant(FIXTURE, "scrubbed");
    TableName table = tenant.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    tenant.putRows(table, IntStream.range(0, 100), 100);
    tenant.waitUntilBackedUp();
    JsonNode full = FIXTURE.runJson("backup", "start", tenant.name, "--full", "--resend", "--wait");
    Path runs =
        new Path(
            "%s/tenants/*/fulls/%s/*/*.run"
                .formatted(FIXTURE.getCluster().getRepositoryUri(), full.get("id").asText()));
    try (FileSystem files =
        FileSystem.newInstance(runs.toUri(), FIXTURE.getCluster().loadConfiguration(Site.REMOTE))) {
      assertThat(files.delete(files.globStatus(runs)[0].getPath(), false)).isTrue();
    }

    FIXTURE.getCluster().updateSetting("tenants.scrubbed.scrub-interval", "1s");
    await().atMost(TIMEOUT).until(() -> tenant.listEventTypes().contains("corruption"));
    tenant.runFull();

    await().atMost(TIMEOUT).until(() -> tenant.listEventTypes().contains("corruption_repaired"));
    tenant.assertRestores(full);
  }

  @Test
  void restoreHasASplitThatFollowsTheFull() throws Exception {
    FullTestTenant tenant = new FullTestTenant(FIXTURE, "split_later");
    TableName table = tenant.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    tenant.putRows(table, IntStream.range(0, 100), 100);
    tenant.waitUntilBackedUp();
    byte[] parent = tenant.admin.getRegions(table).get(0).getRegionName();
    tenant
        .admin
        .splitRegionAsync(parent, new byte[] {'8'})
        .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    tenant.waitUntilBackedUp();

    assertRestoredRegionCount(tenant, 2);

    tenant.admin.disableTable(table);
    tenant.admin.truncateTable(table, false);
    tenant.waitUntilBackedUp();
    assertRestoredRegionCount(tenant, 1);
  }

  private static void assertRestoredRegionCount(FullTestTenant tenant, int expectedCount)
      throws Exception {
    String namespace = "split_copy" + expectedCount;
    var restore =
        FIXTURE.runCommand("restore", tenant.name, "--latest", "--to-namespace", namespace);

    checkState(restore.exitCode() == 0, "the restore failed: %s", restore);
    try (Admin remote = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      assertThat(remote.getRegions(TableName.valueOf(namespace, "t"))).hasSize(expectedCount);
    }
  }

  @Test
  void aSlowFullResumesAfterFaultsAndDelaysNoOtherTenant() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    FullTestTenant large = new FullTestTenant(FIXTURE, "large");
    TableName table = large.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    large.putRows(table, IntStream.range(0, 40_000), 1000);
    large.waitUntilBackedUp();
    cluster.updateSetting("link.bandwidth", "2Mbps");

    String cancelled = large.startResend();
    FIXTURE.runJson("backup", "cancel", cancelled);
    await().atMost(TIMEOUT).until(() -> large.countSnapshots() == 0);
    long linkBytesBefore = cluster.getLinkStatus().bytesToRemote();
    String id = large.startResend();

    FullTestTenant small = new FullTestTenant(FIXTURE, "small");
    small.putRows(
        small.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY)),
        IntStream.range(0, 50),
        50);
    small.runFull();
    large.waitUntilBackedUp();
    assertThat(large.showBackup(id).get("state").asText()).isEqualTo("running");

    for (String node : List.of("source-agent-1", "source-agent-2", "remote-server-1")) {
      cluster.killNode(node);
      cluster.startNode(node);
    }
    cluster.setLinkUp(false);
    large.admin.majorCompact(table);
    large.admin.split(table, new byte[] {'8'});
    await().atMost(TIMEOUT).until(() -> large.admin.getRegions(table).size() == 2);
    cluster.setLinkUp(true);
    cluster.updateSetting("link.bandwidth", "200Mbps");

    JsonNode full = large.waitUntilComplete(id);
    assertThat(cluster.getLinkStatus().bytesToRemote() - linkBytesBefore)
        .isLessThan(full.get("stored_bytes").asLong() * 6 / 5);
    large.assertRestores(full);
    assertThat(large.listEventTypes()).doesNotContain("snapshot_restart");
    await().atMost(TIMEOUT).until(() -> large.countSnapshots() + small.countSnapshots() == 0);
  }

  /** H4. Each full's cut plus the later log must give the source's final content. */
  @Test
  void fullsCompleteDuringContinuousDdl() throws Exception {
    FullTestTenant tenant = new FullTestTenant(FIXTURE, "ddl");
    TableName truncated = tenant.createTable("truncated", ColumnFamilyDescriptorBuilder.of(FAMILY));
    TableName altered = tenant.createTable("altered", ColumnFamilyDescriptorBuilder.of(FAMILY));
    AtomicBoolean stopped = new AtomicBoolean();
    FutureTask<Void> ddl =
        new FutureTask<>(
            () -> {
              for (int round = 0; !stopped.get(); round++) {
                runDdlRound(tenant, truncated, altered, round);
              }
              return null;
            });
    new Thread(ddl).start();
    try {
      tenant.runFull();
      tenant.runFull();
    } finally {
      stopped.set(true);
      ddl.get();
    }

    tenant.assertRestores(
        FIXTURE.runJson("backup", "start", tenant.name, "--incremental", "--wait"));
    await().atMost(TIMEOUT).until(() -> tenant.countSnapshots() == 0);
  }

  private static void runDdlRound(
      FullTestTenant tenant, TableName truncated, TableName altered, int round) throws Exception {
    tenant.admin.disableTable(truncated);
    tenant.admin.truncateTable(truncated, false);
    tenant.putRows(truncated, IntStream.range(round * 10, round * 10 + 20), 50);
    byte[] family = {'g'};
    if (round > 0) {
      tenant.admin.deleteColumnFamily(altered, family);
      TableName previous = TableName.valueOf(tenant.name, "created" + (round - 1));
      tenant.admin.disableTable(previous);
      tenant.admin.deleteTable(previous);
    }
    tenant.admin.addColumnFamily(altered, ColumnFamilyDescriptorBuilder.of(family));
    tenant.write(
        altered, List.of(tenant.createPut(round, family, 50), tenant.createPut(round, FAMILY, 50)));
    TableName created =
        tenant.createTable("created" + round, ColumnFamilyDescriptorBuilder.of(FAMILY));
    tenant.putRows(created, IntStream.range(0, 20), 50);
  }
}
