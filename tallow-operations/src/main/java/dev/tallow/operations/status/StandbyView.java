package dev.tallow.operations.status;

import dev.tallow.operations.status.Status.State;
import dev.tallow.remote.catalog.StandbyState;
import java.time.Duration;
import java.time.Instant;

/**
 * Derives the state of one tenant's standby consumer.
 *
 * @param maxLagMillis the greatest lag of a standby that is current
 */
record StandbyView(
    RemoteTenant tenant,
    RemoteTenant.Standby standby,
    long now,
    long maxLagMillis,
    Duration target) {
  /** Allows for the time that a tenant is queued behind the steps of others. */
  private static final Duration PROGRESS_DEADLINE = Duration.ofMinutes(2);

  private static final String CHECK_CLUSTER = "check the remote HBase cluster";

  /** A standby that has applied the received log is in the state of {@code backup}. */
  Diagnosis diagnoseStandby(Diagnosis backup) {
    Duration lag = tenant.findStandbyLag();
    if (lag == null || tenant.controls().hold() != null) {
      return new Diagnosis(State.PAUSED, null, null);
    }
    if (standby.error() != null) {
      return new Diagnosis(State.STALLED, "the standby fails: " + standby.error(), CHECK_CLUSTER);
    }
    boolean isCurrent =
        hasCopy()
            && lag.toMillis() <= maxLagMillis
            && (backup.state() != State.HEALTHY
                || now - standby.watermark().time() <= target.toMillis());
    boolean isFollowing = standby.phase() == StandbyState.Phase.FOLLOWING && !isLoadingTable();
    // A table that awaits its full holds the sync point too.
    if (isFollowing && (isCurrent || backup.state() == State.BASELINING)) {
      return backup;
    }
    if (now - standby.getProgressTime() > Math.max(maxLagMillis, PROGRESS_DEADLINE.toMillis())) {
      return new Diagnosis(
          State.STALLED,
          "the standby has made no progress since "
              + Instant.ofEpochMilli(standby.getProgressTime()),
          CHECK_CLUSTER);
    }
    if (isFollowing) {
      return describeWork(
          State.CATCHING_UP,
          "the standby is "
              + Times.formatDuration(lag.toMillis() / 1000.0)
              + " behind the backups");
    }
    return hasCopy()
        ? describeWork(
            State.NEEDS_REBASELINE, "the standby must be loaded again from the repository")
        : describeWork(
            State.BASELINING, "the standby has no copy until it is loaded from the repository");
  }

  private boolean isLoadingTable() {
    StandbyState.Progress progress = standby.progress();
    return progress != null
        && (progress.activity() == StandbyState.Activity.LOAD
            || progress.activity() == StandbyState.Activity.SWAP);
  }

  private boolean hasCopy() {
    return standby.watermark().time() > 0;
  }

  private Diagnosis describeWork(State state, String cause) {
    StandbyState.Progress progress = standby.progress();
    return new Diagnosis(
        state,
        progress == null
            ? cause
            : "%s; %d of %d parts are done"
                .formatted(cause, progress.completedCount(), progress.totalCount()),
        "tallow wait " + tenant.getId().name() + " --time now --consumer standby");
  }
}
