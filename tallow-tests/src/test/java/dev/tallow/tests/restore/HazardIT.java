package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.model.TenantId;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.plugin.standby.StandbyPluginSettings;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.retention.BackupExpiry;
import dev.tallow.remote.standby.StandbyReplica;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.StripeStoreEngine;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Cleaners, outages and failing reads at the worst moment, through to restores and the standby. */
class HazardIT extends RestoreScenarioBase {
  private static final String AGENT = "source-agent-1";
  private static final String SERVER = "remote-server-1";
  private static final String RECORD_ATTRIBUTE = "user.tallow.record";

  @RegisterExtension static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

  private static Path root;

  private static ClusterSpec createSpec() {
    String key = "hbase.coprocessor.region.classes";
    String observers =
        StandbyPluginSettings.getProperties().get(key) + "," + InterferingObserver.class.getName();
    return new ClusterSpec()
        .withRegionServers(2)
        .withHBaseJar(InterferingObserver.locateClasses())
        .withSetting("log.seal-interval", "1s")
        .withSetting("full.snapshot-pause", "3s")
        .withSetting("full.chunk-size", "1MiB")
        .withSiteProperty(Site.REMOTE, key, observers)
        .withSiteProperty(Site.SOURCE, "hbase.master.local.store.walcleaner.ttl", "1000")
        .withSiteProperty(Site.SOURCE, "hbase.master.store.region.walroll.period.ms", "2000")
        .withSiteProperty(Site.SOURCE, "hbase.server.thread.wakefrequency", "1000");
  }

  @BeforeAll
  static void prepareSource() throws IOException {
    openClients(FIXTURE);
    admin.balancerSwitch(false, true);
    root = CommonFSUtils.getRootDir(source.getConfiguration());
  }

  @Test
  void h3NewEpochWaitsForAWriteThatPassedTheOldFence() throws Exception {
    TenantId tenant = new TenantId("drained", 1);
    TableName table = TableName.valueOf("drained", "t");
    Configuration remote = client.getSite().getConfiguration();
    FileSystem remoteFiles = CommonFSUtils.getRootDirFileSystem(remote);
    Path trigger = InterferingObserver.Hook.WRITE.getFile(remote, table);
    ExecutorService writers = Executors.newCachedThreadPool();
    try (HBaseStandby standby = new HBaseStandby(client.getSite());
        StandbyReplica stale = standby.claim(tenant, 1)) {
      stale.createTable(
          SchemaConverter.fromHBase(
              TableDescriptorBuilder.newBuilder(table)
                  .setColumnFamily(RandomHistory.createFamily("a", 1).build())
                  .build()),
          List.of());
      remoteFiles.mkdirs(trigger);
      Future<?> late = writers.submit(() -> writeRow(stale, "blocked"));
      waitUntil(
          () -> remoteFiles.exists(InterferingObserver.Hook.WRITE.getBlockedFile(remote, table)));
      Future<?> current =
          writers.submit(
              () -> {
                try (StandbyReplica replica = standby.claim(tenant, 2)) {
                  return writeRow(replica, "current");
                }
              });

      await().during(Duration.ofSeconds(4)).until(() -> !current.isDone());
      remoteFiles.delete(trigger, true);
      current.get();
      assertThat(RestoreClient.scanCells(client.getSite().getConnection(), table, new Scan()))
          .hasSize(2);
      late.get();
    } finally {
      writers.shutdownNow();
    }
  }

  private static Void writeRow(StandbyReplica replica, String row) throws IOException {
    replica.writeCells("t", List.of(ChainBuilder.createPut(row, "a", "q", 1, new byte[1])));
    return null;
  }

  @Test
  void h4FirstFullSurvivesCleanedWalsAndATruncateThatTakesItsSnapshotFiles() throws Exception {
    cluster.killNode(AGENT);
    ComparedTenant tenant = new ComparedTenant(source, client, "first", "kept", "truncated");
    putRandomRows(tenant.getTable("kept"));
    putRandomRows(tenant.getTable("truncated"));
    cluster.setLinkMbps(1);
    cluster.startNode(AGENT);
    TableName truncated = tenant.getTable("truncated");
    waitUntil(
        () ->
            admin.listSnapshots().stream()
                .anyMatch(snapshot -> snapshot.getTableName().equals(truncated)));
    TenantCatalog catalog = tenant.openCatalog();
    cluster.killNode(AGENT);
    assertThat(catalog.refresh().backups()).noneMatch(full -> full.findStored().isPresent());

    tenant.putCell("kept", "during", "a", 1);
    admin.disableTable(truncated);
    admin.truncateTable(truncated, false);
    assertThat(fileSystem.delete(new Path(root, "archive/data/first/truncated"), true)).isTrue();
    tenant.putCell("truncated", "after", "a", 1);
    archiveAndCleanWals();
    cluster.setLinkMbps(800);
    cluster.startNode(AGENT);

    tenant.assertCopiesEqualSource();
    tenant.assertNoRebaseline();
  }

  @Test
  void loadSurvivesAKillBetweenItsCopyAndItsShipment() throws Exception {
    ComparedTenant tenant = createTenant("loaded");
    cluster.setLinkUp(false);
    tenant.loadRows("t", "row", 50, "a");
    tenant.putCell("t", "row0", "a", 200);
    Path spool = new Path(cluster.getSpoolUri());
    waitUntil(
        () ->
            !listPaths(new Path(spool, "tenants/loaded*/parts/*")).isEmpty()
                && listPaths(new Path(spool, "control/loads/*/loaded")).isEmpty());
    cluster.killNode(AGENT);
    cluster.killNode(SERVER);
    compactTable(tenant.getTable("t"));
    waitUntilArchiveIsEmpty("loaded");
    cluster.setLinkUp(true);
    cluster.startNode(SERVER);
    cluster.startNode(AGENT);

    tenant.assertCopiesEqualSource();
    tenant.assertNoRebaseline();
  }

  @Test
  void rowThatMovesWhileItsRegionRecordIsUnreadableKeepsItsOrder() throws Exception {
    ComparedTenant tenant = createTenant("moving");
    cluster.killNode(AGENT);
    RegionInfo region = admin.getRegions(tenant.getTable("t")).get(0);
    List<ServerName> servers = List.copyOf(admin.getRegionServers());
    for (int move = 0; move < 4; move++) {
      putValue(tenant.getTable("t"), "row", Bytes.toBytes(move));
      ServerName target = servers.get(move % 2);
      admin.move(region.getEncodedNameAsBytes(), target);
      waitUntil(() -> admin.getRegions(target).contains(region));
    }
    ComparedTenant.Cut cut = tenant.recordCut();
    Map<Path, byte[]> records = new HashMap<>();
    String glob = "control/servers/" + servers.get(1) + "/regions/moving.*";
    for (Path record :
        listPaths(new Path(new Path(cluster.getSpoolUri()), glob.replace(",", "\\,")))) {
      records.put(record, fileSystem.getXAttr(record, RECORD_ATTRIBUTE));
      fileSystem.removeXAttr(record, RECORD_ATTRIBUTE);
    }
    cluster.startNode(AGENT);
    waitUntil(
        () ->
            Files.readString(cluster.getLogFile(AGENT))
                .matches("(?s).*cannot read \\S*/regions/moving.*"));
    assertThat(tenant.openCatalog().refresh().logEnd()).isLessThan(cut.time());
    for (Map.Entry<Path, byte[]> record : records.entrySet()) {
      fileSystem.setXAttr(record.getKey(), RECORD_ATTRIBUTE, record.getValue());
    }

    tenant.assertCopiesEqualSource();
    tenant.assertNoRebaseline();
  }

  @Test
  void zooKeeperOutageAtBothSitesReplacesNoObject() throws Exception {
    ComparedTenant tenant = createTenant("outage");
    tenant.putCell("t", "before", "a", 1);
    tenant.waitUntilCurrent();
    ComparedTenant.Cut before = tenant.recordCut();
    for (Site site : Site.values()) {
      cluster.killNode(site + "-zookeeper-1");
    }
    // Longer than the session timeout of agents and servers.
    for (int second = 0; second < 8; second++) {
      tenant.putCell("t", "during" + second, "a", 1);
      Thread.sleep(1000);
    }
    for (Site site : Site.values()) {
      cluster.startNode(site + "-zookeeper-1");
    }

    tenant.assertCopiesEqualSource();
    tenant.assertRestores(before);
    tenant.assertNoRebaseline();
    FIXTURE.runJson("verify", "outage", "--deep");
  }

  @Test
  void h6StripeCompactionAndTheFileTrackerRestoreWhatTheSourceShows() throws Exception {
    ComparedTenant tenant = createTenant("engines");
    Map<String, Map.Entry<String, String>> properties =
        Map.of(
            "striped", Map.entry("hbase.hstore.engine.class", StripeStoreEngine.class.getName()),
            "tracked", Map.entry("hbase.store.file-tracker.impl", "FILE"));
    for (String name : properties.keySet()) {
      TableName table = tenant.getTable(name);
      admin.createTable(
          TableDescriptorBuilder.newBuilder(table)
              .setColumnFamily(RandomHistory.createFamily("a", 1).build())
              .setValue(properties.get(name).getKey(), properties.get(name).getValue())
              .setValue("hbase.store.stripe.compaction.minFiles", "2")
              .build());
      for (String row : List.of("purged", "other", "another")) {
        tenant.putCell(name, row, "a", 10);
        admin.flush(table);
      }
      deleteRow(table, "purged");
      compactTable(table);
      deleteRow(table, "masked");
      tenant.putCell(name, "purged", "a", 50);
      tenant.putCell(name, "masked", "a", 50);
    }
    assertThat(tenant.recordCut().tables().get("tracked"))
        .anyMatch(cell -> cell.startsWith("purged"));
    tenant.assertCopiesEqualSource();
    tenant.assertNoRebaseline();

    completeFull(tenant);
    tenant.assertCopiesEqualSource();
    assertThat(tenant.listEventTypes()).doesNotContain("chain_mismatch");
  }

  @Test
  void h7UncheckedExceptionInAHookCostsAGapAndNoServer() throws Exception {
    ComparedTenant tenant = createTenant("throwing");
    TableName table = tenant.getTable("t");
    Set<ServerName> servers = Set.copyOf(admin.getRegionServers());
    ServerName master = admin.getMaster();
    // The region's and the master's hooks throw NumberFormatException: the value exceeds a long.
    String name = "control/generations/throwing/t/1000000000000000000.9999999999999999999";
    Path invalid = new Path(new Path(cluster.getSpoolUri()), name);
    fileSystem.createNewFile(invalid);
    admin.disableTable(table);
    admin.truncateTable(table, false);
    tenant.putCell("t", "during", "a", 1);
    waitUntil(
        () -> {
          for (String node : List.of("regionserver-1", "regionserver-2", "master-1")) {
            if (Files.readString(cluster.getLogFile("source-" + node))
                .contains("NumberFormatException")) {
              return true;
            }
          }
          return false;
        });
    fileSystem.delete(invalid, false);

    tenant.assertCopiesEqualSource();
    assertThat(admin.getRegionServers()).containsExactlyInAnyOrderElementsOf(servers);
    assertThat(admin.getMaster()).isEqualTo(master);
  }

  @Test
  void h9ArchivedFilesAndTheMastersWalsAreCleanedWhileFullsRepeat() throws Exception {
    ComparedTenant tenant = createTenant("repeating");
    TenantCatalog catalog = tenant.openCatalog();
    Set<Path> archived = new HashSet<>();
    for (int cycle = 0; cycle < 3; cycle++) {
      tenant.putCell("t", "row" + cycle, "a", 1);
      compactTable(tenant.getTable("t"));
      waitUntil(() -> archived.addAll(listPaths(new Path(root, "archive/data/repeating/*/*/*/*"))));
      admin.flushMasterStore();
      archiveAndCleanWals();
      completeFull(tenant);
      archived.addAll(listArchivedFiles());
    }
    waitUntil(
        () -> {
          archived.addAll(listArchivedFiles());
          return archived.stream().anyMatch(file -> file.getName().endsWith("$masterlocalwal$"));
        });
    assertThat(archived).anyMatch(file -> file.toString().contains("/repeating/"));
    waitUntil(
        () -> {
          if (catalog.refresh().backups().stream()
              .noneMatch(backup -> backup.state() == Backup.State.RUNNING)) {
            catalog.startFull(Backup.Reason.OPERATOR, false);
          }
          return Collections.disjoint(archived, listArchivedFiles());
        });
  }

  @Test
  void restoreAfterASplitOutlivesItsBackupAndTheCleaners() throws Exception {
    ComparedTenant tenant = createTenant("split");
    TableName table = tenant.getTable("t");
    tenant.loadRows("t", "row", 40, "a", "m");
    admin.compactionSwitch(false, List.of());
    admin.split(table, Bytes.toBytes("row2"));
    waitUntil(() -> admin.getRegions(table).size() == 2);
    Backup full = completeFull(tenant);
    admin.compactionSwitch(true, List.of());
    client.restore(RestoreClient.createRequest("split", full.requireCut(), "outliving"));

    // An ordinary full would share the first one's chunks, and so keep its directory.
    waitForFull(tenant, tenant.openCatalog().startFull(Backup.Reason.OPERATOR, true).id());
    TenantCatalog catalog = tenant.openCatalog();
    for (Backup backup : catalog.refresh().backups()) {
      if (backup.isFull() && backup.started() <= full.started()) {
        BackupExpiry.expireBackup(catalog, backup.id());
      }
    }
    Path directory =
        new Path(cluster.getRepositoryUri() + "/" + catalog.getFullDirectory(full.id()));
    Path remoteRoot = CommonFSUtils.getRootDir(client.getSite().getConfiguration());
    FileSystem remote = remoteRoot.getFileSystem(client.getSite().getConfiguration());
    TableName restored = TableName.valueOf("outliving", "t");
    try (Admin remoteAdmin = client.getSite().getConnection().getAdmin()) {
      waitUntil(() -> !remote.exists(directory) && remoteAdmin.listSnapshots().isEmpty());
      // The staging table's files may be cleaned once they are older than the cleaner's TTL.
      Thread.sleep(6000);
      remoteAdmin.runCleanerChore();
      remoteAdmin.disableTable(restored);
      remoteAdmin.enableTable(restored);
    }
    assertThat(RestoreClient.scanCells(client.getSite().getConnection(), restored, new Scan()))
        .isEqualTo(tenant.recordCut().tables().get("t"));
  }

  @Test
  void expiryUncoversNoDisplacedVersionInAnyCopy() throws Exception {
    new DisplacedVersionCase().checkCopies(FIXTURE);
  }

  private static ComparedTenant createTenant(String name) throws IOException {
    ComparedTenant tenant = new ComparedTenant(source, client, name, "t");
    tenant.waitUntilCurrent();
    return tenant;
  }

  private static Backup completeFull(ComparedTenant tenant) throws IOException {
    return waitForFull(tenant, tenant.openCatalog().startFull(Backup.Reason.OPERATOR, false).id());
  }

  private static Backup waitForFull(ComparedTenant tenant, String id) throws IOException {
    TenantCatalog catalog = tenant.openCatalog();
    return await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            () -> catalog.refresh().findBackup(id).orElseThrow(),
            backup -> backup.state() == Backup.State.COMPLETE);
  }

  /** Writes 3 MB that do not compress. */
  private static void putRandomRows(TableName table) throws IOException {
    Random random = new Random(table.hashCode());
    for (int row = 0; row < 30; row++) {
      byte[] value = new byte[100_000];
      random.nextBytes(value);
      putValue(table, "row" + row, value);
    }
  }

  private static void putValue(TableName table, String row, byte[] value) throws IOException {
    try (Table writer = source.getConnection().getTable(table)) {
      writer.put(
          new Put(Bytes.toBytes(row)).addColumn(Bytes.toBytes("a"), Bytes.toBytes("q"), 1, value));
    }
  }

  private static void deleteRow(TableName table, String row) throws IOException {
    try (Table writer = source.getConnection().getTable(table)) {
      writer.delete(new Delete(Bytes.toBytes(row), 100));
    }
  }

  private static void compactTable(TableName table) throws IOException {
    admin.flush(table);
    Path family = new Path(CommonFSUtils.getTableDir(root, table), "*/a/[0-9a-f]*");
    List<Path> inputs = listPaths(family);
    admin.majorCompact(table);
    waitUntil(
        () ->
            !inputs.containsAll(listPaths(family))
                && admin.getCompactionState(table) == CompactionState.NONE);
  }

  private static void archiveAndCleanWals() throws IOException {
    for (ServerName server : admin.getRegionServers()) {
      admin.flushRegionServer(server);
      admin.rollWALWriter(server);
    }
    waitUntil(() -> !listPaths(new Path(root, "oldWALs/localhost*")).isEmpty());
    admin.runCleanerChore();
  }

  /** Waits until compacted files have left the table and the archive. */
  private static void waitUntilArchiveIsEmpty(String tenant) {
    waitUntil(
        () ->
            listPaths(new Path(root, "data/" + tenant + "/t/*/a/*")).size() == 1
                && listPaths(new Path(root, "archive/data/" + tenant + "/*/*/*/*")).isEmpty());
  }

  private static List<Path> listArchivedFiles() throws IOException {
    List<Path> files = new ArrayList<>(listPaths(new Path(root, "oldWALs/*")));
    files.addAll(listPaths(new Path(root, "archive/data/repeating/*/*/*/*")));
    return files;
  }

  private static List<Path> listPaths(Path glob) throws IOException {
    return Stream.of(fileSystem.globStatus(glob)).map(FileStatus::getPath).toList();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(RestoreClient.TIMEOUT).until(condition);
  }
}
