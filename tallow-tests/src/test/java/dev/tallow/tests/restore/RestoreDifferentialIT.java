package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Sets;
import dev.tallow.core.catalog.Backup;
import dev.tallow.core.catalog.Catalog;
import dev.tallow.core.catalog.Chains;
import dev.tallow.core.catalog.TenantCatalog;
import dev.tallow.core.config.Settings;
import dev.tallow.core.config.SiteSettings;
import dev.tallow.core.standby.StandbyStatus;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.storage.config.SettingsFile;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.util.Bytes;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** H6: after a random history, restores and the standby show what scans of the source showed. */
class RestoreDifferentialIT {
  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withSetting("log.seal-interval", "1s")
              .withSetting("capture.interval", "500ms")
              .withSetting("full.snapshot-pause", "1s"));

  private static final String TENANT = "history";
  private static final TableName TABLE = TableName.valueOf(TENANT, "t");
  private static final long SEED = Long.getLong("history.seed", 1);

  private final SoftAssertions softly = new SoftAssertions();
  private final List<Cut> cuts = new ArrayList<>();
  private RandomHistory history;
  private RestoreClient client;
  private TenantCatalog catalog;

  private record Cut(String name, long time, Set<String> cells) {}

  @Test
  void restoresAndStandbyEqualTheSourceAtEachCut() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    Settings settings = new SettingsFile(cluster.getConfigFile(), Map.of()).get();
    history = new RandomHistory(source, TABLE, SEED);
    try (Admin admin = source.getAdmin();
        RestoreClient restoreClient = new RestoreClient(cluster);
        HBaseSite sourceSite = HBaseSite.load(settings, SiteSettings.SOURCE_HBASE_CONFIG)) {
      client = restoreClient;
      admin.createNamespace(NamespaceDescriptor.create(TENANT).build());
      admin.createTable(
          history.createDescriptor(), new byte[][] {Bytes.toBytes(RandomHistory.formatRow(60))});
      history.mutate(4);
      Catalog repository = client.getContext().catalog();
      catalog =
          repository.open(
              await()
                  .atMost(RestoreClient.TIMEOUT)
                  .until(() -> repository.findTenant(TENANT), Optional::isPresent)
                  .orElseThrow());
      waitUntilRestorable(System.currentTimeMillis());
      runHistory(admin, sourceSite);
      compareRestores();
    }
    softly.assertAll();
  }

  private void runHistory(Admin admin, HBaseSite sourceSite) throws Exception {
    history.mutate(4);
    history.flush(admin);
    history.mutate(4);
    recordCut("flushed");

    history.flush(admin);
    history.compact(admin);
    history.mutate(4);
    recordCut("compacted");

    history.bulkLoad(sourceSite, "two");
    history.mutate(2);
    recordCut("loaded");

    String full = catalog.startFull(Backup.Reason.OPERATOR, false).id();
    history.mutate(2);
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            () ->
                catalog.refresh().findBackup(full).orElseThrow().state() == Backup.State.COMPLETE);
    history.compact(admin);
    history.mutate(4);
    recordCut("second_full");

    admin.deleteColumnFamily(TABLE, Bytes.toBytes("one"));
    admin.addColumnFamily(TABLE, RandomHistory.createFamily("one", 1).build());
    admin.modifyColumnFamily(TABLE, RandomHistory.createFamily("two", 1).build());
    history.recordStep("ALTER");
    history.mutate(2);
    recordCut("altered");

    history.truncate(admin);
    history.mutate(3);
    recordCut("truncated");
  }

  /** Scans the quiescent source, and compares the standby once it has reached that time. */
  private void recordCut(String name) throws IOException {
    Set<String> cells = scanTable(Site.SOURCE, TABLE);
    Cut cut = new Cut(name, System.currentTimeMillis(), cells);
    assertThat(cells).hasSizeGreaterThan(500);
    cuts.add(cut);
    waitUntilRestorable(cut.time());
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            () -> StandbyStatus.compute(catalog.refresh()).syncPoint(),
            syncPoint -> syncPoint >= cut.time());
    compare("standby", cut, scanTable(Site.REMOTE, TABLE));
  }

  private void compareRestores() throws IOException {
    List<String> ids = new ArrayList<>();
    for (Cut cut : cuts) {
      ids.add(client.submit(RestoreClient.createRequest(TENANT, cut.time(), cut.name())).id());
    }
    ids.forEach(client::waitUntilComplete);
    for (Cut cut : cuts) {
      compare("restore", cut, scanTable(Site.REMOTE, TableName.valueOf(cut.name(), "t")));
    }
  }

  private void waitUntilRestorable(long time) {
    await()
        .atMost(RestoreClient.TIMEOUT)
        .until(
            () ->
                Chains.findNewestWindow(catalog.refresh())
                    .filter(window -> window.to() >= time)
                    .isPresent());
  }

  /** Returns every visible version, and what a time-range scan sees behind later tombstones. */
  private Set<String> scanTable(Site site, TableName table) throws IOException {
    Connection connection = FIXTURE.getConnection(site);
    Set<String> cells = new TreeSet<>(RestoreClient.scanCells(connection, table, new Scan()));
    Scan past =
        new Scan().addFamily(Bytes.toBytes("keep")).setTimeRange(0, history.getMiddleTimestamp());
    RestoreClient.scanCells(connection, table, past).forEach(cell -> cells.add(cell + " (past)"));
    return cells;
  }

  /** Reports the number of differences in each family, and the history of the first. */
  private void compare(String copy, Cut cut, Set<String> actual) {
    List<String> reports = new ArrayList<>();
    Sets.symmetricDifference(cut.cells(), actual).stream()
        .collect(
            Collectors.groupingBy(cell -> cell.substring(cell.indexOf('/') + 1, cell.indexOf(':'))))
        .forEach(
            (family, cells) -> {
              String first = cells.get(0);
              reports.add(
                  "%n%s: %d cells differ; %s %s after %s"
                      .formatted(
                          family,
                          cells.size(),
                          actual.contains(first) ? "extra" : "missing",
                          first,
                          history.getTrace(first.substring(0, first.indexOf(':')))));
            });
    softly.assertThat(reports).as("%s at cut %s, seed %d", copy, cut.name(), SEED).isEmpty();
  }
}
