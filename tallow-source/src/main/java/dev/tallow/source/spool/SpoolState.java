package dev.tallow.source.spool;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One namespace's queue at the source.
 *
 * @param tenant null before registration and after the namespace was dropped
 * @param sealedTo the end of the last segment; the next one starts here
 * @param releasedTo the backup consumer's watermark: the start of the first queued segment
 * @param queue contiguous segments that the remote site has not confirmed, oldest first
 * @param eviction set from an eviction until a baseline is admitted
 * @param events the most recent events, oldest first
 * @param partEpoch increases before unreferenced parts are deleted. A commit may refer only to
 *     parts stored in the current epoch.
 * @param lastIncarnation of the last tenant id, which a new one must exceed
 * @param openGap set while the log ends with a gap
 * @param backfills of queued and of released net segments, oldest first
 * @param pauseSuspended whether the mode is unprotected, and keeps an earlier pause
 * @param answeredGenerations by the ids of the newest fulls, the last generation of snapshots that
 *     a server accepted, or {@link Integer#MAX_VALUE} once the full is stored
 * @param sentBackfillChecksums of the backfill parts that the remote site confirmed last
 */
public record SpoolState(
    @Nullable TenantId tenant,
    Mode mode,
    long sealedTo,
    long releasedTo,
    List<Queued> queue,
    @Nullable Gap eviction,
    List<Event> events,
    long partEpoch,
    long lastIncarnation,
    @Nullable OpenGap openGap,
    List<Backfill> backfills,
    boolean pauseSuspended,
    Map<String, Integer> answeredGenerations,
    List<Long> sentBackfillChecksums) {
  public static final SpoolState EMPTY =
      new SpoolState(
          null,
          Mode.ACTIVE,
          0,
          0,
          List.of(),
          null,
          List.of(),
          0,
          0,
          null,
          List.of(),
          false,
          Map.of(),
          List.of());

  /** A checkpoint may lack {@code backfills} and the components after it. */
  public SpoolState {
    backfills = Objects.requireNonNullElse(backfills, List.of());
    answeredGenerations = Objects.requireNonNullElse(answeredGenerations, Map.of());
    sentBackfillChecksums = Objects.requireNonNullElse(sentBackfillChecksums, List.of());
  }

  /** What the operator asked for. */
  public enum Mode {
    ACTIVE,
    /** Log is kept under the cap, and nothing is shipped. */
    PAUSED,
    /** Log is discarded. The newest chain stays until the tenant is erased. */
    REMOVED,
    /** Like {@link #REMOVED}, but only while the configuration excludes the namespace. */
    EXCLUDED;

    /** Whether the tenant's log is kept and its fulls may run. */
    public boolean isProtected() {
      return this == ACTIVE || this == PAUSED;
    }
  }

  /**
   * A queued segment.
   *
   * @param mergeLevel how many times its content was encoded again
   */
  public record Queued(TenantId tenant, Segment segment, int mergeLevel) {}

  /** Whether a pause keeps the queue unsent. The gap of an exclusion is sent despite one. */
  public boolean isPaused() {
    return mode == Mode.PAUSED || (pauseSuspended && hasPredecessorLog());
  }

  /**
   * Whether the unprotected mode {@code next} suspends a pause. A removal ends the pause of the
   * current id, but not that of a predecessor, whose drop would delete its standby.
   */
  boolean keepsPauseIn(Mode next) {
    return next == Mode.EXCLUDED
        ? mode == Mode.PAUSED || pauseSuspended
        : tenant != null && isPaused() && hasPredecessorLog();
  }

  /** Whether the queue has log of a dropped namespace. */
  boolean hasPredecessorLog() {
    return !queue.isEmpty() && !queue.get(0).tenant().equals(tenant);
  }

  /** Whether new log is useless because no chain can use it. */
  public boolean isDiscarding() {
    return eviction != null;
  }

  /** Returns the backfill's watermark: the source has no log at all up to this time. */
  public long getBackfilledTo() {
    return backfills.isEmpty() ? releasedTo : Math.min(releasedTo, backfills.get(0).from());
  }

  /** Returns the bytes that count against the cap. */
  public long getRetainedBytes() {
    return getQueuedBytes()
        + getBackfillBytes()
        + OperationSizes.STORED_COPY_COUNT * OperationSizes.estimateBytes(this);
  }

  /** Returns the retained bytes that a command discards; dropped predecessors keep their log. */
  public long getDiscardableBytes() {
    long predecessorBytes =
        queue.stream()
                .filter(queued -> !queued.tenant().equals(tenant))
                .mapToLong(queued -> queued.segment().getStoredBytes())
                .sum()
            + backfills.stream()
                .filter(backfill -> !backfill.tenant().equals(tenant))
                .mapToLong(Backfill::getStoredBytes)
                .sum();
    return getRetainedBytes() - (tenant == null ? 0 : predecessorBytes);
  }

  public long getBackfillBytes() {
    return backfills.stream().mapToLong(Backfill::getStoredBytes).sum();
  }

  /** Returns the bytes that must cross the link before the recovery point is current. */
  public long getQueuedBytes() {
    return queue.stream().mapToLong(queued -> queued.segment().getStoredBytes()).sum();
  }
}
