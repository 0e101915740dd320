package dev.tallow.remote.catalog;

import com.google.common.base.Preconditions;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The legal changes of a catalog's log. */
final class LogTransitions {
  private LogTransitions() {}

  static List<Segment> appendSegment(LogState state, Segment segment) {
    // The promotion of a held copy continues a tenant whose namespace the source has dropped.
    boolean isPromotion = segment.gap() != null && segment.gap().cause() == Gap.Cause.PROMOTION;
    Preconditions.checkState(
        (!state.dropped() || isPromotion)
            && (state.logEnd() == 0 || segment.from() == state.logEnd()),
        "segment from=%s does not follow logEnd=%s (dropped=%s)",
        segment.from(),
        state.logEnd(),
        state.dropped());
    List<Segment> log = new ArrayList<>(state.log());
    Segment last = log.isEmpty() ? null : log.get(log.size() - 1);
    boolean extendsLast =
        last != null
            && last.to() == segment.from()
            && (segment.gap() == null
                ? segment.isIdle() && last.isIdle()
                : segment.gap().equals(last.gap()));
    if (last != null && extendsLast) {
      // Inside an idle range no clock error matters, so only that of its end is kept.
      log.set(
          log.size() - 1,
          new Segment(last.from(), segment.to(), List.of(), List.of(), last.gap())
              .withClockError(segment.clockErrorMillis()));
    } else {
      log.add(segment);
    }
    return Collections.unmodifiableList(log);
  }

  static List<Segment> replaceLog(List<Segment> log, CatalogChange.ReplaceLog replace) {
    for (Segment entry : log) {
      Preconditions.checkState(
          !entry.isPage() || !entry.straddles(replace.from(), replace.to()),
          "the range from=%s to=%s covers only a part of the page from=%s to=%s",
          replace.from(),
          replace.to(),
          entry.from(),
          entry.to());
    }
    return Stream.concat(
            log.stream()
                .filter(segment -> segment.from() < replace.from() || segment.to() > replace.to()),
            replace.replacement().stream())
        .sorted(Comparator.comparingLong(Segment::from))
        .toList();
  }
}
