package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.common.io.Files;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.standby.HBaseStandbySnapshots;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.restore.TablePath;
import dev.tallow.remote.standby.StandbyStatus;
import dev.tallow.tests.Compactions;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.plugin.RandomRequests;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.master.TableNamespaceManager;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore that clones a snapshot of the standby equals one from the repository. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CloneRestoreIT {
  private static final String THRESHOLD = "restore.snapshot-threshold";
  private static final String CAP = "restore.snapshot-cap-percent";
  private static final String NO_CAP = "1000000";

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withSiteProperty(Site.REMOTE, "hbase.quota.enabled", "true")
              .withSetting("full.snapshot-pause", "1s")
              // After a promotion, a new namespace of the remote site would become a tenant.
              .withSetting("namespaces.exclude", "limited")
              .withSetting("restore.clones", "true")
              .withSetting("restore.snapshot-interval", "2s")
              .withSetting(CAP, NO_CAP));

  private static final long SEED = Long.getLong("history.seed", 1);
  private static RestoreClient client;
  private static Connection source;
  private static SnapshotCluster snapshots;

  /** The tests that leave tables behind run last, because each table delays the next snapshot. */
  private static final int LATE = Order.DEFAULT + 1;

  private static final Supplier<Copies> COPIES = Suppliers.memoize(CloneRestoreIT::runHistories);

  /** Three copies of one cut, after the same history. */
  private record Copies(LaterHistory cloned, LaterHistory promoted, LaterHistory expected) {}

  private interface HistoryStep {
    void run(LaterHistory history) throws Exception;
  }

  @BeforeAll
  static void openClients() throws IOException {
    client = FIXTURE.registerClient(new RestoreClient(FIXTURE.getCluster()));
    source = FIXTURE.getConnection(Site.SOURCE);
    snapshots =
        new HBaseStandbySnapshots(client.getSite(), client.getContext().storage().documents());
  }

  @Test
  void clonesEqualRestoresFromTheRepositoryAlsoAfterLaterWrites() throws Exception {
    TableName table = TableName.valueOf("history", "t");
    RandomHistory history = new RandomHistory(source, table, SEED);
    TableDescriptor descriptor = createDescriptor(history);
    List<Long> cuts = new ArrayList<>();
    try (Admin admin = source.getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create("history").build());
      admin.createTable(descriptor, new byte[][] {Bytes.toBytes(RandomHistory.formatRow(60))});
      history.mutate(3);
      waitForRestorableCut(table);
      history.mutate(3);
      history.flush(admin);
      history.compact(admin);
      history.mutate(2);
      cuts.add(writeDuringSnapshots(table, history));
      history.mutate(3);
      history.flush(admin);
      history.compact(admin);
      history.mutate(3, 2);
      cuts.add(waitForRestorableCut(table));
      writeDuringSnapshots(table, history);
      history.flush(admin);
      history.compactDuringScans(admin);
      history.mutate(1);
      cuts.add(waitForRestorableCut(table));
    }
    List<RestorePair> pairs = new ArrayList<>();
    for (long cut : cuts) {
      pairs.add(new RestorePair(client, table, cut, "cut" + pairs.size()));
    }
    List<Put> probes = history.createProbes(descriptor);
    List<Long> timestamps =
        probes.stream()
            .map(put -> put.getFamilyCellMap().firstEntry().getValue().get(0).getTimestamp())
            .distinct()
            .sorted()
            .skip(2)
            .toList();
    for (RestorePair pair : pairs) {
      pair.assertCloned();
      pair.assertEqualCells("as restored");
      pair.assertEqualTimeRanges(timestamps);
      if (pairs.indexOf(pair) == SEED % pairs.size()) {
        pair.writeToBoth(pair.createVersionDeletes());
        pair.assertEqualCells("after version deletes");
      }
      pair.writeToBoth(probes);
      pair.assertEqualCells("after backdated puts");
      pair.assertEqualAfterCompaction();
    }
    dropTable(table);
  }

  /** Keeps the families with HBase's default rules, and adds one that keeps every version. */
  private static TableDescriptor createDescriptor(RandomHistory history) {
    TableDescriptor all = history.createDescriptor();
    TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(all);
    Stream.of(all.getColumnFamilies())
        .filter(family -> !Set.of("one", "two").contains(family.getNameAsString()))
        .forEach(family -> table.removeColumnFamily(family.getName()));
    return table
        .setColumnFamily(
            RandomHistory.createFamily("all", RandomHistory.TIMESTAMP_COUNT)
                .setBlocksize(8 << 20)
                .build())
        .build();
  }

  @Test
  void otherTablesUseTheRepositoryAndSnapshotsStayUnderTheirCap() throws Exception {
    TableName plain = TableName.valueOf("mixed", "plain");
    TableName tagged = TableName.valueOf("mixed", "tagged");
    TableName expiring = TableName.valueOf("mixed", "expiring");
    try (Admin admin = source.getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create("mixed").build());
      for (TableName table : List.of(plain, tagged, expiring)) {
        ColumnFamilyDescriptorBuilder family = RandomHistory.createFamily("f", 1);
        admin.createTable(
            TableDescriptorBuilder.newBuilder(table)
                .setColumnFamily(
                    (table.equals(expiring) ? family.setTimeToLive(86_400) : family).build())
                .build());
        putRow(table, new Put(Bytes.toBytes("first")));
      }
    }
    putRow(tagged, new Put(Bytes.toBytes("tagged")).setTTL(86_400_000));
    waitForRestorableCut(plain);
    FIXTURE.getCluster().updateSetting(THRESHOLD, "1B");
    String firstName = waitForSnapshot(plain, 0);
    FIXTURE.getCluster().updateSetting(THRESHOLD, "1TB");
    putRow(plain, new Put(Bytes.toBytes("second")));
    String cut = Long.toString(waitForRestorableCut(plain));

    JsonNode job =
        FIXTURE.runJson("restore", "mixed", "--time", cut, "--to-namespace", "mixed_copy");
    assertThat(job.path("row_count").isNumber()).isFalse();
    assertThat(job.get("paths"))
        .extracting(path -> path.get("table").asText() + " " + path.get("method").asText())
        .containsExactly("expiring repository", "plain clone", "tagged repository");
    for (TableName table : List.of(plain, tagged, expiring)) {
      assertThat(
              scanTable(Site.REMOTE, TableName.valueOf("mixed_copy", table.getQualifierAsString())))
          .isEqualTo(scanTable(Site.SOURCE, table));
    }

    FIXTURE.getCluster().updateSetting(CAP, "50");
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      await()
          .atMost(RestoreClient.TIMEOUT)
          .until(
              () -> {
                admin.flush(plain);
                admin.majorCompact(plain);
                return !snapshots.listSnapshotNames().contains(firstName);
              });
    } finally {
      FIXTURE.getCluster().updateSetting(CAP, NO_CAP);
    }
    assertThat(scanTable(Site.REMOTE, TableName.valueOf("mixed_copy", "plain")))
        .isEqualTo(scanTable(Site.SOURCE, plain));
    for (TableName table : List.of(plain, tagged, expiring)) {
      dropTable(table);
    }
  }

  @Test
  @Order(LATE)
  void cloneAnswersLikeARestoreFromTheRepositoryInALaterHistory() {
    COPIES.get().cloned().assertEqualTo(COPIES.get().expected());
  }

  @Test
  @Order(LATE)
  @ExpectedToFail(
      value = "a promoted copy keeps the standby's overwritten and deleted cells",
      withExceptions = AssertionError.class)
  void promotedCopyAnswersLikeARestoreFromTheRepositoryInALaterHistory() {
    COPIES.get().promoted().assertEqualTo(COPIES.get().expected());
  }

  /** Throws no AssertionError, which an expected failure would accept. */
  private static Copies runHistories() {
    TableName table = TableName.valueOf("later", "t");
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      new RestorePair(client, table, writeEarlierHistory(table), "later").assertCloned();
      FIXTURE.runJson("standby", "promote", "later");
      List<LaterHistory> histories =
          Stream.of("later_chosen", "later", "later_expected")
              .map(name -> new LaterHistory(client.getSite(), TableName.valueOf(name, "t"), ~SEED))
              .toList();
      runStep(histories, LaterHistory::changeRows);
      admin.compactionSwitch(false, List.of());
      try {
        runStep(histories, LaterHistory::changeRegions);
      } finally {
        admin.compactionSwitch(true, List.of());
      }
      runStep(histories, LaterHistory::compactRegions);
      return new Copies(histories.get(0), histories.get(1), histories.get(2));
    } catch (Exception | AssertionError e) {
      throw new IllegalStateException("cannot run the later histories", e);
    }
  }

  private static void runStep(List<LaterHistory> histories, HistoryStep step) throws IOException {
    IoFutures.mapAll(
        histories,
        history -> {
          try {
            step.run(history);
            return history;
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
  }

  /** Gives the standby several files, and stale and live tombstones. Returns the cut. */
  private static long writeEarlierHistory(TableName name) throws Exception {
    RandomRequests requests =
        new RandomRequests(SEED, LaterHistory.ROW_COUNT, LaterHistory.FAMILIES);
    try (Admin admin = source.getAdmin();
        Admin remote = FIXTURE.getConnection(Site.REMOTE).getAdmin();
        Table table = source.getTable(name)) {
      admin.createNamespace(NamespaceDescriptor.create(name.getNamespaceAsString()).build());
      admin.createTable(
          LaterHistory.createDescriptor(name, family -> family),
          new byte[][] {RandomRequests.formatRow(LaterHistory.ROW_COUNT / 2)});
      waitForRestorableCut(name);
      for (int round = 0; round < 4; round++) {
        for (int index = 0; index < 6; index++) {
          List<Mutation> writes =
              IntStream.range(0, LaterHistory.ROW_COUNT)
                  .mapToObj(row -> requests.createWrite(RandomRequests.formatRow(row)))
                  .toList();
          table.batch(writes, new Object[writes.size()]);
        }
        waitForRestorableCut(name);
        remote.flush(name);
        if (round == 1) {
          takeSnapshot(name);
        }
      }
      admin.flush(name);
      Compactions.compactTable(admin, name);
      // A put below a purged tombstone would make the applier compact the extra cells away.
      for (int row = 0; row < LaterHistory.ROW_COUNT; row++) {
        if (requests.createWrite(RandomRequests.formatRow(row)) instanceof Delete delete) {
          table.delete(delete);
        }
      }
    }
    return waitForRestorableCut(name);
  }

  @Test
  @Order(LATE + 1)
  void regionLimitOrCorruptBlockSelectsTheRepository() throws Exception {
    TableName name = TableName.valueOf("damaged", "t");
    Random random = new Random(SEED);
    try (Admin admin = source.getAdmin();
        Admin remote = FIXTURE.getConnection(Site.REMOTE).getAdmin();
        BufferedMutator table = source.getBufferedMutator(name)) {
      admin.createNamespace(NamespaceDescriptor.create("damaged").build());
      admin.createTable(LaterHistory.createDescriptor(name, family -> family));
      waitForRestorableCut(name);
      // The standby gets a region that the source lacks.
      byte[] region = remote.getRegions(name).get(0).getRegionName();
      remote.splitRegionAsync(region, Bytes.toBytes("z")).get();
      for (int index = 0; index < 200; index++) {
        byte[] value = new byte[100_000];
        random.nextBytes(value);
        byte[] family = LaterHistory.FAMILIES.get(0);
        table.mutate(new Put(RandomRequests.formatRow(index)).addColumn(family, family, value));
      }
      table.flush();
      waitForRestorableCut(name);
      remote.flush(name);
      remote.runCatalogJanitor();
      takeSnapshot(name);
      remote.createNamespace(
          NamespaceDescriptor.create("limited")
              .addConfiguration(TableNamespaceManager.KEY_MAX_REGIONS, "1")
              .build());
    }
    long cut = waitForRestorableCut(name);
    assertThat(restoreTable(cut, "limited").reason()).contains("limits its regions");
    assertThat(restoreTable(cut, "intact")).isEqualTo(TablePath.ofClone("t"));

    corruptLargestBlocks();

    assertThat(restoreTable(cut, "repaired").method()).isEqualTo(TablePath.Method.REPOSITORY);
    assertThat(
            scanTable(Site.REMOTE, TableName.valueOf("repaired", "t"))
                .equals(scanTable(Site.SOURCE, name)))
        .isTrue();
  }

  private static TablePath restoreTable(long cut, String namespace) throws IOException {
    return client.restore(RestoreClient.createRequest("damaged", cut, namespace)).paths().get(0);
  }

  /** Overwrites a few bytes in every replica of the standby's files of over 10 MB. */
  private static void corruptLargestBlocks() throws IOException {
    Path root = CommonFSUtils.getRootDir(client.getSite().getConfiguration());
    var hdfs = (DistributedFileSystem) root.getFileSystem(client.getSite().getConfiguration());
    List<String> blockNames = new ArrayList<>();
    String pool = "";
    for (FileStatus file :
        hdfs.globStatus(new Path(root, "{archive/data,data}/damaged/t/*/one/*"))) {
      if (file.getLen() > 10_000_000) {
        var block = hdfs.getClient().getLocatedBlocks(file.getPath().toUri().getPath(), 0).get(0);
        blockNames.add(block.getBlock().getBlockName());
        pool = block.getBlock().getBlockPoolId();
      }
    }
    assertThat(blockNames).isNotEmpty();
    File directory = FIXTURE.getCluster().getDirectory().resolve("data").toFile();
    for (File replica : Files.fileTraverser().depthFirstPreOrder(directory)) {
      if (blockNames.contains(replica.getName()) && replica.getPath().contains(pool)) {
        try (FileChannel content = FileChannel.open(replica.toPath(), StandardOpenOption.WRITE)) {
          content.write(ByteBuffer.allocate(64), 7_000_000);
        }
      }
    }
  }

  private static void takeSnapshot(TableName table) throws IOException {
    long startTime = System.currentTimeMillis();
    FIXTURE.getCluster().updateSetting(THRESHOLD, "1B");
    waitForSnapshot(table, startTime);
    FIXTURE.getCluster().updateSetting(THRESHOLD, "1TB");
  }

  private static List<String> scanTable(Site site, TableName table) throws IOException {
    return RestoreClient.scanCells(FIXTURE.getConnection(site), table, new Scan());
  }

  private static void putRow(TableName name, Put put) throws IOException {
    try (Table table = source.getTable(name)) {
      table.put(put.addColumn(Bytes.toBytes("f"), Bytes.toBytes("q"), put.getRow()));
    }
  }

  /** Drops {@code table} at the source, and waits until its snapshots are deleted. */
  private static void dropTable(TableName table) throws IOException {
    try (Admin admin = source.getAdmin()) {
      admin.disableTable(table);
      admin.deleteTable(table);
    }
    await().atMost(RestoreClient.TIMEOUT).until(() -> findSnapshot(table, 0).isEmpty());
  }

  /** Returns a cut directly after writes during which the servers take snapshots. */
  private static long writeDuringSnapshots(TableName table, RandomHistory history)
      throws IOException, InterruptedException {
    long startTime = System.currentTimeMillis();
    FIXTURE.getCluster().updateSetting(THRESHOLD, "1B");
    waitForSnapshot(table, startTime);
    for (int round = 0; round < 4; round++) {
      history.mutate(1);
      waitForRestorableCut(table);
    }
    FIXTURE.getCluster().updateSetting(THRESHOLD, "1TB");
    history.mutate(1);
    return waitForRestorableCut(table);
  }

  private static String waitForSnapshot(TableName table, long minTime) {
    return await()
        .atMost(RestoreClient.TIMEOUT)
        .until(() -> findSnapshot(table, minTime), Optional::isPresent)
        .orElseThrow()
        .name();
  }

  private static Optional<StandbySnapshot> findSnapshot(TableName table, long minTime)
      throws IOException {
    return snapshots.listRecords(waitForTenant(table)).stream()
        .filter(snapshot -> snapshot.table().equals(table.getQualifierAsString()))
        .filter(snapshot -> snapshot.takenTime() >= minTime)
        .findAny();
  }

  private static TenantId waitForTenant(TableName table) {
    Catalog catalog = client.getContext().catalog();
    return await()
        .atMost(RestoreClient.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(() -> catalog.findTenant(table.getNamespaceAsString()), Optional::isPresent)
        .orElseThrow();
  }

  /** Returns the present time, once it is restorable and at the standby. */
  private static long waitForRestorableCut(TableName table) {
    long time = System.currentTimeMillis();
    var catalog = client.getContext().catalog().open(waitForTenant(table));
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            catalog::refresh,
            state ->
                Chains.findNewestWindow(state).filter(window -> window.to() >= time).isPresent()
                    && StandbyStatus.compute(state).syncPoint() >= time);
    return time;
  }
}
