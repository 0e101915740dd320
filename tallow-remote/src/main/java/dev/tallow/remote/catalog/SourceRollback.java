package dev.tallow.remote.catalog;

import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import java.time.Instant;

/**
 * Detects that an older copy has replaced the source's whole HDFS, spool included. The source's own
 * records then agree with each other, so only the received log contradicts them: it extends beyond
 * an {@link Operation.StartMaster} that it does not contain.
 */
final class SourceRollback {
  private SourceRollback() {}

  /** Ends the chains with a gap if {@code segment} does not continue the received log. */
  static void maybeAppendGap(CatalogUpdate update, Segment segment) {
    for (TimedOperation timed : segment.listMasterStarts()) {
      long startTime = ((Operation.StartMaster) timed.operation()).startTime();
      String message =
          "an older copy has replaced the source's HDFS: the master that started at %s lacks the changes after %s"
              .formatted(Instant.ofEpochMilli(startTime), Instant.ofEpochMilli(timed.commitTime()));
      update.appendIdleRange();
      CatalogState state = update.getState();
      if (!state.dropped() && skipsStart(state, timed, startTime) && !hasGap(state, message)) {
        // A full may have a snapshot from any time before the restart.
        long to = Math.max(state.logEnd() + 1, Math.min(startTime, segment.to()));
        Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, message);
        update.append(
            Segment.ofGap(state.logEnd(), to, gap.assignId(update.getTime(), state.logEnd())));
      }
    }
  }

  private static boolean skipsStart(CatalogState state, TimedOperation start, long startTime) {
    long time = start.commitTime();
    if (state.logEnd() < time) {
      return false;
    }
    return state.listSegments(time - 1, time).stream()
        .filter(segment -> segment.gap() == null)
        .findAny()
        .map(segment -> !segment.operations().contains(start))
        // A lost or expired range may have had the operation, if the log has passed the restart.
        .orElse(state.logEnd() < startTime);
  }

  private static boolean hasGap(CatalogState state, String message) {
    return state.log().stream()
        .map(Segment::gap)
        .anyMatch(gap -> gap != null && gap.message().equals(message));
  }
}
