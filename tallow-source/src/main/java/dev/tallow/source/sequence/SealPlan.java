package dev.tallow.source.sequence;

import dev.tallow.common.model.Gap;
import dev.tallow.source.capture.Slice;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The range of a tenant's next segment.
 *
 * @param gap set if the range is lost
 * @param dropsNamespace whether the namespace is dropped at {@code to}
 */
record SealPlan(long to, @Nullable Gap gap, boolean dropsNamespace) {
  /** The last part's encoding and the commit overlap nothing, so a backlog has long segments. */
  static final int PARTS_PER_SEGMENT = 8;

  /** Plans the segment after {@code from}, up to {@code limit} and about {@code maxBytes}. */
  static SealPlan of(Timeline timeline, long from, long limit, long maxBytes) {
    return ofRange(timeline, from, Math.min(limit, findSizeLimit(timeline, from, maxBytes)), limit);
  }

  /** Whether {@code (from, to]} can be one segment, without a loss or a drop of the namespace. */
  static boolean isIntact(Timeline timeline, long from, long to) {
    return ofRange(timeline, from, to, to).equals(new SealPlan(to, null, false));
  }

  /** A gap may extend to {@code limit}, and any other segment to {@code maxTo}. */
  private static SealPlan ofRange(Timeline timeline, long from, long maxTo, long limit) {
    long to = maxTo;
    Gap gap = null;
    Optional<Slice.LostRange> loss = findLoss(timeline, from);
    if (loss.isPresent() && loss.get().firstTime() <= from + 1) {
      to = Math.min(limit, loss.get().lastTime());
      gap = loss.get().gap();
    } else if (loss.isPresent()) {
      to = Math.min(to, loss.get().firstTime() - 1);
    }
    OptionalLong dropTime = timeline.findDropTime(from, to);
    return new SealPlan(dropTime.orElse(to), gap, dropTime.isPresent());
  }

  /**
   * Returns the earliest loss after {@code from}, in final times. Lost entries may precede any
   * epoch that is not sealed yet, so the loss starts no later than those. A lost tail is the
   * exception: it follows its server's last flush, so no later epoch has inherited its entries.
   */
  static Optional<Slice.LostRange> findLoss(Timeline timeline, long from) {
    Slice earliest = null;
    long firstTime = Long.MAX_VALUE;
    boolean mayPrecedeEpochs = false;
    for (Slice slice : timeline.listSlices()) {
      Slice.LostRange range = slice.lostRange();
      long time = range == null ? Long.MAX_VALUE : timeline.getFirstTimeAfter(slice, from);
      mayPrecedeEpochs |= range != null && time < Long.MAX_VALUE && !range.followsEntries();
      if (time < firstTime) {
        earliest = slice;
        firstTime = time;
      }
    }
    if (earliest == null) {
      return Optional.empty();
    }
    for (Slice.Marker marker : timeline.listMarkers()) {
      if (mayPrecedeEpochs && marker.beginsEpoch() && marker.time() > from) {
        firstTime = Math.min(firstTime, marker.time());
      }
    }
    Gap gap = Objects.requireNonNull(earliest.lostRange()).gap();
    return Optional.of(new Slice.LostRange(firstTime, timeline.getLastTime(earliest), gap));
  }

  /** Returns the time by which slices after {@code from} reach {@code maxBytes}, or MAX_VALUE. */
  static long findSizeLimit(Timeline timeline, long from, long maxBytes) {
    NavigableMap<Long, Long> bytesByTime = new TreeMap<>();
    for (Slice slice : timeline.listSlices()) {
      bytesByTime.merge(timeline.getLastTime(slice), slice.getRawBytes(), Long::sum);
    }
    long bytes = 0;
    for (Map.Entry<Long, Long> entry : bytesByTime.tailMap(from, false).entrySet()) {
      bytes += entry.getValue();
      if (bytes >= maxBytes) {
        return entry.getKey();
      }
    }
    return Long.MAX_VALUE;
  }
}
