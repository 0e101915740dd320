package dev.tallow.devcluster;

import dev.tallow.common.config.Units;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.devcluster.client.TallowCli.BackupStatus;
import dev.tallow.devcluster.client.TallowCli.TenantStatus;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.Workload;
import dev.tallow.workload.history.HistoryWorkload;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.hbase.client.Connection;

/** The steps of {@code tallow demo}. Each one fails unless the product did what the step says. */
final class Demo {
  static final Duration TARGET = Duration.ofSeconds(20);

  /** The data, the write rates and the link shrink together, so each step lasts as long. */
  private static final int LOAD_DIVISOR = ClusterSpec.isSmallHost() ? 8 : 1;

  private static final int TENANT_COUNT = ClusterSpec.isSmallHost() ? 4 : 24;
  private static final long WAL_BYTES_PER_SECOND = 1_250_000 / LOAD_DIVISOR;
  private static final long TABLE_BYTES = 120_000_000 / LOAD_DIVISOR;
  private static final int LINK_MBPS = 16 / LOAD_DIVISOR;
  private static final Duration OUTAGE = Duration.ofSeconds(30);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  /** The output of {@code tallow demo --json}. */
  record Summary(
      int tenantCount,
      long incrementalsDuringFull,
      double worstAgeDuringFullSeconds,
      double catchUpSeconds,
      long checkedRowCount) {}

  private interface Condition {
    boolean isMet(long worstAgeMillis) throws IOException, InterruptedException;
  }

  private final TemporaryCluster sites;
  private final DevCluster cluster;
  private final DemoDisplay display;
  private final TallowCli cli;
  private final TrafficPlan plan =
      TrafficPlan.of(TENANT_COUNT, Shape.MIX, WAL_BYTES_PER_SECOND, System.nanoTime());
  private final String largeTenant = plan.tenants().get(0);
  private String activity = "";

  Demo(TemporaryCluster sites, DemoDisplay display) {
    this.sites = sites;
    this.display = display;
    cluster = sites.getCluster();
    cli = new TallowCli(cluster.getConfigFile());
  }

  Summary runSteps() throws IOException, InterruptedException {
    display.printStep(
        "Create " + TENANT_COUNT + " tenants and write uneven traffic with the stock HBase client");
    Connection source = sites.getConnection(Site.SOURCE);
    try (TrafficWorkload traffic = new TrafficWorkload(source, plan);
        HistoryWorkload history = new HistoryWorkload(source, plan.seed(), 100 / LOAD_DIVISOR)) {
      history.addTable(largeTenant, "orders");
      traffic.preload(largeTenant, TABLE_BYTES);
      display.printResult(
          largeTenant
              + " has "
              + Units.formatSize(TABLE_BYTES)
              + "; all tenants write "
              + Units.formatSize(WAL_BYTES_PER_SECOND)
              + "/s");
      traffic.start();
      history.start();
      cli.waitUntilCurrent(plan.tenants(), System.currentTimeMillis(), STEP_TIMEOUT);
      display.printResult(
          "every tenant has a first backup and a standby copy, with no command given");

      display.printStep(
          "Throttle the link to " + LINK_MBPS + " Mbps and send a full backup of " + largeTenant);
      cluster.setLinkMbps(LINK_MBPS);
      String fullId = cli.startResendingFull(largeTenant).id();
      long worstAge = displayUntil("the full to end", age -> !pollFull(fullId).isRunning());
      BackupStatus full = cli.getBackup(fullId);
      List<BackupStatus> overlapping = listBackupsDuring(largeTenant, full);
      int otherCount = listBackupsDuring(plan.tenants().get(TENANT_COUNT - 1), full).size();
      if (!full.isComplete() || overlapping.isEmpty() || otherCount == 0) {
        throw new IOException(
            "expected a complete full with incrementals during it, got "
                + full
                + " with "
                + overlapping.size()
                + " of its own tenant and "
                + otherCount
                + " of another");
      }
      display.printResult(
          "the full took %d s; meanwhile %s completed %d incrementals and the smallest tenant %d"
              .formatted(
                  (full.completed() - full.started()) / 1000,
                  largeTenant,
                  overlapping.size(),
                  otherCount));
      display.printResult(
          "no tenant's recovery point was older than %.1f s".formatted(worstAge / 1e3));

      long outageTime = System.currentTimeMillis() + OUTAGE.toMillis() / 2;
      double catchUpSeconds = runOutage();

      display.printStep(
          "Restore "
              + largeTenant
              + " at the remote site and compare it with what the clients wrote");
      List<Workload> workloads = List.of(traffic, history);
      BackupStatus incremental = overlapping.get(overlapping.size() / 2);
      long rowCount =
          checkCopy(
              "an incremental taken during the full",
              workloads,
              cli.restoreBackup(largeTenant, incremental),
              Cut.at(incremental.cut()));
      rowCount +=
          checkCopy(
              "a time in the middle of the outage",
              workloads,
              cli.restoreTime(largeTenant, outageTime),
              Cut.at(outageTime));
      rowCount +=
          checkCopy(
              "the live standby",
              workloads,
              largeTenant,
              Cut.atLeast(listTenants().get(0).syncPoint()));
      return new Summary(
          TENANT_COUNT, overlapping.size(), worstAge / 1e3, catchUpSeconds, rowCount);
    }
  }

  /** Returns the seconds from the link's return until every tenant is in target. */
  private double runOutage() throws IOException, InterruptedException {
    display.printStep("Cut the link for " + OUTAGE.toSeconds() + " s; tenants keep writing");
    activity = "";
    cluster.setLinkUp(false);
    long healTime = System.currentTimeMillis() + OUTAGE.toMillis();
    displayUntil("the outage to end", age -> System.currentTimeMillis() >= healTime);
    display.printStep("Heal the link; small tenants catch up first");
    cluster.setLinkUp(true);
    long startTime = System.currentTimeMillis();
    displayUntil("every tenant to be in target", age -> age <= TARGET.toMillis());
    double seconds = (System.currentTimeMillis() - startTime) / 1e3;
    displayUntil("the backlog to drain", age -> System.currentTimeMillis() - age > startTime);
    display.printResult(
        "every tenant was back in its %d s target after %.0f s"
            .formatted(TARGET.toSeconds(), seconds));
    return seconds;
  }

  private BackupStatus pollFull(String id) throws IOException, InterruptedException {
    List<BackupStatus> backups = cli.listBackups(largeTenant);
    BackupStatus full =
        backups.stream().filter(backup -> backup.id().equals(id)).findFirst().orElseThrow();
    activity =
        "; full "
            + full.state()
            + ", "
            + backups.stream().filter(backup -> backup.isCompletedDuring(full)).count()
            + " incrementals since it began";
    return full;
  }

  private List<BackupStatus> listBackupsDuring(String tenant, BackupStatus full)
      throws IOException, InterruptedException {
    return cli.listBackups(tenant).stream()
        .filter(backup -> backup.isCompletedDuring(full))
        .toList();
  }

  /** Displays the status until {@code condition} is met, and returns the worst age seen. */
  private long displayUntil(String description, Condition condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + STEP_TIMEOUT.toNanos();
    long worstAge = 0;
    long previousBytes = cluster.getLinkStatus().bytesToRemote();
    for (long previousNanos = System.nanoTime(); previousNanos < deadline; ) {
      Thread.sleep(300);
      List<TenantStatus> tenants = listTenants();
      long age =
          System.currentTimeMillis()
              - tenants.stream().mapToLong(TenantStatus::restorableTo).min().orElseThrow();
      worstAge = Math.max(worstAge, age);
      boolean met = condition.isMet(age);
      ClusterStatus.LinkStatus link = cluster.getLinkStatus();
      long nanos = System.nanoTime();
      display.printStatus(
          tenants,
          (link.up()
                  ? "link %.1f Mbps"
                      .formatted(
                          (link.bytesToRemote() - previousBytes) * 8e3 / (nanos - previousNanos))
                  : "link down")
              + "; "
              + Units.formatSize(tenants.stream().mapToLong(TenantStatus::retainedBytes).sum())
              + " retained"
              + activity);
      if (met) {
        return worstAge;
      }
      previousBytes = link.bytesToRemote();
      previousNanos = nanos;
    }
    throw new IOException("timed out after " + STEP_TIMEOUT + " waiting for " + description);
  }

  private List<TenantStatus> listTenants() throws IOException, InterruptedException {
    return cli.getStatus().values().stream()
        .filter(tenant -> plan.tenants().contains(tenant.name()))
        .toList();
  }

  private long checkCopy(String description, List<Workload> workloads, String namespace, Cut cut)
      throws IOException {
    CheckResult result =
        Workload.checkAll(workloads, largeTenant, sites.getConnection(Site.REMOTE), namespace, cut);
    if (!result.isValid()) {
      throw new IOException(description + " differs from what was written: " + result);
    }
    display.printResult("%s: all %,d rows match".formatted(description, result.rowCount()));
    return result.rowCount();
  }
}
