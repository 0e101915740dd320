package dev.tallow.remote.catalog;

import dev.tallow.common.model.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a catalog that describes the tenant's log. */
public interface LogState {
  /**
   * Ordered and disjoint. Expired ranges are absent, and lost ranges are gap segments. An old entry
   * may be a {@link Segment#isPage}, so readers of cells use {@link #listSegments}.
   */
  List<Segment> log();

  /** The end of the received log; zero before the first segment. */
  long logEnd();

  /** Whether the namespace was dropped at {@link #logEnd}. */
  boolean dropped();

  PageStore getPageStore();

  /** Returns the segments that overlap {@code (from, to]}, and reads the pages of that range. */
  default List<Segment> listSegments(long from, long to) {
    List<Segment> segments = new ArrayList<>();
    for (Segment entry : listLogEntries(from, to)) {
      if (entry.isPage()) {
        getPageStore().readPage(entry.parts()).segments().stream()
            .filter(segment -> segment.to() > from && segment.from() < to)
            .forEach(segments::add);
      } else {
        segments.add(entry);
      }
    }
    return Collections.unmodifiableList(segments);
  }

  /** See {@link Segment#findCutUncertaintyMillis}. */
  default @Nullable Long findCutUncertaintyMillis(long cut) {
    long maxError =
        log().stream()
            .mapToLong(entry -> Objects.requireNonNullElse(entry.clockErrorMillis(), 0L))
            .max()
            .orElse(0);
    return Segment.findCutUncertaintyMillis(listSegments(cut - maxError - 1, cut + maxError), cut);
  }

  /** Returns the entries of {@link #log} that overlap {@code (from, to]}. */
  default List<Segment> listLogEntries(long from, long to) {
    // Each step of the standby asks for the newest entries, of up to ten thousand.
    List<Segment> log = log();
    int start = log.size();
    while (start > 0 && log.get(start - 1).to() > from) {
      start--;
    }
    int end = start;
    while (end < log.size() && log.get(end).from() < to) {
      end++;
    }
    return List.copyOf(log.subList(start, end));
  }
}
