package dev.tallow.common.link;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.tallow.common.model.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * A tenant's unsent log, as far as its rank on the link depends on it.
 *
 * @param ranges the segments that hold bytes, oldest first
 * @param deliveredBytes bytes of the oldest ranges that a server has stored already
 */
public record QueuedLog(List<Range> ranges, long deliveredBytes) {
  static final QueuedLog EMPTY = new QueuedLog(List.of(), 0);

  /** The log in {@code (from, to]}; {@code cumulativeBytes} includes all older ranges. */
  public record Range(long from, long to, long cumulativeBytes) {}

  /**
   * {@code idleTo} ends the idle range that the remote site knows, which the next segment includes.
   */
  public static QueuedLog of(List<Segment> segments, long deliveredBytes, long idleTo) {
    List<Range> ranges = new ArrayList<>();
    long cumulativeBytes = 0;
    for (Segment segment : segments) {
      if (!segment.parts().isEmpty()) {
        cumulativeBytes += segment.getStoredBytes();
        ranges.add(
            new Range(
                Longs.constrainToRange(idleTo, segment.from(), segment.to()),
                segment.to(),
                cumulativeBytes));
      }
    }
    return new QueuedLog(ranges, deliveredBytes);
  }

  public long getBytes() {
    return getBytesUntil(Long.MAX_VALUE);
  }

  /** Returns the bytes that must cross before the recovery point reaches {@code time}. */
  long getBytesUntil(long time) {
    int index = Collections.binarySearch(Lists.transform(ranges, Range::from), time);
    int count = index >= 0 ? index : -index - 1;
    return count == 0 ? 0 : Math.max(0, ranges.get(count - 1).cumulativeBytes() - deliveredBytes);
  }

  Optional<Range> findOldest() {
    return ranges.isEmpty() ? Optional.empty() : Optional.of(ranges.get(0));
  }

  /** Returns the age of the oldest unsent log, or zero without any. */
  long getAgeMillis(long now) {
    return findOldest().map(range -> now - range.from()).orElse(0L);
  }
}
