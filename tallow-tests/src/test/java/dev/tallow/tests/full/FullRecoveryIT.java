package dev.tallow.tests.full;

import dev.tallow.tests.Compactions;
import org.apache.hadoop.hbase.client.Delete;
import dev.tallow.tests.harness.CommandResult;
import org.apache.hadoop.conf.Configuration;
import java.util.concurrent.Future;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;
import org.apache.hadoop.hbase.client.RegionInfo;
import dev.tallow.devcluster.Site;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.fs.Path;
import static dev.tallow.tests.full.FullTestTenant.FAMILY;
import static dev.tallow.tests.full.FullTestTenant.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.tests.harness.ClusterFixture;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Fulls through crashes, an outage, a cancellation and DDL. */
class FullRecoveryIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(2).withSetting("full.concurrency", "1").withSiteProperty(Site.SOURCE, "hbase.master.cleaner.interval", "1000").withSiteProperty(Site.SOURCE, "hbase.master.hfilecleaner.ttl", "1")
              .withLinkMbps(200)
              .withSetting("full.chunk-size", "256KiB")
              .withSetting("policy.standby", "false"));

  @Test
  void aSlowFullResumesAfterFaultsAndDelaysNoOtherTenant() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    FullTestTenant large = new FullTestTenant(FIXTURE, "large");
    TableName table = large.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    large.putRows(table, IntStream.range(0, 40_000), 1000);
    large.waitUntilBackedUp();
    cluster.updateSetting("link.bandwidth", "2Mbps");

    String cancelled = startResend(large);
    FIXTURE.runJson("backup", "cancel", cancelled);
    await().atMost(TIMEOUT).until(() -> large.countSnapshots() == 0);
    long linkBytesBefore = cluster.getLinkStatus().bytesToRemote();
    String id = startResend(large);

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

  @Test
  void offlineRegionsAreNamedAndBlockNeitherTheCleanerNorOtherFulls() throws Exception {
    FullTestTenant offline = new FullTestTenant(FIXTURE, "offline");
    TableName table = offline.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    offline.putRows(table, IntStream.range(0, 100), 50);
    offline.waitUntilBackedUp();
    RegionInfo region = offline.admin.getRegions(table).get(0);
    offline.admin.unassign(region.getRegionName());
    String id = FIXTURE.runJson("backup", "start", offline.name, "--full").get("id").asText();

    await().atMost(TIMEOUT).untilAsserted(() -> {
      CommandResult status = FIXTURE.runCommand("status");
assertThat(status.stdout()).as(status.stderr()).contains("region " + region.getEncodedName() + " of table offline:t is CLOSED");
      assertThat(FIXTURE.runCommand("status", "--check").exitCode()).isEqualTo(1);
    });
    assertThat(offline.admin.getLocks()).doesNotContain("SnapshotProcedure");
    // This is what remains of a snapshot whose region went offline after the agent's check.
    Future<Void> stuck = offline.admin.snapshotAsync(new SnapshotDescription("tallow-full-0123456789abcdef", table, SnapshotType.FLUSH));
    FullTestTenant online = new FullTestTenant(FIXTURE, "online");
    TableName dropped = online.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    online.putRows(dropped, IntStream.range(0, 100), 50);
    assertThat(online.runFull().get("state").asText()).isEqualTo("complete");
    online.admin.disableTable(dropped);
    online.admin.deleteTable(dropped);
    Configuration configuration = FIXTURE.getCluster().loadConfiguration(Site.SOURCE);
    Path archivedFiles = new Path(HFileArchiveUtil.getTableArchivePath(configuration, dropped), "*/f/*");
    await().atMost(TIMEOUT).until(() -> archivedFiles.getFileSystem(configuration).globStatus(archivedFiles).length == 0);

    offline.admin.assign(region.getRegionName());
    stuck.get();
    offline.assertRestores(offline.waitUntilComplete(id));
    await().atMost(TIMEOUT).until(() -> offline.countSnapshots() == 0);
  }

  @Test
  void compactionOverThePinnedCapRenewsOnlyTheUnsentRows() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    FullTestTenant tenant = new FullTestTenant(FIXTURE, "pinned");
    TableName table = tenant.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    tenant.putRows(table, IntStream.range(0, 20_000), 1000);
    tenant.waitUntilBackedUp();
    cluster.updateSetting("link.bandwidth", "2Mbps");
    cluster.updateSetting("full.pinned-cap", "1MB");
    String id = startResend(tenant);
    try {
      tenant.putRows(table, IntStream.range(0, 200), 100);
      tenant.write(table, IntStream.range(200, 400).mapToObj(index -> new Delete(FullTestTenant.getRow(index))).toList());
      tenant.admin.flush(table);
      Compactions.waitUntilIdle(tenant.admin, table);
      long flushTime = System.currentTimeMillis();
      tenant.admin.majorCompact(table);
      await().atMost(TIMEOUT).until(() -> tenant.admin.getLastMajorCompactionTimestamp(table) >= flushTime);
      // Closing the region archives its compacted files.
      tenant.admin.move(tenant.admin.getRegions(table).get(0).getEncodedNameAsBytes());
      await().atMost(TIMEOUT).until(() -> tenant.listEventTypes().contains("snapshot_restart"));
    } finally {
      cluster.updateSetting("full.pinned-cap", "2TB");
      cluster.updateSetting("link.bandwidth", "200Mbps");
    }

    JsonNode full = tenant.waitUntilComplete(id);
    assertThat(full.get("link_bytes").asLong()).isLessThan(full.get("stored_bytes").asLong() * 101 / 100);
    tenant.assertRestores(full);
    tenant.runFull();
    assertThat(tenant.listEventTypes()).doesNotContain("chain_mismatch");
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

  /** Starts a full that sends everything, and waits until it has stored a chunk. */
  private static String startResend(FullTestTenant tenant) throws Exception {
    await().atMost(TIMEOUT).until(() -> tenant.countSnapshots() == 0);
    String id =
        FIXTURE.runJson("backup", "start", tenant.name, "--full", "--resend").get("id").asText();
    await().atMost(TIMEOUT).until(() -> tenant.showBackup(id).get("link_bytes").asLong() > 0);
    return id;
  }
}
