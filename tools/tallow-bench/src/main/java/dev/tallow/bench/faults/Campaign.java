package dev.tallow.bench.faults;

import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.history.SourceChange;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;

/** Alternates rounds of overlapping faults with recoveries, while the audits run throughout. */
final class Campaign {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final int RESTORE_THREAD_COUNT = 10;

  private final Rig rig;
  private final long capBytes;
  private final CampaignLog log;
  private final FaultsCommand options;
  private final SplittableRandom random;
  private final EventAudit events;
  private final CopyAudit copies;
  private final StatusAudit statuses;
  private final RoleFaults roles;

  Campaign(Rig rig, FaultsCommand options) {
    this.rig = rig;
    this.log = rig.log();
    this.options = options;
    capBytes = rig.cluster().getCapBytes();
    random = new SplittableRandom(options.seed);
    events = new EventAudit(log, rig.processes().getPipelines());
    statuses = new StatusAudit(rig.cli(), log, rig.clockUncertainty());
    copies = new CopyAudit(rig, events, random.split());
    roles = new RoleFaults(rig, options.getKinds());
  }

  /** Throws if the tenants do not recover; everything else that is wrong becomes a finding. */
  void run() throws IOException, InterruptedException {
    try (Loops supervisor = new Loops(log)) {
      if (options.ownsCluster()) {
        supervisor.start("supervisor", Duration.ofSeconds(1), rig.processes()::restartExitedNodes);
      }
      roles.startTenant(supervisor, new SplittableRandom(options.seed));
      waitForRecovery();
      runAuditedFaults();
      roles.checkFinalState();
      checkFinalState();
    }
    recordSourceChanges();
  }

  private void runAuditedFaults() throws IOException, InterruptedException {
    try (Loops audits = new Loops(log)) {
      startAudits(audits);
      try (Loops samplers = new Loops(log)) {
        startSamplers(samplers);
        long startNanos = System.nanoTime();
        for (int round = 1;
            !options.isDone(
                log.listFaults().size(), Duration.ofNanos(System.nanoTime() - startNanos));
            round++) {
          runRound(round);
        }
        runOverloadPhases();
      }
      copies.queueNewBackups();
      copies.waitUntilDrained(options.getDrainTimeout());
    } finally {
      log.add("restores not attempted in time", copies.getPendingCount());
      recordSourceChanges();
    }
  }

  private void recordSourceChanges() {
    for (SourceChange kind : SourceChange.values()) {
      log.recordMaximum(
          "source cells changed without a write, " + kind.name().toLowerCase(Locale.ROOT),
          rig.history().countSourceChanges(kind));
    }
  }

  private void startAudits(Loops loops) {
    Path archivedWals =
        new Path(
            rig.cluster().loadConfiguration(Site.SOURCE).get(HConstants.HBASE_DIR),
            HConstants.HREGION_OLDLOGDIR_NAME);
    loops.start(
        "cap",
        Duration.ofMillis(500),
        () -> {
          long retainedBytes = rig.spool().measureRetainedBytes(archivedWals);
          log.increment("cap samples");
          log.recordMaximum("peak retained bytes, cap " + capBytes, retainedBytes);
          if (retainedBytes > capBytes) {
            log.addFinding(
                "the source retains " + retainedBytes + " bytes; log.cap is " + capBytes);
          }
        });
    for (Site site : Site.values()) {
      loops.start(
          site + " WAL pipelines",
          Duration.ofSeconds(1),
          () -> rig.processes().getPipelines().samplePipelines(rig.cluster(), site));
    }
    for (int index = 0; index < RESTORE_THREAD_COUNT; index++) {
      loops.start("restores " + index, Duration.ofMillis(200), copies::runNextCheck);
    }
  }

  private void startSamplers(Loops loops) {
    SplittableRandom standbyRandom = random.split();
    SplittableRandom backupRandom = random.split();
    loops.start("events", Duration.ofSeconds(10), () -> events.pollEvents(rig.cli()));
    loops.start("status", Duration.ofSeconds(3), statuses::sampleStatus);
    loops.start("backups", Duration.ofSeconds(8), copies::queueNewBackups);
    loops.start("times", Duration.ofSeconds(15), copies::queueSampledTime);
    loops.start(
        "sync points",
        Duration.ofSeconds(2),
        () -> copies.checkSyncPoint(rig.drawTenant(standbyRandom)));
    loops.start(
        "fulls",
        Duration.ofSeconds(30),
        () -> rig.cli().startResendingFull(rig.drawTenant(backupRandom)));
  }

  /**
   * A full or unreachable spool justifies capture losses, so two rounds in three run without one.
   */
  private void runRound(int round) throws IOException, InterruptedException {
    log.print("round " + round);
    Set<FaultKind> kinds = EnumSet.copyOf(options.getKinds());
    if (round % 3 != 0) {
      kinds.removeAll(Set.of(FaultKind.SPOOL_FULL, FaultKind.NAMENODE_KILL));
    }
    StorageSwaps swaps = new StorageSwaps(rig);
    FaultKind swap = StorageSwaps.KINDS.get((round - 1 - round / 3) % StorageSwaps.KINDS.size());
    boolean hasSwap = round % 3 != 0 && kinds.contains(swap);
    long roundMillis = options.getRoundDuration().toMillis();
    try (Loops injectors = new Loops(log)) {
      new FaultInjector(rig, random.split(), kinds, injectors, copies).start();
      roles.startFaults(injectors, new SplittableRandom(options.seed + round));
      Thread.sleep(roundMillis * 3 / 4);
      if (hasSwap) {
        swaps.prepareSwap(swap);
      }
      Thread.sleep(roundMillis / 4);
    }
    waitForRecovery();
    if (hasSwap) {
      // The rollback takes away backups that are still to be checked.
      copies.waitUntilDrained(options.getRoundDuration().dividedBy(4));
      events.collectEvents(rig.cli());
      copies.runExclusively(() -> swaps.runSwap(swap));
      waitForRecovery();
      roles.recoverTenant();
    }
    log.increment("rounds");
    log.print(
        "round "
            + round
            + " ended; "
            + copies.getPendingCount()
            + " restores pending; "
            + log.getCounters());
  }

  private void runOverloadPhases() throws IOException, InterruptedException {
    OverloadPhases phases = new OverloadPhases(rig, events, random.split());
    if (options.getKinds().contains(FaultKind.OUTAGE_OVER_CAP)) {
      phases.runOutageOverCap(capBytes, RECOVERY_TIMEOUT);
      waitForRecovery();
    }
    if (options.getKinds().contains(FaultKind.TALLOW_DOWN)) {
      phases.runTallowDown();
      waitForRecovery();
    }
  }

  /** Waits, with no operator action, until every backup and standby has passed the present time. */
  private void waitForRecovery() throws IOException, InterruptedException {
    long seconds = rig.waitForRecovery(rig.tenants(), RECOVERY_TIMEOUT).toSeconds();
    log.recordMaximum("longest recovery in seconds", seconds);
    log.print("every tenant is current after " + seconds + " s");
  }

  /** With the writers stopped, the standby and a restore must both equal the source. */
  private void checkFinalState() throws IOException, InterruptedException {
    rig.history().stop();
    rig.traffic().stop();
    // Afterwards every write is required, although the cuts' bounds are widened.
    Thread.sleep(2 * rig.clockUncertainty().toMillis());
    for (String tenant : rig.tenants()) {
      verifyTenant(tenant);
    }
    waitForRecovery();
    new TimeLimit(log, RECOVERY_TIMEOUT)
        .runWait("the wait for status --check", () -> statuses.waitUntilHealthy(RECOVERY_TIMEOUT));
    for (TallowCli.TenantStatus status : rig.cli().getStatus().values()) {
      String tenant = status.name();
      if (rig.tenants().contains(tenant)) {
        for (String namespace :
            List.of(tenant, rig.cli().restoreTime(tenant, status.restorableTo()))) {
          CheckResult result = rig.checkCopy(tenant, namespace, Cut.at(status.restorableTo()));
          log.increment("final copies checked");
          if (!result.isValid()) {
            log.addFinding("wrong final copy " + namespace + ": " + result);
          }
        }
      }
    }
    events.collectEvents(rig.cli());
    if (options.ownsCluster()) {
      rig.processes().checkPluginAborts();
    }
  }

  private void verifyTenant(String tenant) throws InterruptedException {
    try {
      rig.cli().runJson("verify", tenant, "--deep");
    } catch (IOException e) {
      log.increment("tenants in which the final verify found damage");
      if (log.listFaults().stream().noneMatch(fault -> fault.target().equals(tenant))) {
        log.addFinding("no injected fault justifies: " + e.getMessage());
      }
    }
  }
}
