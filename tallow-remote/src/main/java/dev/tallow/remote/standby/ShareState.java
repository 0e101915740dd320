package dev.tallow.remote.standby;

import dev.tallow.remote.catalog.StandbyState;
import org.jspecify.annotations.Nullable;

/**
 * How far a share has come. It is stored before the next slice begins.
 *
 * <pre>
 * (absent)          -> RUNNING  a server claims it
 * RUNNING           -> RUNNING  a slice ends, or begins a repair
 * RUNNING           -> DONE     the last slice ends
 * RUNNING           -> FAILED or IMAGE_UNAVAILABLE
 * RUNNING or FAILED -> RUNNING  a server claims it under a later epoch, which has fenced the earlier claim
 * </pre>
 *
 * @param nextRow for a load, the first row that is not loaded
 * @param attempt what earlier epochs may have done in the next slice
 */
record ShareState(
    Status status,
    long epoch,
    String server,
    int completedCount,
    byte[] nextRow,
    StandbyState.Tombstones tombstones,
    Attempt attempt,
    @Nullable String error) {
  /** The states of the table above. */
  enum Status {
    RUNNING,
    DONE,
    FAILED,
    IMAGE_UNAVAILABLE
  }

  static ShareState ofFirstClaim(
      long epoch, String server, JobPlan.Share share, StandbyState.Tombstones tombstones) {
    return new ShareState(
        Status.RUNNING,
        epoch,
        server,
        0,
        share.range().rows().start(),
        tombstones,
        Attempt.FIRST,
        null);
  }

  boolean isClaimable(long newEpoch) {
    return epoch < newEpoch && (status == Status.RUNNING || status == Status.FAILED);
  }

  ShareState withClaim(long newEpoch, String newServer) {
    return new ShareState(
        Status.RUNNING,
        newEpoch,
        newServer,
        completedCount,
        nextRow,
        tombstones,
        attempt == Attempt.FIRST ? Attempt.REPLAY : attempt,
        null);
  }

  ShareState withRepair() {
    return new ShareState(
        status,
        epoch,
        server,
        completedCount,
        nextRow,
        tombstones,
        Attempt.REPLAY_AFTER_REPAIR,
        error);
  }

  ShareState withCompletedSlice(
      Status newStatus, byte[] newNextRow, StandbyState.Tombstones newTombstones) {
    return new ShareState(
        newStatus,
        epoch,
        server,
        completedCount + 1,
        newNextRow,
        newTombstones,
        Attempt.FIRST,
        null);
  }

  ShareState withFailure(Status newStatus, String message) {
    return new ShareState(
        newStatus, epoch, server, completedCount, nextRow, tombstones, attempt, message);
  }
}
