package dev.tallow.bench.faults;

import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.Outcome;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.hadoop.hbase.client.Connection;

/**
 * The two faults that run alone: an outage that exceeds the cap, and Tallow down with a full spool.
 */
record OverloadPhases(Rig rig, EventAudit events, SplittableRandom random) {
  private static final String BURST_TENANT = "burst";
  private static final Duration BREACH_REPORT_TIMEOUT = Duration.ofMinutes(5);
  private static final List<FaultKind> REGION_FAULTS =
      List.of(
          FaultKind.WAL_ROLL,
          FaultKind.REGION_MOVE,
          FaultKind.FLUSH,
          FaultKind.REGION_SPLIT,
          FaultKind.MAJOR_COMPACTION,
          FaultKind.REGION_MOVE);
  private static final long WRITE_WINDOW_MILLIS = 5_000;

  /** The bursting tenant must get a breach and then an exact baseline; no other may lose log. */
  void runOutageOverCap(long capBytes, Duration recoveryTimeout)
      throws IOException, InterruptedException {
    Connection source = rig.source();
    List<String> tenants = List.of(BURST_TENANT);
    try (TrafficWorkload burst =
        new TrafficWorkload(
            source, new TrafficPlan(tenants, "data", List.of(Shape.BLOB), 1, random.nextLong()))) {
      rig.waitForRecovery(tenants, recoveryTimeout);
      CampaignLog.Fault fault = rig.log().addFault(FaultKind.OUTAGE_OVER_CAP, "", BURST_TENANT);
      rig.cluster().setLinkUp(false);
      for (int step = 0; step < 12; step++) {
        burst.preload(BURST_TENANT, capBytes / 10);
        Thread.sleep(1000);
      }
      new TimeLimit(rig.log(), BREACH_REPORT_TIMEOUT)
          .runWait("the wait for a cap_breach", this::waitForBreach);
      rig.cluster().setLinkUp(true);
      fault.markHealed();
      rig.waitForRecovery(tenants, recoveryTimeout);
      long time = Objects.requireNonNull(rig.cli().getStatus().get(BURST_TENANT)).restorableTo();
      for (String namespace : List.of(BURST_TENANT, rig.cli().restoreTime(BURST_TENANT, time))) {
        CheckResult result = burst.check(BURST_TENANT, rig.remote(), namespace, Cut.at(time));
        if (!result.isValid()) {
          rig.log().addFinding("wrong copy " + namespace + " after a cap breach: " + result);
        }
      }
    }
  }

  private void waitForBreach() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + BREACH_REPORT_TIMEOUT.toNanos();
    while (events
        .streamEvents(BURST_TENANT)
        .noneMatch(event -> event.type().equals("cap_breach"))) {
      if (System.nanoTime() > deadline) {
        rig.log().addFinding("no cap_breach was reported within " + BREACH_REPORT_TIMEOUT);
        return;
      }
      Thread.sleep(1000);
      events.collectEvents(rig.cli());
    }
  }

  /** Tenant writes must be acknowledged after every region change, and so must a new table's. */
  void runTallowDown() throws IOException, InterruptedException {
    List<Node> nodes = new ArrayList<>(rig.listNodes(Site.SOURCE, Role.AGENT));
    nodes.addAll(rig.listNodes(Site.REMOTE, Role.SERVER));
    CampaignLog.Fault fault = rig.log().addFault(FaultKind.TALLOW_DOWN, "", "");
    rig.processes()
        .runWhileKilled(
            nodes,
            () -> {
              rig.spool().setFull(true);
              try {
                rig.history().addTable(rig.tenants().get(0), "late");
                for (FaultKind kind : REGION_FAULTS) {
                  injectRegionFault(kind);
                  checkWritesProceed(kind);
                }
              } finally {
                rig.spool().clearQuota();
              }
            });
    fault.markHealed();
  }

  private void injectRegionFault(FaultKind kind) throws InterruptedException {
    try {
      rig.createRegionFaults(Site.SOURCE).injectFault(kind, random);
    } catch (IOException e) {
      rig.log().print(kind + " failed: " + e.getClass().getSimpleName());
    }
  }

  private void checkWritesProceed(FaultKind kind) throws InterruptedException {
    int requestCount = rig.history().countRequests(Outcome.ACKNOWLEDGED);
    long walBytes = rig.traffic().getWalBytes();
    Thread.sleep(WRITE_WINDOW_MILLIS);
    int acknowledgedCount = rig.history().countRequests(Outcome.ACKNOWLEDGED) - requestCount;
    rig.log().add("requests acknowledged with Tallow down", acknowledgedCount);
    if (acknowledgedCount == 0 || rig.traffic().getWalBytes() == walBytes) {
      rig.log()
          .addFinding(
              "with Tallow down, no write was acknowledged for "
                  + WRITE_WINDOW_MILLIS
                  + " ms after a "
                  + kind);
    }
  }
}
