package dev.tallow.rpc.api;

import com.google.common.base.Ascii;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.operations.status.Times;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's chain in time.
 *
 * @param restorable the ranges of restorable cuts
 * @param gaps the ranges whose log was lost, labelled with the cause
 * @param fulls from start to end, labelled with the state
 * @param incrementals the cuts of the complete ones
 */
public record TimelineView(
    List<Span> restorable, List<Span> gaps, List<Span> fulls, List<Instant> incrementals) {
  /** A range of time; {@code to} is null while a full runs. */
  public record Span(Instant from, @Nullable Instant to, String label) {
    static Span of(long from, @Nullable Long to, String label) {
      return new Span(Instant.ofEpochMilli(from), Times.toInstant(to), Ascii.toLowerCase(label));
    }
  }

  /** Describes {@code state}, with the incrementals from {@code from} on. */
  public static TimelineView of(CatalogState state, long from) {
    List<Span> gaps = new ArrayList<>();
    for (Segment segment : state.log()) {
      Gap gap = segment.gap();
      if (gap != null) {
        Span span = Span.of(segment.from(), segment.to(), gap.cause().name());
        Span last = gaps.isEmpty() ? null : gaps.get(gaps.size() - 1);
        if (last != null && span.from().equals(last.to()) && span.label().equals(last.label())) {
          gaps.set(gaps.size() - 1, new Span(last.from(), span.to(), span.label()));
        } else {
          gaps.add(span);
        }
      }
    }
    return new TimelineView(
        Chains.listWindows(state).stream()
            .map(window -> Span.of(window.from(), window.to(), "restorable"))
            .toList(),
        gaps,
        state.backups().stream()
            .filter(Backup::isFull)
            .map(full -> Span.of(full.started(), full.completed(), full.state().name()))
            .toList(),
        state.backups().stream()
            .filter(
                backup ->
                    !backup.isFull()
                        && backup.state() == Backup.State.COMPLETE
                        && backup.requireCut() >= from)
            .map(backup -> Instant.ofEpochMilli(backup.requireCut()))
            .toList());
  }
}
