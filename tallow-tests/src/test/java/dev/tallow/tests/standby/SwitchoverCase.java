package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.LoggerFactory;

/** Moves a tenant between the sites, while its clients write to whichever site accepts them. */
final class SwitchoverCase {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String TENANT = "moving";
  private static final TableName TABLE = TableName.valueOf(TENANT, "rows");
  private static final TableName PURGED_TABLE = TableName.valueOf(TENANT, "purged");
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final int REGION_COUNT = Integer.getInteger("switchover.regions", 4);

  private final ClusterFixture fixture;
  private final AtomicInteger counter = new AtomicInteger();
  private final Set<Integer> acknowledgedRows = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastWriteNanos = new AtomicLong();
  private final AtomicLong maxStopNanos = new AtomicLong();
  private final Set<Site> writtenSites = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  SwitchoverCase(ClusterFixture fixture) {
    this.fixture = fixture;
  }

  void checkBothDirections() throws Exception {
    createTenant();
    assertThat(
            fixture
                .runJson("standby", "switchover", TENANT, "--to", "remote", "--dry-run")
                .get(0)
                .path("primary_site")
                .asText())
        .isEqualTo("source");
    for (Site target : List.of(Site.REMOTE, Site.SOURCE)) {
      byte[] purgedRow = Bytes.toBytes("purged" + counter.get());
      purgeTombstone(getOther(target), purgedRow, 100);
      switchUnderLoad(target, "standby", "switchover", TENANT, "--to", target.toString());
      try (Table table = fixture.getConnection(target).getTable(PURGED_TABLE)) {
        table.put(new Put(purgedRow).addColumn(FAMILY, FAMILY, 50, FAMILY));
      }
      fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
      for (Site site : Site.values()) {
        assertThat(readRows(site, TABLE)).as("rows at %s", site).containsAll(acknowledgedRows);
        try (Table table = fixture.getConnection(site).getTable(PURGED_TABLE)) {
          assertThat(table.exists(new Get(purgedRow))).as("backdated put at %s", site).isTrue();
        }
      }
      assertThatThrownBy(() -> putRow(getOther(target)))
          .hasStackTraceContaining("is read-only at this site");
      if (target == Site.REMOTE) {
        checkRemotePrimary();
      }
    }
    assertOneChain();
    assertRestoredRows("switched", Site.SOURCE);
  }

  /** Follows {@link #checkBothDirections}, which leaves the source primary. */
  void checkForcedPromotionAndFailback() throws Exception {
    byte[] purgedRow = Bytes.toBytes("future");
    purgeTombstone(Site.SOURCE, purgedRow, 1_000 * System.currentTimeMillis());
    fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
    fixture.getCluster().setLinkUp(false);
    int unsentRow = putRow(Site.SOURCE);
    acknowledgedRows.remove(unsentRow);
    long unsentTime = System.currentTimeMillis();
    JsonNode promotion = fixture.runJson("standby", "promote", TENANT, "--keep-copy").get(0);
    fixture.getCluster().setLinkUp(true);

    assertThat(promotion.path("promoted").asBoolean()).isTrue();
    putRow(Site.REMOTE);
    fixture.runJson("wait", TENANT, "--time", "now");
    assertRestoredRows("promoted", Site.REMOTE);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> putRow(Site.SOURCE))
                    .hasStackTraceContaining("is read-only at this site"));
    Set<Integer> fencedRows = readRows(Site.SOURCE, TABLE);

    assertThat(fencedRows).contains(unsentRow);
    checkUnsentLog(promotion, unsentTime, fencedRows);
    runUnderLoad(Site.REMOTE, "standby", "rejoin", TENANT);
    long fullCount = countFulls();
    interruptSourceQueue();
    switchUnderLoad(Site.SOURCE, "standby", "failback", TENANT);

    assertThat(readRows(Site.SOURCE, TABLE)).containsAll(acknowledgedRows);
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin()) {
      TableName saved = TableName.valueOf(TENANT, "saved");
      Pattern name = Pattern.compile("before_rejoin_.*_" + TENANT + "\\.rows");
      admin.cloneSnapshot(admin.listSnapshots(name).get(0).getName(), saved);
      assertThat(readRows(Site.SOURCE, saved)).isEqualTo(fencedRows);
    }
    fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
    assertThat(readRows(Site.REMOTE, TABLE)).containsAll(acknowledgedRows);
    assertThat(countFulls()).isEqualTo(fullCount);
    assertPutReachesStandby(purgedRow);
  }

  /** The remote site has had a stale tombstone of {@code row} since before it was primary. */
  private void assertPutReachesStandby(byte[] row) throws Exception {
    try (Table primary = fixture.getConnection(Site.SOURCE).getTable(PURGED_TABLE);
        Table standby = fixture.getConnection(Site.REMOTE).getTable(PURGED_TABLE)) {
      primary.put(new Put(row).addColumn(FAMILY, FAMILY, FAMILY));
      fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
      assertThat(standby.exists(new Get(row))).as("put below a stale tombstone").isTrue();
    }
  }

  /**
   * A repeated command has the same sync point, a final bound, and the restore of the lost rows.
   */
  private void checkUnsentLog(JsonNode first, long unsentTime, Set<Integer> fencedRows)
      throws Exception {
    JsonNode repeated =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> fixture.runJson("standby", "promote", TENANT).get(0),
                result ->
                    result.path("source_drained").asBoolean()
                        && !result.path("warnings").isEmpty());
    assertThat(repeated.get("sync_point")).isEqualTo(first.get("sync_point"));
    assertThat(
            TallowCli.parseTime(repeated, "sync_point")
                + 1000 * repeated.path("loss_seconds").asLong())
        .isGreaterThan(unsentTime);
    String backupId = repeated.at("/warnings/0").asText().replaceAll(".*--backup (\\S+).*", "$1");
    fixture.runJson("restore", TENANT, "--backup", backupId, "--to-namespace", "unsent");
    assertThat(readRows(Site.REMOTE, TableName.valueOf("unsent", TABLE.getQualifierAsString())))
        .isEqualTo(fencedRows);
  }

  private void checkRemotePrimary() throws Exception {
    assertThat(fixture.runJson("uninstall", "--dry-run").path("obstacle").asText())
        .contains("[" + TENANT + "] run at the remote site");
    assertThat(fixture.runCommand("uninstall").stderr()).contains("run at the remote site");
    for (String action : List.of("pause", "rebaseline", "remove")) {
      assertThat(fixture.runCommand("tenant", action, TENANT).stderr())
          .contains("runs at the remote site");
    }
    try (Admin admin = fixture.getConnection(Site.REMOTE).getAdmin()) {
      assertThat(admin.getDescriptor(TableName.valueOf(TENANT, "constant")).isReadOnly()).isTrue();
      assertThatThrownBy(() -> admin.deleteNamespace(TENANT)).hasMessageContaining("drop it there");
    }
  }

  /** The removal makes the queue of a standby discard, which must not prevent a switchover. */
  private void interruptSourceQueue() throws Exception {
    TenantSpool queue = fixture.openSpool().open(TENANT);
    queue.setMode(SpoolState.Mode.REMOVED);
    queue.setMode(SpoolState.Mode.ACTIVE);
    // This process sends no notification, so the agent sees the change only at its next poll.
    await().atMost(TIMEOUT).until(() -> !queue.refresh().isDiscarding());
  }

  private void createTenant() throws Exception {
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(TENANT).build());
      byte[][] splitKeys =
          IntStream.range(1, REGION_COUNT)
              .mapToObj(index -> new byte[] {(byte) (index * 256 / REGION_COUNT)})
              .toArray(byte[][]::new);
      admin.createTable(describeTable(TABLE), splitKeys);
      admin.createTable(describeTable(PURGED_TABLE));
      admin.createTable(
          TableDescriptorBuilder.newBuilder(describeTable(TableName.valueOf(TENANT, "constant")))
              .setReadOnly(true)
              .build());
    }
    putRow(Site.SOURCE);
    fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
  }

  private static TableDescriptor describeTable(TableName name) {
    return TableDescriptorBuilder.newBuilder(name)
        .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
        .build();
  }

  /** The standby keeps the tombstone, which would mask a later put with a lower timestamp. */
  private void purgeTombstone(Site site, byte[] row, long timestamp) throws Exception {
    try (Admin admin = fixture.getConnection(site).getAdmin();
        Table table = fixture.getConnection(site).getTable(PURGED_TABLE)) {
      table.delete(new Delete(row, timestamp));
      fixture.runJson("wait", TENANT, "--time", "now", "--consumer", "standby");
      admin.flush(PURGED_TABLE);
      admin.majorCompact(PURGED_TABLE);
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                try (ResultScanner scanner =
                    table.getScanner(
                        new Scan().setRaw(true).withStartRow(row).withStopRow(row, true))) {
                  return scanner.next() == null;
                }
              });
    }
  }

  private void switchUnderLoad(Site target, String... command) throws Exception {
    JsonNode result = runUnderLoad(target, command).get(0);
    assertThat(result.path("state").asText()).isEqualTo("complete");
    assertThat(result.path("primary_site").asText()).isEqualTo(target.toString());
  }

  /** Returns once {@code command} has ended, and {@code target} has taken a write. */
  private JsonNode runUnderLoad(Site target, String... command) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    isStopped = false;
    writtenSites.clear();
    lastWriteNanos.set(System.nanoTime());
    maxStopNanos.set(0);
    try {
      List<Future<Void>> clients =
          Stream.of(Site.SOURCE, Site.REMOTE, Site.SOURCE, Site.REMOTE)
              .map(site -> executor.submit(() -> writeUntilStopped(site)))
              .toList();

      JsonNode result = fixture.runJson(command);

      await().atMost(TIMEOUT).until(() -> writtenSites.contains(target));
      isStopped = true;
      for (Future<Void> client : clients) {
        client.get();
      }
      LoggerFactory.getLogger(SwitchoverCase.class)
          .warn("clients could not write for {} ms: {}", maxStopNanos.get() / 1_000_000, result);
      return result;
    } finally {
      executor.shutdownNow();
    }
  }

  private Void writeUntilStopped(Site site) throws InterruptedException {
    while (!isStopped) {
      try {
        putRow(site);
        Thread.sleep(5);
      } catch (IOException refusal) {
        Thread.sleep(50);
      }
    }
    return null;
  }

  /** The keys spread over all regions. */
  private int putRow(Site site) throws IOException {
    int row = Integer.reverse(counter.incrementAndGet());
    try (Table table = fixture.getConnection(site).getTable(TABLE)) {
      table.put(new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, FAMILY));
    }
    acknowledgedRows.add(row);
    writtenSites.add(site);
    long now = System.nanoTime();
    maxStopNanos.accumulateAndGet(now - lastWriteNanos.getAndSet(now), Math::max);
    return row;
  }

  /** The first baseline restores the writes of every term. */
  private void assertOneChain() throws Exception {
    JsonNode events = fixture.runJson("events", "--tenant", TENANT);
    assertThat(events.findValuesAsText("type")).as("%s", events).containsOnly("primary_changed");
    assertThat(countFulls()).isOne();
  }

  private long countFulls() throws Exception {
    return Collections.frequency(
        fixture.runJson("backup", "list", TENANT).findValuesAsText("type"), "full");
  }

  private void assertRestoredRows(String namespace, Site primary) throws Exception {
    fixture.runJson("restore", TENANT, "--latest", "--to-namespace", namespace);
    assertThat(readRows(Site.REMOTE, TableName.valueOf(namespace, TABLE.getQualifierAsString())))
        .isEqualTo(readRows(primary, TABLE));
  }

  private Set<Integer> readRows(Site site, TableName name) throws IOException {
    Set<Integer> rows = new HashSet<>();
    try (Table table = fixture.getConnection(site).getTable(name);
        ResultScanner scanner = table.getScanner(new Scan())) {
      scanner.forEach(row -> rows.add(Bytes.toInt(row.getRow())));
    }
    return rows;
  }

  private static Site getOther(Site site) {
    return site == Site.SOURCE ? Site.REMOTE : Site.SOURCE;
  }
}
