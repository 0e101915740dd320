package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.tallow.core.config.Settings;
import dev.tallow.core.config.SiteSettings;
import dev.tallow.core.model.RefusedException;
import dev.tallow.core.standby.StandbyStatus;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.storage.config.SettingsFile;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.restore.InterferingObserver.Hook;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Snapshot operations, schema changes and interrupted changes of one table, through to restores and
 * the standby. The source has compressed WALs and multiwal.
 */
class TableChangeIT {
  private static final String SERVER = "source-regionserver-1";

  @RegisterExtension static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

  private static final Map<String, ComparedTenant> TENANTS = new HashMap<>();
  private static DevCluster cluster;
  private static HBaseSite source;
  private static RestoreClient client;
  private static Admin admin;
  private static FileSystem fileSystem;

  private static ClusterSpec createSpec() {
    ClusterSpec spec =
        new ClusterSpec()
            .withRegionServers(1)
            .withSetting("log.seal-interval", "1s")
            .withSetting("capture.interval", "300ms")
            .withSetting("full.snapshot-pause", "1s")
            .withSiteProperty(Site.SOURCE, "hbase.regionserver.wal.enablecompression", "true")
            .withSiteProperty(Site.SOURCE, "hbase.wal.provider", "multiwal");
    Map<String, String> plugin = PluginSettings.getSourceProperties("");
    String observer = InterferingObserver.class.getName();
    String master = "hbase.coprocessor.master.classes";
    String region = "hbase.coprocessor.region.classes";
    URL classes = InterferingObserver.class.getProtectionDomain().getCodeSource().getLocation();
    return spec.withHBaseJar(Path.of(URI.create(classes.toString())))
        .withSiteProperty(Site.SOURCE, master, plugin.get(master) + "," + observer)
        .withSiteProperty(Site.SOURCE, region, observer + "," + plugin.get(region));
  }

  @BeforeAll
  static void createTenants() throws IOException {
    cluster = FIXTURE.getCluster();
    Settings settings = new SettingsFile(cluster.getConfigFile(), Map.of()).get();
    source = HBaseSite.load(settings, SiteSettings.SOURCE_HBASE_CONFIG);
    client = new RestoreClient(cluster);
    admin = source.getConnection().getAdmin();
    fileSystem = CommonFSUtils.getRootDirFileSystem(source.getConfiguration());
    TENANTS.put("snapshots", new ComparedTenant(source, client, "snapshots", "t", "other"));
    for (String name : List.of("altered", "refused", "loaded", "purged")) {
      TENANTS.put(name, new ComparedTenant(source, client, name, "t"));
    }
    for (ComparedTenant tenant : TENANTS.values()) {
      tenant.waitUntilCurrent();
    }
  }

  @AfterAll
  static void closeClients() throws IOException {
    admin.close();
    client.close();
    source.close();
  }

  @Test
  void h4CloneAndRestoreOfASnapshotRebaselineOnlyThoseTables() throws Exception {
    ComparedTenant tenant = TENANTS.get("snapshots");
    TableName table = tenant.getTable("t");
    tenant.putCell("t", "kept", "a", 1);
    tenant.putCell("t", "kept", "m", 1);
    admin.snapshot("earlier", table);
    tenant.putCell("t", "rewound", "a", 1);
    tenant.putCell("other", "before", "a", 1);
    ComparedTenant.Cut before = tenant.recordCut();
    tenant.waitUntilSynced(before.time());
    long otherRegionId = tenant.getStandbyRegionId("other");
    admin.disableTable(table);

    // A table full that takes its snapshot after the put waits for the clone's flush.
    interfere(Hook.FLUSH, tenant.getTable("clone"));

    admin.cloneSnapshot("earlier", tenant.getTable("clone"));
    tenant.putCell("clone", "added", "a", 1);
    admin.restoreSnapshot("earlier", false);
    admin.enableTable(table);
    tenant.putCell("t", "after", "a", 1);
    tenant.putCell("other", "inside", "a", 1);
    ComparedTenant.Cut inside = tenant.recordCut();

    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> tenant.scanStandby("other").equals(inside.tables().get("other")));
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> tenant.openCatalog().refresh().logEnd() >= inside.time());
    tenant.assertRestoresTable(inside, "other");
    assertThatThrownBy(() -> tenant.assertRestoresTable(inside, "t"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("gap of table");
    assertThatThrownBy(() -> tenant.assertRestores(inside)).isInstanceOf(RefusedException.class);
    assertThat(StandbyStatus.compute(tenant.openCatalog().refresh()).syncPoint())
        .isBetween(before.time(), inside.time() - 1);

    endInterference(Hook.FLUSH, tenant.getTable("clone"));
    tenant.waitUntilCurrent();
    tenant.putCell("t", "last", "a", 1);
    tenant.assertCopiesEqualSource();
    tenant.assertRestores(before);
    tenant.assertRebaselinedTables("clone", "t");
    assertThat(tenant.getStandbyRegionId("other")).isEqualTo(otherRegionId);
  }

  @Test
  void raisedVersionsAndATruncatedRegionRebaselineOnlyTheTable() throws Exception {
    ComparedTenant tenant = TENANTS.get("altered");
    TableName table = tenant.getTable("t");
    for (int timestamp = 1; timestamp <= 3; timestamp++) {
      tenant.putCell("t", "row", "a", timestamp);
      if (timestamp == 2) {
        admin.flush(table);
      }
    }
    admin.modifyColumnFamily(table, RandomHistory.createFamily("a", 3).build());
    assertThat(tenant.recordCut().tables().get("t")).hasSize(2);
    tenant.assertCopiesEqualSource();

    admin.truncateRegion(admin.getRegions(table).get(0).getRegionName());
    tenant.putCell("t", "later", "a", 1);
    tenant.assertCopiesEqualSource();
    tenant.assertRebaselinedTables("t");
  }

  @Test
  void proceduresThatRollBackChangeNothing() throws Exception {
    ComparedTenant tenant = TENANTS.get("refused");
    TableName table = tenant.getTable("t");
    TableName uncreated = tenant.getTable("uncreated");
    tenant.putCell("t", "row", "a", 1);
    interfere(Hook.PROCEDURE, table);
    interfere(Hook.PROCEDURE, uncreated);

    admin.disableTable(table);
    assertThatThrownBy(() -> admin.truncateTable(table, true)).hasMessageContaining("refuses");
    assertThatThrownBy(() -> admin.deleteTable(table)).hasMessageContaining("refuses");
    assertThatThrownBy(
            () ->
                admin.createTable(
                    TableDescriptorBuilder.copy(uncreated, admin.getDescriptor(table))))
        .hasMessageContaining("refuses");
    admin.enableTable(table);

    tenant.assertCopiesEqualSource();
    tenant.assertRebaselinedTables("t", "uncreated");
  }

  @Test
  void loadsDuringAFlushAreRestored() throws Exception {
    ComparedTenant tenant = TENANTS.get("loaded");
    tenant.putCell("t", "flushed0", "a", ComparedTenant.LOAD_TIMESTAMP);
    loadDuringFlush(tenant, "flushed");
    tenant.assertCopiesEqualSource();
    tenant.assertRebaselinedTables("t");
  }

  private static void loadDuringFlush(ComparedTenant tenant, String prefix) throws Exception {
    TableName table = tenant.getTable("t");
    FutureTask<Void> flush = startBlocked(Hook.FLUSH, table, () -> admin.flush(table));
    FutureTask<Void> load = startTask(() -> tenant.loadRows("t", prefix, 3, "a"));
    // The load's own flush is refused, and it waits for the running one.
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            () ->
                fileSystem.globStatus(
                            new org.apache.hadoop.fs.Path(
                                CommonFSUtils.getRootDir(source.getConfiguration()),
                                "staging/*" + table.getNamespaceAsString() + "*"))
                        .length
                    > 0);
    endInterference(Hook.FLUSH, table);
    flush.get();
    load.get();
  }

  private interface Action {
    void run() throws Exception;
  }

  private static FutureTask<Void> startTask(Action action) {
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              action.run();
              return null;
            });
    new Thread(task).start();
    return task;
  }

  /** Starts {@code action}, and returns once it is blocked in the hook. */
  private static FutureTask<Void> startBlocked(Hook hook, TableName table, Action action)
      throws IOException {
    interfere(hook, table);
    FutureTask<Void> task = startTask(action);
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> fileSystem.exists(hook.getBlockedFile(source.getConfiguration(), table)));
    return task;
  }

  private static void interfere(Hook hook, TableName table) throws IOException {
    fileSystem.delete(hook.getBlockedFile(source.getConfiguration(), table), true);
    fileSystem.mkdirs(hook.getFile(source.getConfiguration(), table));
  }

  private static void endInterference(Hook hook, TableName table) throws IOException {
    fileSystem.delete(hook.getFile(source.getConfiguration(), table), true);
  }
}
