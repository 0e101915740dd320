package dev.tallow.operations.status;

import dev.tallow.common.config.Units;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Stall;
import dev.tallow.operations.status.Status.State;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.PendingBackfill;
import dev.tallow.remote.catalog.Window;
import dev.tallow.source.spool.SpoolState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Derives one tenant's status from the reports of the two sites. A tenant is healthy only on
 * evidence: a live chain whose end is recent.
 *
 * @param source null if the source is unreachable or does not know the tenant; likewise {@code
 *     remote}
 * @param unknownAtSource whether the source answered, and has no queue of this name
 * @param remoteReceiving whether any tenant's log has advanced within {@code maxLagMillis}
 * @param maxLagMillis the greatest lag of a working pipeline, and the time without progress after
 *     which a consumer is stalled
 * @param baselineSeconds until its running baseline ends; null if unknown
 * @param unfencedSite a deposed primary that may accept writes too
 */
record TenantView(
    String name,
    @Nullable SourceTenant source,
    @Nullable RemoteTenant remote,
    boolean unknownAtSource,
    boolean remoteReachable,
    boolean remoteReceiving,
    LinkStatus link,
    Coverage coverage,
    @Nullable Stall stall,
    long now,
    long maxLagMillis,
    Duration target,
    @Nullable Long baselineSeconds,
    @Nullable Site unfencedSite) {

  boolean isDropped() {
    if (getControls().isCapturedAtRemote()) {
      return false;
    }
    return source != null
        ? source.id() == null && source.capturedTo() > 0 && remoteIsAbsentOrDropped()
        : remote != null && remote.dropped();
  }

  private boolean remoteIsAbsentOrDropped() {
    return remote == null || remote.dropped();
  }

  boolean isRemoved() {
    if (getControls().isCapturedAtRemote()) {
      return false;
    }
    return source != null ? !source.mode().isProtected() : remote != null && remote.removed();
  }

  Status.Tenant buildStatus() {
    Diagnosis backup = diagnoseBackup();
    Window window = remote == null ? null : remote.withoutDivergedCuts().window();
    Long retainedBytes = source == null ? null : source.retainedBytes();
    long watermark =
        remote != null ? remote.logEnd().time() : source != null ? source.releasedTo() : 0;
    List<Status.Consumer> consumers = new ArrayList<>();
    consumers.add(
        new Status.Consumer("backup", backup.state(), Times.toInstant(watermark), retainedBytes));
    Diagnosis overall = backup;
    Instant syncPoint = null;
    if (remote != null && remote.standby() != null) {
      Diagnosis standby =
          new StandbyView(remote, remote.standby(), now, maxLagMillis, target)
              .diagnoseStandby(backup);
      syncPoint = Times.toInstant(remote.standby().watermark().time());
      consumers.add(
          new Status.Consumer(
              "standby", standby.state(), syncPoint, remote.standby().retainedBytes()));
      if (backup.state() == State.HEALTHY
          ? standby.state() != State.PAUSED
          : backup.state() == State.CATCHING_UP && standby.state() == State.STALLED) {
        overall = standby;
      }
    }
    PendingBackfill backfill = remote == null ? null : remote.backfill();
    if (backfill != null
        && backup.state() == State.HEALTHY
        && (overall.state() == State.HEALTHY || overall.state() == State.CATCHING_UP)) {
      overall =
          new Diagnosis(
              State.CATCHING_UP,
              "the recovery point is current; earlier times and the standby await "
                  + Units.formatSize(backfill.storedBytes())
                  + " of backfill",
              null);
    }
    if (stall != null && (link.up() || getControls().isCapturedAtRemote())) {
      State state = overall.state() == State.NEEDS_REBASELINE ? overall.state() : State.STALLED;
      overall = new Diagnosis(state, stall.describeCause(), stall.nextStep());
    }
    Controls.Hold hold = getControls().hold();
    if (hold != null && overall.state() == State.HEALTHY) {
      overall = diagnoseHold(hold, syncPoint);
    }
    TenantId id = getId();
    Optional<LinkStatus.Backlog> forecast =
        Optional.ofNullable(link.backlogs().get(name))
            .filter(queued -> backup.state() != State.STALLED && stall == null);
    return new Status.Tenant(
        name,
        overall.state(),
        window == null ? null : Instant.ofEpochMilli(window.from()),
        window == null ? null : Instant.ofEpochMilli(window.to()),
        window == null ? null : Math.max(0, now - window.to()) / 1000.0,
        target.toSeconds(),
        syncPoint,
        retainedBytes,
        remote == null ? null : remote.usage().findStoredBytes(),
        consumers,
        id == null ? null : id.toString(),
        addFenceWarning(overall.cause()),
        overall.nextStep(),
        forecast.map(LinkStatus.Backlog::etaSeconds).orElse(null),
        estimateInTargetSeconds(backup.state(), forecast.orElse(null)),
        isDropped() || isRemoved(),
        getControls().hold() != null,
        getControls().isActiveBranch(),
        remote == null ? null : remote.controls().getWritableSite(),
        backfill == null ? null : Status.Backfill.of(backfill));
  }

  /** A lost site is never fenced, so this changes no state. */
  private @Nullable String addFenceWarning(@Nullable String cause) {
    return unfencedSite == null
        ? cause
        : (cause == null ? "" : cause + "; ")
            + "the %s site is not known to be fenced, and may accept writes too"
                .formatted(unfencedSite);
  }

  private @Nullable Long estimateInTargetSeconds(
      State state, LinkStatus.@Nullable Backlog backlog) {
    if (state == State.NEEDS_REBASELINE
        || stall != null
        || remote == null
        || remote.awaitsProof()) {
      return null;
    }
    if (remote.live()) {
      return backlog == null ? null : backlog.inTargetSeconds();
    }
    return state == State.BASELINING || state == State.CATCHING_UP ? baselineSeconds : null;
  }

  private Diagnosis diagnoseHold(Controls.Hold hold, @Nullable Instant syncPoint) {
    boolean standbyIsOutdated =
        remote != null
            && remote.findStandbyLag() != null
            && (syncPoint == null || now - syncPoint.toEpochMilli() > target.toMillis());
    return new Diagnosis(
        standbyIsOutdated ? State.PAUSED : State.HEALTHY,
        "on hold since " + Instant.ofEpochMilli(hold.time()) + ": " + hold.reason(),
        "tallow release " + name);
  }

  private Controls getControls() {
    return remote == null ? Controls.NONE : remote.controls();
  }

  private Diagnosis diagnoseBranch(Failover failover, RemoteTenant branch) {
    String failback = "tallow standby failback " + name;
    if (failover.phase() != Failover.Phase.PROMOTED) {
      return new Diagnosis(
          State.PAUSED,
          "the failback is in phase "
              + failover.phase()
              + (failover.error() == null ? "" : ": " + failover.error()),
          failback);
    }
    if (failover.getCopy().missing()) {
      return new Diagnosis(
          State.STALLED,
          "the promoted copy is missing at the remote site",
          "run 'tallow restore %1$s --latest --to-namespace %1$s --keep-ttl', or '%2$s'"
              .formatted(name, failback));
    }
    if (failover.error() != null) {
      return new Diagnosis(State.STALLED, failover.error(), "tallow standby promote " + name);
    }
    return diagnoseRemoteCapture(
        branch,
        "the promoted copy",
        new Diagnosis(State.HEALTHY, "the tenant runs on its promoted copy", failback));
  }

  /** {@code subject} names the tenant's namespace at the remote site. */
  private Diagnosis diagnoseRemoteCapture(RemoteTenant branch, String subject, Diagnosis healthy) {
    long lagMillis = now - Math.max(branch.logEnd().time(), branch.getId().incarnation());
    if (lagMillis > maxLagMillis && now - branch.logEnd().advancedAt() > maxLagMillis) {
      return new Diagnosis(
          State.STALLED,
          "no new log of " + subject + " has been captured",
          "run 'tallow check --site remote'");
    }
    if (!branch.live()) {
      return new Diagnosis(
          State.BASELINING, subject + " awaits a baseline", "tallow backup list " + name);
    }
    return lagMillis > Math.min(maxLagMillis, target.toMillis()) ? describeLag(lagMillis) : healthy;
  }

  private Diagnosis describeLag(long lagMillis) {
    return new Diagnosis(
        State.CATCHING_UP,
        "the received log is " + Times.formatDuration(lagMillis / 1000.0) + " old and advancing",
        "tallow wait " + name + " --time now");
  }

  private @Nullable TenantId getId() {
    return remote != null ? remote.getId() : source != null ? source.id() : null;
  }

  private Diagnosis diagnoseBackup() {
    Failover failover = getControls().failover();
    if (remote != null && failover != null) {
      return diagnoseBranch(failover, remote);
    }
    Controls.Divergence divergence = getControls().findOpenDivergence().orElse(null);
    if (divergence != null && !getControls().isCapturedAtRemote()) {
      return new Diagnosis(
          State.PAUSED,
          "this id has the deposed source's history, and lacks the tenant's writes after the promotion at "
              + Instant.ofEpochMilli(divergence.from()),
          "tallow status " + divergence.branch());
    }
    if (remote != null && getControls().isCapturedAtRemote()) {
      return diagnoseRemoteCapture(
          remote, "the remote site", new Diagnosis(State.HEALTHY, null, null));
    }
    String resume = "tallow tenant resume " + name;
    if (isDropped()) {
      return new Diagnosis(
          State.PAUSED,
          "the namespace was dropped; its newest chain stays until the tenant is erased",
          "tallow backup list " + name);
    }
    if (isRemoved()) {
      return new Diagnosis(
          State.PAUSED,
          "an operator removed the tenant; its log is not kept",
          unknownAtSource ? "tallow backup list " + name : resume);
    }
    if (source != null && source.loss() != null) {
      boolean isPaused = source.mode() == SpoolState.Mode.PAUSED;
      return new Diagnosis(
          State.NEEDS_REBASELINE,
          source.loss().message(),
          isPaused ? resume : "tallow events --tenant " + name);
    }
    if (source != null && source.mode() == SpoolState.Mode.PAUSED) {
      return new Diagnosis(
          State.PAUSED, "an operator paused the tenant; its log is kept under the cap", resume);
    }
    RemoteTenant.Suspicion suspicion = remote == null ? null : remote.suspicion();
    if (suspicion != null && !suspicion.repaired()) {
      return new Diagnosis(
          State.NEEDS_REBASELINE,
          "the cuts after "
              + Instant.ofEpochMilli(suspicion.disproof().provenTo())
              + " are suspect: "
              + suspicion.disproof().cause(),
          "tallow backup list " + name);
    }
    if (remote != null && remote.needsRebaseline() && remote.runningFull() == null) {
      return new Diagnosis(
          State.NEEDS_REBASELINE,
          "no chain reaches the end of the log",
          "tallow events --tenant " + name);
    }
    Diagnosis progress = applyCoverageFaults(diagnoseProgress());
    if (remote != null
        && !remote.unreadableTables().isEmpty()
        && progress.state() != State.STALLED) {
      return new Diagnosis(
          State.STALLED,
          "the source cannot read some rows of the tables " + remote.unreadableTables(),
          "see 'tallow events --tenant %s', repair or delete those rows, and run 'tallow backup start %1$s --full'"
              .formatted(name));
    }
    return progress;
  }

  /**
   * Regions move, so a fault that a plugin reports endangers every tenant. A process that does not
   * answer already holds back the tenants that it hosts, so it explains only their stall.
   */
  private Diagnosis applyCoverageFaults(Diagnosis progress) {
    if (!link.up()) {
      return progress;
    }
    Optional<String> blockingServer =
        Optional.ofNullable(
            source == null || progress.state() != State.STALLED ? null : source.blockingServer());
    return coverage.faults().stream()
        .findFirst()
        .or(() -> blockingServer.flatMap(coverage::describeSilence))
        .map(
            fault ->
                new Diagnosis(
                    State.STALLED, "capture is not covered: " + fault, "see docs/plugin.md"))
        .orElse(progress);
  }

  private Diagnosis diagnoseProgress() {
    if (!link.up()) {
      return new Diagnosis(
          State.STALLED,
          "no log is crossing the link",
          "check the link, the agents and the servers");
    }
    if (!remoteReachable) {
      return new Diagnosis(
          State.STALLED,
          "the remote site's API is unreachable, so the recovery point is unknown",
          "check api.remote");
    }
    TenantId id = getId();
    long logEnd = remote == null ? 0 : remote.logEnd().time();
    long lagMillis = now - (logEnd > 0 ? logEnd : id != null ? id.incarnation() : now);
    if (lagMillis > maxLagMillis
        && (remote == null || now - remote.logEnd().advancedAt() > maxLagMillis)) {
      return diagnoseStall();
    }
    if (remote != null && remote.dropped()) {
      return new Diagnosis(
          State.CATCHING_UP,
          "the namespace was dropped, and the source's queue has not recorded that yet",
          "tallow events --tenant " + name);
    }
    if (remote != null && remote.awaitsProof()) {
      return new Diagnosis(
          State.CATCHING_UP,
          "the net changes have arrived; the recovery point awaits their proof or their backfill",
          "tallow wait " + name + " --time now");
    }
    if (remote == null || !remote.live()) {
      String full = remote == null ? null : remote.runningFull();
      return new Diagnosis(
          State.BASELINING,
          full == null
              ? "the first full has not started yet"
              : "the baseline " + full + " is running",
          "tallow backup list " + name);
    }
    return lagMillis > Math.min(maxLagMillis, target.toMillis())
        ? describeLag(lagMillis)
        : Diagnosis.HEALTHY;
  }

  /** A tenant is only queued while log arrives, and the link is full or has other backlogs. */
  private Diagnosis diagnoseStall() {
    if (unknownAtSource) {
      return new Diagnosis(
          State.STALLED,
          "no new log has arrived, and the source has no record of the tenant",
          "if the source has lost the namespace, run 'tallow restore %1$s --latest --site source --to-namespace %1$s --keep-ttl', 'tallow standby promote %1$s' or 'tallow tenant remove %1$s'; otherwise check the agents"
              .formatted(name));
    }
    LinkStatus.Backlog backlog = link.backlogs().get(name);
    long queuedBytes =
        backlog != null ? backlog.bytes() : source != null ? source.retainedBytes() : 0;
    boolean sharesLink = link.backlogs().size() > (backlog == null ? 0 : 1);
    boolean overloadsLink = backlog != null && backlog.etaSeconds() == null && link.isSaturated();
    if (queuedBytes > 0
        && (sharesLink
            ? remoteReceiving || link.isSaturated()
            : link.isSaturated() && !overloadsLink)) {
      return new Diagnosis(
          State.CATCHING_UP,
          Units.formatSize(queuedBytes) + " of log is queued for the link",
          "tallow wait " + name + " --time now");
    }
    if (overloadsLink) {
      return new Diagnosis(
          State.STALLED,
          "the tenant writes more than the link can carry; "
              + Units.formatSize(queuedBytes)
              + " of log is queued",
          "raise link.bandwidth, or lower the tenant's writes");
    }
    if (source != null && source.retainedBytes() > 0) {
      return new Diagnosis(
          State.STALLED,
          Units.formatSize(source.retainedBytes()) + " of log is not being shipped",
          "check the link, and the repository's storage");
    }
    if (source != null && source.isBlockedByMaster()) {
      return new Diagnosis(
          State.STALLED,
          "capture is waiting for the HBase master, or for a procedure on one of the tenant's tables",
          "check the master and its running procedures");
    }
    if (source != null && source.blockingServer() != null) {
      return new Diagnosis(
          State.STALLED,
          "capture is waiting for the WAL of " + source.blockingServer(),
          "check that RegionServer");
    }
    return new Diagnosis(
        State.STALLED, "no new log has arrived", "check the agents and the source cluster");
  }
}
