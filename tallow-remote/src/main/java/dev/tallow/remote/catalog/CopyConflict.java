package dev.tallow.remote.catalog;

import com.google.common.collect.Range;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;

/**
 * Evidence that the standby's copy may be the only one with some writes. It ends with that copy.
 *
 * @param copyTime the copy may hold writes up to this time that the repository lacks; zero if it
 *     was never found ahead of the repository
 * @param mismatch whether a full found that the primary differs from the log that the copy has
 *     applied. Either of them may be the damaged one.
 * @param accepted whether an operator has allowed the copy's replacement
 */
public record CopyConflict(long copyTime, boolean mismatch, boolean accepted) {
  /** Adds evidence to {@code standby}. An earlier acceptance does not cover it. */
  public static StandbyState addEvidence(StandbyState standby, long copyTime, boolean mismatch) {
    CopyConflict known = standby.replica().conflict();
    return standby.withConflict(
        known == null
            ? new CopyConflict(copyTime, mismatch, false)
            : new CopyConflict(
                Math.max(copyTime, known.copyTime),
                mismatch || (known.mismatch && !known.accepted),
                false));
  }

  /**
   * Returns the range of the log that shows whether the primary still has the copy's writes. It
   * must not expire before that is decided, nor before a load has looked for a conflict.
   */
  public static Range<Long> getEvidenceRange(CatalogState state) {
    StandbyState standby = state.standby();
    CopyConflict conflict = standby.replica().conflict();
    if (conflict == null && standby.phase() == StandbyState.Phase.NEEDS_BASELINE) {
      // A copy that is ahead of the repository has applied log that the repository has lost.
      long lossEnd =
          state.log().stream()
              .filter(
                  entry -> entry.gap() != null && entry.gap().cause() == Gap.Cause.REPOSITORY_LOSS)
              .mapToLong(Segment::to)
              .max()
              .orElse(0);
      return Range.openClosed(Math.min(standby.watermark(), lossEnd), lossEnd);
    }
    return conflict == null || conflict.accepted || conflict.copyTime == 0 || standby.isFinal()
        ? Range.openClosed(0L, 0L)
        : Range.openClosed(Math.min(standby.watermark(), conflict.copyTime - 1), conflict.copyTime);
  }

  /** Records an operator's acceptance of the present conflict, if there is one. */
  static void recordAcceptance(CatalogUpdate update) {
    StandbyState standby = update.getState().standby();
    CopyConflict conflict = standby.replica().conflict();
    if (conflict != null && !conflict.accepted && !standby.isFinal()) {
      update.add(
          new CatalogChange.SetStandby(
              standby.withConflict(new CopyConflict(conflict.copyTime, conflict.mismatch, true))));
      update.addEvent(
          Event.Type.STANDBY_REBASELINE,
          "an operator allowed the replacement of the standby's copy");
    }
  }
}
