package dev.tallow.source.sequence;

import dev.tallow.source.capture.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The cells of some slices whose final times are in {@code (from, to]}. It holds the result of the
 * ordering, so the agent that encodes the cells needs no {@link Timeline}.
 *
 * @param floors the least final time by epoch key; an absent epoch has none
 */
record CellSelection(long from, long to, List<Slice.Extent> extents, Map<String, Long> floors) {

  /** Selects all cells of the range. */
  static CellSelection ofRange(Timeline timeline, long from, long to) {
    return ofSlices(timeline, from, to, listSlices(timeline, from, to));
  }

  /**
   * Divides the cells of the range into selections of whole slices, up to about {@code maxBytes}.
   */
  static List<CellSelection> divideRange(Timeline timeline, long from, long to, long maxBytes) {
    List<CellSelection> selections = new ArrayList<>();
    List<Slice> group = new ArrayList<>();
    long groupBytes = 0;
    for (Slice slice : listSlices(timeline, from, to)) {
      long sliceBytes = timeline.estimateRawBytes(slice, from, to);
      if (!group.isEmpty() && groupBytes + sliceBytes > maxBytes) {
        selections.add(ofSlices(timeline, from, to, group));
        group.clear();
        groupBytes = 0;
      }
      group.add(slice);
      groupBytes += sliceBytes;
    }
    if (!group.isEmpty()) {
      selections.add(ofSlices(timeline, from, to, group));
    }
    return selections;
  }

  private static List<Slice> listSlices(Timeline timeline, long from, long to) {
    return timeline.listSlices().stream()
        .filter(slice -> slice.extent() != null && timeline.getFirstTimeAfter(slice, from) <= to)
        .toList();
  }

  private static CellSelection ofSlices(Timeline timeline, long from, long to, List<Slice> slices) {
    return new CellSelection(
        from,
        to,
        slices.stream().map(slice -> Objects.requireNonNull(slice.extent())).toList(),
        timeline.getFloorsAfter(from));
  }
}
