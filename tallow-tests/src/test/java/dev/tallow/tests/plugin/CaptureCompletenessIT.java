package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import dev.tallow.common.model.TenantId;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.plugin.source.NamespaceDirectories;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Paths;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FsShell;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.wal.IndexedWALEditCodec;
import org.apache.hadoop.hbase.regionserver.wal.WALCellCodec;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.io.IOUtils;
import org.apache.phoenix.hbase.index.util.VersionUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every acknowledged write is restored or lies in a reported gap, whatever happens to the spool.
 */
class CaptureCompletenessIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int ROWS_PER_CALL = 50;
  private static final String AGENT = "source-agent-1";
  private static final String DATA_NODE = "source-datanode-1";
  private static final String REGION_SERVER = "source-regionserver-1";

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withAgents(1)
              .withRegionServers(1)
              .withHBaseJar(locateClass(IndexingObserver.class))
              .withCodecJar(locateClass(IndexedWALEditCodec.class))
              .withCodecJar(locateClass(VersionUtil.class))
              .withSiteProperty(
                  Site.SOURCE,
                  WALCellCodec.WAL_CELL_CODEC_CLASS_KEY,
                  IndexedWALEditCodec.class.getName())
              .withSiteProperty(
                  Site.SOURCE,
                  "hbase.coprocessor.user.region.classes",
                  IndexingObserver.class.getName())
              .withSiteProperty(Site.SOURCE, "dfs.client.socket-timeout", "60000")
              .withSetting("capture.interval", "500ms")
              .withSetting("log.seal-interval", "1s")
              .withSetting("namespaces.exclude", "stock"));

  private static Connection source;
  private static Admin admin;
  private static TallowCli cli;
  private static DistributedFileSystem fileSystem;
  private static Path spool;

  /** A table with one put in each row, so that a row count identifies a cut. */
  private static final class Tenant {
    final String name;
    final TableName table;
    final byte[] family;
    int rowCount;

    Tenant(String name, byte[] family) throws IOException {
      this.name = name;
      this.table = TableName.valueOf(name, "t");
      this.family = family;
      admin.createNamespace(NamespaceDescriptor.create(name).build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(table)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(family))
              .build());
    }

    /** Returns a time after these rows and before any later one. */
    long putRows(Durability durability) throws Exception {
      try (Table client = source.getTable(table)) {
        for (int index = 0; index < ROWS_PER_CALL; index++) {
          client.put(
              new Put(Bytes.toBytes(rowCount++))
                  .addColumn(family, family, family)
                  .setDurability(durability));
        }
      }
      Thread.sleep(100);
      return System.currentTimeMillis() - 50;
    }

    long putRows() throws Exception {
      return putRows(Durability.USE_DEFAULT);
    }
  }

  @BeforeAll
  static void connect() throws IOException {
    source = FIXTURE.getConnection(Site.SOURCE);
    admin = FIXTURE.registerClient(source.getAdmin());
    cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
    spool = new Path(FIXTURE.getCluster().getSpoolUri());
    fileSystem = (DistributedFileSystem) spool.getFileSystem(source.getConfiguration());
  }

  @Test
  void editsWithCellsThatAreNotDataAreCaptured() throws Exception {
    Tenant[] tenants = {
      createTenant("indexed"),
      createTenant("plain"),
      createTenant("annotated"),
      createTenant("skipping"),
      createTenant("batch_skipping"),
      new Tenant("reserved", WALEdit.METAFAMILY)
    };
    waitUntilCurrent(tenants);
    for (int round = 0; round < 2; round++) {
      for (Tenant tenant : tenants) {
        tenant.putRows();
      }
      SourceRig.archiveWals(admin);
    }
    // The table whose writes skipped the WAL has a gap until its new baseline.
    waitUntilCurrent(tenants);
    assertCopiesAreComplete(tenants);
    assertThat(listLosses("plain")).isEmpty();
  }

  @Test
  void olderSpoolIsAGapAlsoIfItsWriterIsDead() throws Exception {
    Tenant tenant = createTenant("rolled");
    waitUntilCurrent(tenant);
    FIXTURE.getCluster().killNode(AGENT);
    Path copy = copySpool();
    long lostTime = 0;
    for (int roll = 0; roll < 3; roll++) {
      lostTime = tenant.putRows();
      SourceRig.archiveWals(admin);
    }
    FIXTURE.getCluster().killNode(REGION_SERVER);
    replaceSpool(copy);
    FIXTURE.getCluster().startNode(REGION_SERVER);
    FIXTURE.getCluster().startNode(AGENT);

    assertRecoversAfterGap(tenant);
    assertRestoreIsRefused(tenant, lostTime);
  }

  @ParameterizedTest
  @ValueSource(strings = {"archived", "unsplit"})
  void walThatHBaseLeavesOpenIsCaptured(String location) throws Exception {
    Tenant tenant = createTenant(location);
    waitUntilCurrent(tenant);
    FIXTURE.getCluster().killNode(AGENT);
    tenant.putRows();
    ServerName server = Iterables.getOnlyElement(admin.getRegionServers());
    FIXTURE.getCluster().killNode(REGION_SERVER);
    FIXTURE.getCluster().startNode(REGION_SERVER);
    assertThat(countRows(source, tenant.name)).isEqualTo(tenant.rowCount);
    FileStatus[] wals =
        fileSystem.globStatus(new Path("/hbase/oldWALs/*" + server.getStartCode() + ".[0-9]*"));
    Path wal = wals[wals.length - 1].getPath();
    Path splitting = new Path("/hbase/WALs/" + server + "-splitting");
    if (location.equals("unsplit")) {
      // This is what a crash procedure leaves that failed a minute ago.
      fileSystem.mkdirs(splitting);
      assertThat(fileSystem.rename(wal, splitting)).isTrue();
      fileSystem.setTimes(splitting.getParent(), System.currentTimeMillis() - 60_000, -1);
      wal = new Path(splitting, wal.getName());
    }

    // This client holds the lease, as a RegionServer does that aborts without closing its WAL.
    FSDataOutputStream output = fileSystem.append(wal);
    try {
      FIXTURE.getCluster().startNode(AGENT);

      assertCopiesAreComplete(tenant);
      assertThat(listLosses(tenant.name)).isEmpty();
    } finally {
      IOUtils.closeStream(output);
      fileSystem.delete(splitting, true);
    }
  }

  @Test
  void versionDeleteBehindAHangingWalSyncCausesNoGap() throws Exception {
    Tenant tenant = createTenant("hanging");
    waitUntilCurrent(tenant);
    FutureTask<Long> puts = new FutureTask<>(tenant::putRows);
    FutureTask<Void> delete =
        new FutureTask<>(
            () -> {
              try (Table table = source.getTable(tenant.table)) {
                table.delete(
                    new Delete(Bytes.toBytes("absent")).addColumn(tenant.family, tenant.family, 1));
              }
              return null;
            });

    FIXTURE.getCluster().pauseNode(DATA_NODE);
    try {
      new Thread(puts).start();
      Thread.sleep(2000);
      new Thread(delete).start();
      // The plugin's lock timeout is 30 s.
      assertThatThrownBy(() -> delete.get(34, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      FIXTURE.getCluster().resumeNode(DATA_NODE);
    }
    puts.get();
    delete.get();

    assertCopiesAreComplete(tenant);
    assertThat(cli.runJson("events", "--tenant", tenant.name).valueStream())
        .filteredOn(event -> event.path("tenant").asText().equals(tenant.name))
        .extracting(event -> event.path("type").asText())
        .doesNotContain("capture_loss", "rebaseline");
  }

  @Test
  void agentThatIsPausedAcrossTheSwapReportsAGap() throws Exception {
    Tenant tenant = createTenant("paused");
    Tenant departed = createTenant("reused");
    waitUntilCurrent(tenant, departed);
    long departedTime = departed.putRows();
    waitUntilCurrent(departed);
    FIXTURE.getCluster().setLinkUp(false);
    Path copy = copySpool();
    long lostTime = tenant.putRows();
    admin.disableTable(departed.table);
    admin.deleteTable(departed.table);
    admin.deleteNamespace(departed.name);
    Tenant successor = createTenant(departed.name);
    SourceRig.archiveWals(admin);
    Path parts = new Path(spool, "tenants/paused/parts/*");
    await().atMost(TIMEOUT).until(() -> fileSystem.globStatus(parts).length > 0);
    FIXTURE.getCluster().pauseNode(AGENT);
    replaceSpool(copy);
    FIXTURE.getCluster().resumeNode(AGENT);
    FIXTURE.getCluster().setLinkUp(true);

    assertRecoversAfterGap(tenant, successor);
    // A shipment that was waiting for the link can still deliver these rows.
    CommandResult result = restoreTime(tenant, lostTime);
    if (result.exitCode() != 1) {
      assertThat(result.parseJson().get("row_count").asInt()).isEqualTo(ROWS_PER_CALL);
    }
    assertRestoreIsRefused(successor, departedTime);
  }

  @Test
  void emptiedSpoolHealsAndTenantsKeepTheirBackupsAndModes() throws Exception {
    Tenant tenant = createTenant("emptied");
    waitUntilCurrent(tenant);
    long earlierTime = tenant.putRows();
    int earlierRowCount = tenant.rowCount;
    waitUntilCurrent(tenant);
    cli.runJson("tenant", "pause", tenant.name);
    long deletionTime = System.currentTimeMillis();
    fileSystem.delete(spool, true);
    tenant.putRows();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cli.runJson("events"))
                    .filteredOn(event -> event.path("type").asText().equals("tenant_paused"))
                    .anyMatch(event -> TallowCli.parseTime(event, "time") > deletionTime));
    cli.runJson("tenant", "resume", tenant.name);
    assertRecoversAfterGap(tenant);
    assertThat(countRemoteRows(cli.restoreTime(tenant.name, earlierTime)))
        .isEqualTo(earlierRowCount);
    cli.runJson("check");
  }

  /** An older spool leaves this state if it replaces the queue just after an operator's request. */
  @Test
  void modeThatOnlyItsRecordHasReachesTheQueue() throws Exception {
    Tenant tenant = createTenant("recorded");
    waitUntilCurrent(tenant);
    NamespaceDirectories directories = new NamespaceDirectories(source.getConfiguration());
    await().atMost(TIMEOUT).until(() -> directories.findLastIncarnation(tenant.name).isPresent());
    String id =
        new TenantId(tenant.name, directories.findLastIncarnation(tenant.name).orElseThrow())
            .toString();
    int activeCode = 1;
    int pausedCode = 2;

    for (int code : List.of(pausedCode, activeCode)) {
      directories.writeModeCode(id, code);

      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  cli.runJson("status", tenant.name)
                          .path("tenants")
                          .path(0)
                          .path("state")
                          .asText()
                          .equals("paused")
                      == (code == pausedCode));
    }
    waitUntilCurrent(tenant);
  }

  @Test
  void excludedNamespaceRunsStockHBaseUntilItIsIncluded() throws Exception {
    Tenant tenant = createTenant("stock");
    tenant.putRows(Durability.SKIP_WAL);
    FIXTURE.getCluster().killNode(REGION_SERVER);
    FIXTURE.getCluster().startNode(REGION_SERVER);
    assertThat(countRows(source, tenant.name)).as("rows that skipped the WAL").isZero();

    tenant.rowCount = 0;
    tenant.putRows(Durability.SKIP_WAL);
    FIXTURE.getCluster().updateSetting("namespaces.exclude", "other");
    waitUntilCurrent(tenant);
    tenant.putRows(Durability.SKIP_WAL);
    assertCopiesAreComplete(tenant);
  }

  private static Tenant createTenant(String name) throws IOException {
    return new Tenant(name, SourceRig.FAMILY);
  }

  private static void assertRecoversAfterGap(Tenant... tenants) throws Exception {
    for (Tenant tenant : tenants) {
      waitUntilCurrent(tenant);
      tenant.putRows();
    }
    assertCopiesAreComplete(tenants);
    assertThat(listLosses(tenants[0].name)).isNotEmpty();
  }

  private static List<JsonNode> listLosses(String tenant) throws Exception {
    return cli.runJson("events", "--tenant", tenant)
        .valueStream()
        .filter(event -> event.path("tenant").asText().equals(tenant))
        .filter(event -> event.path("type").asText().equals("capture_loss"))
        .toList();
  }

  private static void assertRestoreIsRefused(Tenant tenant, long time) throws Exception {
    CommandResult result = restoreTime(tenant, time);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
  }

  private static CommandResult restoreTime(Tenant tenant, long time) throws Exception {
    return FIXTURE.runCommand(
        "restore", tenant.name, "--time", "" + time, "--to-namespace", "lost_" + tenant.name);
  }

  private static void assertCopiesAreComplete(Tenant... tenants) throws Exception {
    long time = waitUntilCurrent(tenants);
    for (Tenant tenant : tenants) {
      assertThat(countRemoteRows(tenant.name))
          .as("standby of " + tenant.name)
          .isEqualTo(tenant.rowCount);
      assertThat(countRemoteRows(cli.restoreTime(tenant.name, time)))
          .as("restore of " + tenant.name)
          .isEqualTo(tenant.rowCount);
    }
  }

  private static long waitUntilCurrent(Tenant... tenants) throws Exception {
    long time = System.currentTimeMillis();
    cli.waitUntilCurrent(Stream.of(tenants).map(tenant -> tenant.name).toList(), time, TIMEOUT);
    return time;
  }

  private static int countRemoteRows(String namespace) throws IOException {
    return countRows(FIXTURE.getConnection(Site.REMOTE), namespace);
  }

  private static int countRows(Connection connection, String namespace) throws IOException {
    try (Table table = connection.getTable(TableName.valueOf(namespace, "t"));
        ResultScanner scanner = table.getScanner(new Scan())) {
      return Iterables.size(scanner);
    }
  }

  /** Returns a copy of one instant, with the extended attributes that hold the plugin's records. */
  private static Path copySpool() throws Exception {
    Path copy = spool.suffix("-" + UUID.randomUUID());
    fileSystem.allowSnapshot(spool);
    Path snapshot = fileSystem.createSnapshot(spool);
    String[] command = {"-cp", "-ptx", "-d", "-t", "8", snapshot.toString(), copy.toString()};
    assertThat(new FsShell(source.getConfiguration()).run(command)).isZero();
    fileSystem.deleteSnapshot(spool, snapshot.getName());
    fileSystem.disallowSnapshot(spool);
    return copy;
  }

  /** Retries, because the plugin can create the directory again between the two calls. */
  private static void replaceSpool(Path copy) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              fileSystem.delete(spool, true);
              fileSystem.rename(copy, spool, Options.Rename.NONE);
            });
  }

  private static java.nio.file.Path locateClass(Class<?> type) {
    return Paths.get(
        URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
