package dev.tallow.remote.full;

import com.google.common.math.LongMath;
import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.KeyRange;
import java.math.RoundingMode;

/**
 * Groups a snapshot's ranges into contiguous spans, which are dealt to the servers in turn. A
 * server then merges the log of its own spans only.
 */
record RangeSpans(TableSnapshot snapshot, int serverCount) {
  /** Several spans even out a log that is concentrated in some rows, and merge in parallel. */
  private static final int SPANS_PER_SERVER = 4;

  /** Bounds the merged log that a server keeps on its disk for one span. */
  private static final int MAX_RANGES_PER_SPAN = 12;

  /** Returns the number of consecutive spans that are read at the same time. */
  int getActiveSpanCount() {
    return Math.min(snapshot.ranges().size(), SPANS_PER_SERVER * serverCount);
  }

  int getSpanCount() {
    return getActiveSpanCount()
        * (1 + snapshot.ranges().size() / (getActiveSpanCount() * MAX_RANGES_PER_SPAN));
  }

  int getSpanIndex(int rangeIndex) {
    return (int) ((long) rangeIndex * getSpanCount() / snapshot.ranges().size());
  }

  int getFirstRange(int spanIndex) {
    return (int)
        LongMath.divide(
            (long) spanIndex * snapshot.ranges().size(), getSpanCount(), RoundingMode.CEILING);
  }

  int getServerIndex(int rangeIndex) {
    return Math.floorMod((long) snapshot.name().hashCode() + getSpanIndex(rangeIndex), serverCount);
  }

  /** Returns the rows of the span that holds a range. */
  KeyRange getSpanKeys(int rangeIndex) {
    int spanIndex = getSpanIndex(rangeIndex);
    return new KeyRange(
        snapshot.ranges().get(getFirstRange(spanIndex)).keys().start(),
        snapshot.ranges().get(getFirstRange(spanIndex + 1) - 1).keys().end());
  }
}
