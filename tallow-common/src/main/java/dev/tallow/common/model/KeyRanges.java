package dev.tallow.common.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Operations on lists of key ranges that are ordered and disjoint. */
public final class KeyRanges {
  public static final Comparator<KeyRange> BY_START =
      Comparator.comparing(KeyRange::start, Arrays::compareUnsigned);

  private KeyRanges() {}

  /**
   * Lists the parts of {@code range} outside {@code removed}, which is ordered by start and may
   * overlap.
   */
  public static List<KeyRange> subtractRanges(KeyRange range, List<KeyRange> removed) {
    List<KeyRange> result = new ArrayList<>();
    KeyRange remaining = range;
    for (KeyRange next : removed) {
      if (!next.overlaps(remaining)) {
        continue;
      }
      if (!next.contains(remaining.start())) {
        result.add(new KeyRange(remaining.start(), next.start()));
      }
      if (next.end().length == 0 || !remaining.endsAfter(next.end())) {
        return result;
      }
      remaining = new KeyRange(next.end(), range.end());
    }
    result.add(remaining);
    return result;
  }

  /** Joins the adjacent ones of {@code ranges}. */
  public static List<KeyRange> joinRanges(List<KeyRange> ranges) {
    return subtractRanges(KeyRange.ALL, subtractRanges(KeyRange.ALL, ranges));
  }

  /** Lists the parts of {@code range} inside {@code ranges}. */
  public static List<KeyRange> intersectRanges(KeyRange range, List<KeyRange> ranges) {
    return ranges.stream().filter(range::overlaps).map(range::intersect).toList();
  }
}
