package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.RefusedException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The standby consumer of one tenant.
 *
 * @param epoch the fencing epoch; it only increases, and only its holder commits progress
 * @param watermark the standby has acknowledged every change up to this time, except those of stale
 *     tables; zero if it has no usable copy
 * @param target while it exceeds the watermark, the standby may hold any part of {@code (watermark,
 *     target]}. A short step records its target only at the standby.
 * @param promotionRequested whether the applier makes the copy writable once it has applied the log
 * @param skipsLoads whether the promotion takes the present copy, where a load would give a newer
 *     one
 * @param error why the last attempt failed, until one succeeds
 * @param progress set while a large step or a load is pending
 * @param drain set if the last request for a promotion has the source drained
 */
public record StandbyState(
    Phase phase,
    long epoch,
    long watermark,
    long target,
    Replica replica,
    boolean promotionRequested,
    boolean skipsLoads,
    @Nullable String error,
    @Nullable Progress progress,
    @Nullable Drain drain) {
  /** A step over more segments commits its target. Compaction leaves this many unmerged. */
  public static final int MAX_SHORT_STEP_SEGMENTS = 6;

  public static final StandbyState INITIAL =
      new StandbyState(Phase.NEEDS_BASELINE, 0, 0, 0, Replica.NONE, false, false, null, null, null);

  /** The life cycle. A failback replaces the whole state, and so begins a new one. */
  public enum Phase {
    /** There is no copy yet, or a gap, the cap, lost data or a disproved chain has stopped it. */
    NEEDS_BASELINE,
    BASELINING,
    FOLLOWING,
    /** {@code policy.standby} is false. An existing copy stays, read-only. */
    DISABLED,
    PROMOTED,
    DROPPED;

    /** The transition table. A promotion loads a disabled standby first. */
    Set<Phase> getSuccessors() {
      return switch (this) {
        case NEEDS_BASELINE -> Set.of(BASELINING, DISABLED, PROMOTED, DROPPED);
        case BASELINING -> Set.of(FOLLOWING, NEEDS_BASELINE, DISABLED, PROMOTED, DROPPED);
        case FOLLOWING -> Set.of(NEEDS_BASELINE, DISABLED, PROMOTED, DROPPED);
        case DISABLED -> Set.of(NEEDS_BASELINE, BASELINING, PROMOTED, DROPPED);
        case PROMOTED, DROPPED -> Set.of();
      };
    }
  }

  /** What a pending job does. */
  public enum Activity {
    /** Applies the log of {@code (watermark, target]}. */
    STEP,
    /** Loads the repository's image at the target. */
    LOAD,
    /** Replaces tables with those that were loaded beside them. */
    SWAP
  }

  /**
   * How far a job has come.
   *
   * @param jobId identifies the job's records at the standby
   * @param time when it last advanced, by a server's clock
   * @param completedCount the slices that are done, of {@code totalCount}
   * @param session null while no server may run shares, and in reports
   */
  public record Progress(
      Activity activity,
      String jobId,
      long time,
      long completedCount,
      long totalCount,
      @Nullable JobSession session) {
    public Progress withSession(@Nullable JobSession newSession) {
      return new Progress(activity, jobId, time, completedCount, totalCount, newSession);
    }

    public Progress withCompletedCount(long newCount, long newTime) {
      return new Progress(activity, jobId, newTime, newCount, totalCount, session);
    }

    /** Returns the secret with which servers write their shares in {@code epoch}. */
    public Optional<String> findSecret(long epoch) {
      return session != null && session.epoch() == epoch
          ? Optional.of(session.secret())
          : Optional.empty();
    }
  }

  /** The secret of an epoch's fence. The standby's clients can read its own records of a job. */
  public record JobSession(long epoch, String secret) {
    @Override
    public String toString() {
      return "the session of epoch " + epoch;
    }
  }

  /**
   * What the standby holds at the watermark.
   *
   * @param fencedEpoch the epoch that last wrote; a standby that reports a lower one has lost data
   * @param tables whether each table is enabled
   * @param repairing whether the pending step may have removed tombstones from the standby
   * @param mark the last time passed to the standby's {@code advanceMark}
   * @param staleTables the invalidated tables, which get no log until they are loaded again. Each
   *     has every write up to its time, which is zero once a load in place has begun.
   * @param indexedFrom the standby has indexed the masked puts that were committed after this time;
   *     zero if it has no index
   * @param conflict set while the copy may be the only one with some writes
   */
  public record Replica(
      long fencedEpoch,
      Map<String, Boolean> tables,
      Tombstones tombstones,
      boolean repairing,
      long mark,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> staleTables,
      long indexedFrom,
      @Nullable PartialTable partialTable,
      @Nullable CopyConflict conflict) {
    public static final Replica NONE =
        new Replica(0, Map.of(), Tombstones.NONE, false, 0, Map.of(), 0, null, null);

    /** A stored state may lack {@code staleTables}. */
    public Replica {
      staleTables = Objects.requireNonNullElse(staleTables, Map.of());
    }

    /** Returns the time up to which every table holds every write, given the applied log's end. */
    public long limitSyncPoint(long appliedTime) {
      return staleTables.values().stream().reduce(appliedTime, Math::min);
    }

    public Replica withStaleTables(Map<String, Long> times) {
      return new Replica(
          fencedEpoch,
          tables,
          tombstones,
          repairing,
          mark,
          times,
          indexedFrom,
          partialTable,
          conflict);
    }

    public Replica withFencedEpoch(long epoch) {
      return new Replica(
          epoch,
          tables,
          tombstones,
          repairing,
          mark,
          staleTables,
          indexedFrom,
          partialTable,
          conflict);
    }

    public Replica withPartialTable(@Nullable PartialTable table) {
      return new Replica(
          fencedEpoch,
          tables,
          tombstones,
          repairing,
          mark,
          staleTables,
          indexedFrom,
          table,
          conflict);
    }

    public Replica withTables(Map<String, Boolean> newTables) {
      return new Replica(
          fencedEpoch,
          newTables,
          tombstones,
          repairing,
          mark,
          staleTables,
          indexedFrom,
          partialTable,
          conflict);
    }

    /** Returns the content after a step or a load. */
    public Replica withCompletedWrites(
        Tombstones newTombstones, long newMark, long newIndexedFrom) {
      return new Replica(
          fencedEpoch,
          tables,
          newTombstones,
          false,
          newMark,
          staleTables,
          newIndexedFrom,
          partialTable,
          conflict);
    }

    public Replica withConflict(@Nullable CopyConflict newConflict) {
      return new Replica(
          fencedEpoch,
          tables,
          tombstones,
          repairing,
          mark,
          staleTables,
          indexedFrom,
          partialTable,
          newConflict);
    }

    public Replica withRepairing() {
      return new Replica(
          fencedEpoch,
          tables,
          tombstones,
          true,
          mark,
          staleTables,
          indexedFrom,
          partialTable,
          conflict);
    }
  }

  /**
   * Upper bounds on the timestamps of the standby's tombstones.
   *
   * @param maxStaleTimestamp bounds the tombstones that the source may not have: those that it has
   *     purged, and those that the applier added to remove a discarded version
   * @param maxClockTimestamp bounds the cells of any type that a RegionServer stamped after the end
   *     of their step or load, with a clock ahead of its master's; zero without any, and before
   *     format 6
   */
  public record Tombstones(
      long maxTimestamp,
      long maxStaleTimestamp,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long maxClockTimestamp) {
    public static final Tombstones NONE = new Tombstones(-1, -1);

    public Tombstones(long maxTimestamp, long maxStaleTimestamp) {
      this(maxTimestamp, maxStaleTimestamp, 0);
    }

    public Tombstones merge(Tombstones other) {
      return new Tombstones(
          Math.max(maxTimestamp, other.maxTimestamp),
          Math.max(maxStaleTimestamp, other.maxStaleTimestamp),
          Math.max(maxClockTimestamp, other.maxClockTimestamp));
    }

    /** Bounds every tombstone, stale or not. */
    public long getMaxStoredTimestamp() {
      return Math.max(maxTimestamp, maxStaleTimestamp);
    }

    /** Returns the bounds after the source may have purged any of the tombstones. */
    public Tombstones markStale() {
      return new Tombstones(getMaxStoredTimestamp(), getMaxStoredTimestamp(), maxClockTimestamp);
    }
  }

  /** Returns the time after which the repository keeps log for the standby. */
  public long getRetainedFrom() {
    return switch (phase) {
      case FOLLOWING -> watermark;
      case BASELINING -> target;
      default -> Long.MAX_VALUE;
    };
  }

  public boolean isFinal() {
    return phase == Phase.PROMOTED || phase == Phase.DROPPED;
  }

  /** Whether a step or a baseline has begun and not completed. */
  public boolean hasPendingStep() {
    return target > watermark;
  }

  /** Throws {@link RefusedException} unless the transition table has the change. */
  public StandbyState withPhase(Phase newPhase) {
    if (newPhase != phase && !phase.getSuccessors().contains(newPhase)) {
      throw new RefusedException(
          "a standby in phase %s cannot enter phase %s".formatted(phase, newPhase));
    }
    return new StandbyState(
        newPhase,
        epoch,
        watermark,
        target,
        replica,
        promotionRequested,
        skipsLoads,
        error,
        progress,
        drain);
  }

  /**
   * Revokes the epoch and requests a baseline, which is loaded beside the copy. The sync point
   * returns to {@code provenUntil} if it is later. A disabled standby stays disabled.
   */
  public StandbyState withBaselineRequired(long provenUntil) {
    return isFinal()
        ? this
        : withApplierStopped(
            phase == Phase.DISABLED ? phase : Phase.NEEDS_BASELINE,
            Math.min(watermark, provenUntil));
  }

  /** Revokes the epoch and abandons any job. An abandoned swap leaves no usable copy. */
  public StandbyState withApplierStopped(Phase newPhase, long newWatermark) {
    return withPhase(newPhase)
        .withEpoch(epoch + 1)
        .withProgress(
            hasJob(Activity.SWAP) ? 0 : newWatermark, Math.max(target, newWatermark), replica)
        .withError(null);
  }

  public Optional<String> findJobId() {
    return Optional.ofNullable(progress).map(Progress::jobId);
  }

  public boolean hasJob(Activity activity) {
    return progress != null && progress.activity() == activity;
  }

  public StandbyState withEpoch(long newEpoch) {
    return new StandbyState(
        phase,
        newEpoch,
        watermark,
        target,
        replica,
        promotionRequested,
        skipsLoads,
        error,
        progress,
        drain);
  }

  /** Also ends the pending job. */
  public StandbyState withProgress(long newWatermark, long newTarget, Replica newReplica) {
    return new StandbyState(
        phase,
        epoch,
        newWatermark,
        newTarget,
        newReplica,
        promotionRequested,
        skipsLoads,
        error,
        null,
        drain);
  }

  StandbyState withConflict(CopyConflict conflict) {
    StandbyState changed = withProgress(watermark, target, replica.withConflict(conflict));
    return progress == null ? changed : changed.withJob(progress);
  }

  public StandbyState withJob(Progress newProgress) {
    return new StandbyState(
        phase,
        epoch,
        watermark,
        target,
        replica,
        promotionRequested,
        skipsLoads,
        error,
        newProgress,
        drain);
  }

  public StandbyState withPromotionRequested() {
    return new StandbyState(
        phase, epoch, watermark, target, replica, true, skipsLoads, error, progress, drain);
  }

  public StandbyState withPromotionCancelled() {
    return new StandbyState(
        phase, epoch, watermark, target, replica, false, false, error, progress, drain);
  }

  public StandbyState withLoadsSkipped() {
    return new StandbyState(
        phase, epoch, watermark, target, replica, promotionRequested, true, error, progress, drain);
  }

  public StandbyState withDrain(Drain newDrain) {
    return new StandbyState(
        phase,
        epoch,
        watermark,
        target,
        replica,
        promotionRequested,
        skipsLoads,
        error,
        progress,
        newDrain);
  }

  public StandbyState withError(@Nullable String newError) {
    return new StandbyState(
        phase,
        epoch,
        watermark,
        target,
        replica,
        promotionRequested,
        skipsLoads,
        newError,
        progress,
        drain);
  }
}
