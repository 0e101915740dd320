package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The standby consumer of one tenant.
 *
 * @param epoch the fencing epoch; it only increases, and only its holder commits progress
 * @param watermark the standby has acknowledged every change up to this time, except those of stale
 *     tables; zero if it has no usable copy
 * @param target committed before the range {@code (watermark, target]} is applied. While it exceeds
 *     the watermark, the standby may hold any part of that range.
 * @param promotionRequested whether the applier makes the copy writable once it has applied the log
 * @param error why the last attempt failed, until one succeeds
 */
public record StandbyState(
    Phase phase,
    long epoch,
    long watermark,
    long target,
    Replica replica,
    boolean promotionRequested,
    @Nullable String error) {
  public static final StandbyState INITIAL =
      new StandbyState(Phase.NEEDS_BASELINE, 0, 0, 0, Replica.NONE, false, null);

  /**
   * The life cycle: NEEDS_BASELINE, BASELINING, FOLLOWING. A gap, the cap or lost data lead back to
   * NEEDS_BASELINE, and so does leaving DISABLED. DROPPED is final, and only a failback ends
   * PROMOTED.
   */
  public enum Phase {
    NEEDS_BASELINE,
    BASELINING,
    FOLLOWING,
    /** {@code policy.standby} is false. An existing copy stays, read-only. */
    DISABLED,
    PROMOTED,
    DROPPED
  }

  /**
   * What the standby holds at the watermark.
   *
   * @param fencedEpoch the epoch that last wrote; a standby that reports a lower one has lost data
   * @param tables whether each table is enabled
   * @param repairing whether the pending step may have removed tombstones from the standby
   * @param mark the last time passed to the standby's {@code advanceMark}
   * @param staleTables the invalidated tables, which get no log until they are loaded again. Each
   *     has every write up to its time, which is zero once its load has begun.
   */
  public record Replica(
      long fencedEpoch,
      Map<String, Boolean> tables,
      Tombstones tombstones,
      boolean repairing,
      long mark,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> staleTables) {
    public static final Replica NONE =
        new Replica(0, Map.of(), Tombstones.NONE, false, 0, Map.of());

    /** A stored state may lack {@code staleTables}. */
    public Replica {
      staleTables = Objects.requireNonNullElse(staleTables, Map.of());
    }

    /** Returns the time up to which every table holds every write, given the applied log's end. */
    public long limitSyncPoint(long appliedTime) {
      return staleTables.values().stream().reduce(appliedTime, Math::min);
    }

    public Replica withStaleTables(Map<String, Long> times) {
      return new Replica(fencedEpoch, tables, tombstones, repairing, mark, times);
    }

    public Replica withFencedEpoch(long epoch) {
      return new Replica(epoch, tables, tombstones, repairing, mark, staleTables);
    }

    public Replica withRepairing() {
      return new Replica(fencedEpoch, tables, tombstones, true, mark, staleTables);
    }
  }

  /**
   * Upper bounds on the timestamps of the standby's tombstones.
   *
   * @param maxStaleTimestamp bounds the tombstones that the source may not have: those that it has
   *     purged, and those that the applier added to remove a discarded version
   */
  public record Tombstones(long maxTimestamp, long maxStaleTimestamp) {
    public static final Tombstones NONE = new Tombstones(-1, -1);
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

  public StandbyState withPhase(Phase newPhase) {
    return new StandbyState(newPhase, epoch, watermark, target, replica, promotionRequested, error);
  }

  public StandbyState withEpoch(long newEpoch) {
    return new StandbyState(phase, newEpoch, watermark, target, replica, promotionRequested, error);
  }

  public StandbyState withProgress(long newWatermark, long newTarget, Replica newReplica) {
    return new StandbyState(
        phase, epoch, newWatermark, newTarget, newReplica, promotionRequested, error);
  }

  public StandbyState withPromotionRequested() {
    return new StandbyState(phase, epoch, watermark, target, replica, true, error);
  }

  public StandbyState withError(@Nullable String newError) {
    return new StandbyState(phase, epoch, watermark, target, replica, promotionRequested, newError);
  }
}
