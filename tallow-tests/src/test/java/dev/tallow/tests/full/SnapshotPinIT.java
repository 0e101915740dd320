package dev.tallow.tests.full;

import static dev.tallow.tests.full.FullTestTenant.FAMILY;
import static dev.tallow.tests.full.FullTestTenant.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.Compactions;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.util.HFileArchiveUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the snapshots of fulls keep HBase from deleting. */
class SnapshotPinIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(2)
              .withSetting("full.concurrency", "1")
              .withSiteProperty(Site.SOURCE, "hbase.master.cleaner.interval", "1000")
              .withSiteProperty(Site.SOURCE, "hbase.master.hfilecleaner.ttl", "1")
              .withLinkMbps(200)
              .withSetting("full.chunk-size", "256KiB")
              .withSetting("policy.standby", "false"));

  @Test
  void offlineRegionsAreNamedAndBlockNeitherTheCleanerNorOtherFulls() throws Exception {
    FullTestTenant offline = new FullTestTenant(FIXTURE, "offline");
    TableName table = offline.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    offline.putRows(table, IntStream.range(0, 100), 50);
    offline.waitUntilBackedUp();
    RegionInfo region = offline.admin.getRegions(table).get(0);
    offline.admin.unassign(region.getRegionName());
    String id = FIXTURE.runJson("backup", "start", offline.name, "--full").get("id").asText();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> {
              CommandResult status = FIXTURE.runCommand("status");
              assertThat(status.stdout())
                  .as(status.stderr())
                  .contains("region " + region.getEncodedName() + " of table offline:t is CLOSED");
              assertThat(FIXTURE.runCommand("status", "--check").exitCode()).isEqualTo(1);
            });
    assertThat(offline.admin.getLocks()).doesNotContain("SnapshotProcedure");
    // This is what remains of a snapshot whose region went offline after the agent's check.
    Future<Void> stuck =
        offline.admin.snapshotAsync(
            new SnapshotDescription("tallow-full-0123456789abcdef", table, SnapshotType.FLUSH));
    FullTestTenant online = new FullTestTenant(FIXTURE, "online");
    TableName dropped = online.createTable("t", ColumnFamilyDescriptorBuilder.of(FAMILY));
    online.putRows(dropped, IntStream.range(0, 100), 50);
    assertThat(online.runFull().get("state").asText()).isEqualTo("complete");
    online.admin.disableTable(dropped);
    online.admin.deleteTable(dropped);
    Configuration configuration = FIXTURE.getCluster().loadConfiguration(Site.SOURCE);
    Path archivedFiles =
        new Path(HFileArchiveUtil.getTableArchivePath(configuration, dropped), "*/f/*");
    await()
        .atMost(TIMEOUT)
        .until(
            () -> archivedFiles.getFileSystem(configuration).globStatus(archivedFiles).length == 0);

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
    String id = tenant.startResend();
    try {
      tenant.putRows(table, IntStream.range(0, 200), 100);
      tenant.write(
          table,
          IntStream.range(200, 400)
              .mapToObj(index -> new Delete(FullTestTenant.getRow(index)))
              .toList());
      tenant.admin.flush(table);
      Compactions.waitUntilIdle(tenant.admin, table);
      long flushTime = System.currentTimeMillis();
      tenant.admin.majorCompact(table);
      await()
          .atMost(TIMEOUT)
          .until(() -> tenant.admin.getLastMajorCompactionTimestamp(table) >= flushTime);
      // Closing the region archives its compacted files.
      tenant.admin.move(tenant.admin.getRegions(table).get(0).getEncodedNameAsBytes());
      await().atMost(TIMEOUT).until(() -> tenant.listEventTypes().contains("snapshot_restart"));
    } finally {
      cluster.updateSetting("full.pinned-cap", "2TB");
      cluster.updateSetting("link.bandwidth", "200Mbps");
    }

    JsonNode full = tenant.waitUntilComplete(id);
    assertThat(full.get("link_bytes").asLong())
        .isLessThan(full.get("stored_bytes").asLong() * 101 / 100);
    tenant.assertRestores(full);
    tenant.runFull();
    assertThat(tenant.listEventTypes()).doesNotContain("chain_mismatch");
  }
}
