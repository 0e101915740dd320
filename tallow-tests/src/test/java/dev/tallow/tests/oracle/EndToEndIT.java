package dev.tallow.tests.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.devcluster.client.TallowCli.BackupStatus;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CommandResult;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Workload;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.history.MutationKind;
import dev.tallow.workload.history.Outcome;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The main job, through {@code bin/tallow} and stock clients only. One history is recorded while a
 * full overlaps incrementals, region changes and crashes (F1); the tests check it in order.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EndToEndIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final String LARGE_TENANT = "large";
  private static final String SMALL_TENANT = "small";
  private static final String LATE_TENANT = "late";
  private static final List<String> TENANTS = List.of(LARGE_TENANT, SMALL_TENANT, LATE_TENANT);

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(3)
              .withAgents(2)
              .withServers(2)
              // On two cores, concurrent restores can starve the RegionServer for over 8 s.
              .withSiteProperty(Site.REMOTE, "zookeeper.session.timeout", "90000")
              .withSetting("policy.incremental-interval", "40s"));

  private static final List<Long> EVENT_TIMES = new ArrayList<>();
  private static TallowCli cli;
  private static HistoryWorkload history;
  private static TrafficWorkload traffic;
  private static BackupStatus full;
  private static long endTime;

  @BeforeAll
  static void runFullUnderFaults() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    cli = new TallowCli(cluster.getConfigFile());
    traffic =
        new TrafficWorkload(
            source,
            new TrafficPlan(
                List.of(LARGE_TENANT, SMALL_TENANT),
                "data",
                List.of(Shape.YCSB, Shape.JSON),
                30_000,
                1));
    history = new HistoryWorkload(source, 1, 200);
    TableName historyTable = history.addTable(LARGE_TENANT, "history");
    history.addTable(SMALL_TENANT, "history");
    traffic.start();
    history.start();
    traffic.preload(LARGE_TENANT, 60_000_000);
    cli.waitUntilCurrent(List.of(LARGE_TENANT, SMALL_TENANT), System.currentTimeMillis(), TIMEOUT);

    // At this rate the full needs more than five minutes, so it outlasts the faults.
    cluster.setLinkMbps(1);
    String fullId = cli.startResendingFull(LARGE_TENANT).id();
    try (Admin admin = source.getAdmin()) {
      moveRegions(admin, historyTable);
      cli.runIncremental(LARGE_TENANT);
      for (TableName table : List.of(historyTable, TableName.valueOf(LARGE_TENANT, "data"))) {
        splitAndMergeRegions(admin, table);
      }
      history.addTable(LATE_TENANT, "history");
      history.addTable(LARGE_TENANT, "late");
      ServerName host =
          source
              .getRegionLocator(historyTable)
              .getRegionLocation(HConstants.EMPTY_START_ROW, true)
              .getServerName();
      Node regionServer =
          cluster.getSpec().listNodes(Site.SOURCE, Role.REGIONSERVER).stream()
              .filter(node -> node.port() == host.getPort())
              .findFirst()
              .orElseThrow();
      for (String node : List.of(regionServer.getName(), "source-agent-1", "remote-server-1")) {
        EVENT_TIMES.add(System.currentTimeMillis());
        cluster.killNode(node);
      }
      cli.runIncremental(LARGE_TENANT);
      cluster.startNode("source-agent-1");
      cluster.startNode("remote-server-1");
      admin.flush(historyTable);
      admin.majorCompact(historyTable);
      moveRegions(admin, historyTable);
    }
    cli.runIncremental(LARGE_TENANT);
    cluster.setLinkMbps(400);
    full =
        await().atMost(TIMEOUT).until(() -> cli.getBackup(fullId), backup -> !backup.isRunning());
    cli.runIncremental(LARGE_TENANT);
    cli.waitUntilCurrent(TENANTS, System.currentTimeMillis(), TIMEOUT);
  }

  @AfterAll
  static void closeWorkloads() throws IOException {
    for (Workload workload : Stream.of(history, traffic).filter(Objects::nonNull).toList()) {
      workload.close();
    }
  }

  @Test
  @Order(1)
  void incrementalsCompleteWhileTheFullRuns() throws Exception {
    assertThat(full.isComplete()).as("%s is complete", full).isTrue();
    assertThat(cli.listBackups(LARGE_TENANT))
        .filteredOn(backup -> backup.isCompletedDuring(full))
        .hasSizeGreaterThanOrEqualTo(3);
    assertThat(MutationKind.values())
        .allMatch(kind -> history.countRequests(kind, Outcome.ACKNOWLEDGED) > 0);
  }

  @Test
  @Order(2)
  void standbyHoldsEveryWriteUpToItsSyncPoint() throws Exception {
    for (int round = 0; round < 3; round++) {
      Map<String, TallowCli.TenantStatus> status = cli.getStatus();
      for (String tenant : TENANTS) {
        checkCopy(tenant, tenant, Cut.atLeast(status.get(tenant).syncPoint()));
      }
    }
  }

  @Test
  @Order(3)
  void standbyEqualsTheSourceAfterWritesStop() throws Exception {
    stopWrites();
    for (String tenant : TENANTS) {
      assertThat(checkCopy(tenant, tenant, Cut.at(endTime)).rowCount()).isPositive();
    }
  }

  @Test
  @Order(4)
  void everyCompleteBackupRestoresExactly() throws Exception {
    stopWrites();
    List<Callable<CheckResult>> restores = new ArrayList<>();
    for (String tenant : TENANTS) {
      List<BackupStatus> backups =
          cli.listBackups(tenant).stream().filter(BackupStatus::isComplete).toList();
      assertThat(backups).as("complete backups of %s", tenant).isNotEmpty();
      backups.forEach(
          backup ->
              restores.add(
                  () ->
                      checkCopy(tenant, cli.restoreBackup(tenant, backup), Cut.at(backup.cut()))));
    }
    runConcurrently(restores);
  }

  @Test
  @Order(5)
  void arbitraryTimesRestoreExactly() throws Exception {
    stopWrites();
    List<Long> times = new ArrayList<>(EVENT_TIMES.subList(0, EVENT_TIMES.size() - 2));
    new Random().longs(3, full.started(), endTime).forEach(times::add);
    runConcurrently(
        times.stream()
            .<Callable<CheckResult>>map(time -> () -> checkTime(LARGE_TENANT, time))
            .toList());
  }

  @Test
  @Order(6)
  void snapshotRestoreCausesAReportedRebaseline() throws Exception {
    String tenant = "rewound";
    Connection source = FIXTURE.getConnection(Site.SOURCE);
    try (HistoryWorkload kept = new HistoryWorkload(source, 2, 500, EnumSet.of(MutationKind.PUT));
        Admin admin = source.getAdmin()) {
      TableName table = kept.addTable(tenant, "history");
      kept.start();
      await().atMost(TIMEOUT).until(() -> kept.countRequests(Outcome.ACKNOWLEDGED) > 100);
      kept.stop();
      admin.snapshot("kept", table);
      try (Table client = source.getTable(table)) {
        byte[] bytes = Bytes.toBytes("a");
        client.put(new Put(Bytes.toBytes("discarded")).addColumn(bytes, bytes, bytes));
      }
      cli.waitUntilCurrent(List.of(tenant), System.currentTimeMillis(), TIMEOUT);
      admin.disableTable(table);
      admin.restoreSnapshot("kept");
      admin.enableTable(table);
      long restoredTime = System.currentTimeMillis();
      cli.waitUntilCurrent(List.of(tenant), restoredTime, TIMEOUT);

      long time = cli.getStatus().get(tenant).restorableTo();
      Connection remote = FIXTURE.getConnection(Site.REMOTE);
      kept.check(tenant, remote, cli.restoreTime(tenant, time), Cut.at(time)).requireValid();
      kept.check(tenant, remote, tenant, Cut.at(time)).requireValid();
      assertThat(cli.runJson("events", "--tenant", tenant).findValuesAsText("type"))
          .anyMatch(type -> type.contains("baseline"));
    }
  }

  @Test
  @Order(7)
  void restoresWithTheSourceSiteStopped() throws Exception {
    stopWrites();
    for (Node node : FIXTURE.getCluster().getSpec().listNodes()) {
      if (node.site() == Site.SOURCE) {
        FIXTURE.getCluster().killNode(node.getName());
      }
    }
    for (String tenant : TENANTS) {
      assertThat(checkTime(tenant, cli.getStatus().get(tenant).restorableTo()).rowCount())
          .isPositive();
    }
  }

  @Test
  @Order(8)
  void corruptObjectsAreNeverRestored() throws Exception {
    assertThat(corruptLargeObjects()).isPositive();
    CommandResult restore =
        FIXTURE.runCommand("restore", LARGE_TENANT, "--latest", "--to-namespace", "refused");
    assertThat(restore.exitCode()).as("%s", restore).isEqualTo(1);
    assertThat(restore.stderr()).containsPattern("(?i)corrupt|checksum|damage");
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      assertThat(admin.listTableNames())
          .noneMatch(name -> name.getNamespaceAsString().equals("refused"));
    }
  }

  private static void stopWrites() throws Exception {
    if (endTime == 0) {
      history.stop();
      traffic.stop();
      endTime = System.currentTimeMillis() + 1;
      cli.waitUntilCurrent(TENANTS, endTime, TIMEOUT);
    }
  }

  private static void moveRegions(Admin admin, TableName table) throws IOException {
    for (RegionInfo region : admin.getRegions(table)) {
      admin.move(region.getEncodedNameAsBytes());
    }
    EVENT_TIMES.add(System.currentTimeMillis());
  }

  /**
   * HBase refuses both while a snapshot is being taken, and a merge until references are compacted.
   */
  private static void splitAndMergeRegions(Admin admin, TableName table) throws IOException {
    int regionCount = admin.getRegions(table).size();
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              if (admin.getRegions(table).size() == regionCount) {
                admin
                    .splitRegionAsync(
                        listRegions(admin, table).get(0).getRegionName(), Bytes.toBytes("1"))
                    .get();
              }
              return admin.getRegions(table).size() > regionCount;
            });
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptions()
        .until(
            () -> {
              List<RegionInfo> regions = listRegions(admin, table);
              if (regions.size() > regionCount) {
                admin.majorCompact(table);
                // A reopened region has archived its compacted files, references included.
                admin.move(regions.get(1).getEncodedNameAsBytes());
                admin
                    .mergeRegionsAsync(
                        new byte[][] {
                          regions.get(1).getRegionName(), regions.get(2).getRegionName()
                        },
                        false)
                    .get();
              }
              return admin.getRegions(table).size() == regionCount;
            });
    EVENT_TIMES.add(System.currentTimeMillis());
  }

  private static List<RegionInfo> listRegions(Admin admin, TableName table) throws IOException {
    return admin.getRegions(table).stream().sorted().toList();
  }

  /** Flips one bit in every object of the repository that is large enough to hold table data. */
  private static int corruptLargeObjects() throws IOException {
    Path repository = new Path(FIXTURE.getCluster().getRepositoryUri());
    FileSystem fileSystem =
        repository.getFileSystem(FIXTURE.getCluster().loadConfiguration(Site.REMOTE));
    int corruptedCount = 0;
    for (RemoteIterator<LocatedFileStatus> files = fileSystem.listFiles(repository, true);
        files.hasNext(); ) {
      LocatedFileStatus file = files.next();
      if (file.getLen() > 200_000) {
        byte[] content;
        try (FSDataInputStream input = fileSystem.open(file.getPath())) {
          content = input.readAllBytes();
        }
        content[content.length / 2] ^= 1;
        try (FSDataOutputStream output = fileSystem.create(file.getPath())) {
          output.write(content);
        }
        corruptedCount++;
      }
    }
    return corruptedCount;
  }

  private static CheckResult checkTime(String tenant, long time) throws Exception {
    return checkCopy(tenant, cli.restoreTime(tenant, time), Cut.at(time));
  }

  private static CheckResult checkCopy(String tenant, String namespace, Cut cut)
      throws IOException {
    List<Workload> workloads =
        tenant.equals(LATE_TENANT) ? List.of(history) : List.of(history, traffic);
    return Workload.checkAll(workloads, tenant, FIXTURE.getConnection(Site.REMOTE), namespace, cut)
        .requireValid();
  }

  private static void runConcurrently(List<Callable<CheckResult>> checks) throws Exception {
    ExecutorService executor = Executors.newFixedThreadPool(4);
    try {
      for (Future<CheckResult> result : executor.invokeAll(checks)) {
        result.get();
      }
    } finally {
      executor.shutdownNow();
    }
  }
}
