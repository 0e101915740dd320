package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What the net segments of a catalog mean for its chains and its standby. */
public final class NetSegments {
  private NetSegments() {}

  /** Lists the net segments that overlap {@code (from, to]}. */
  static List<Segment> listNet(CatalogState state, long from, long to) {
    return state.log().stream()
        .filter(segment -> segment.isNet() && segment.to() > from && segment.from() < to)
        .toList();
  }

  /** Lists the ranges of cuts that await backfill, oldest first. */
  public static List<Window> listPendingCuts(CatalogState state) {
    return state.log().stream()
        .filter(segment -> segment.isPending() && segment.omitsCut(segment.from() + 1))
        .map(segment -> new Window(segment.from() + 1, segment.to() - 1))
        .toList();
  }

  /** Returns the first net segment that overlaps {@code (from, to]}. */
  public static Optional<Segment> findFirst(CatalogState state, long from, long to) {
    return listNet(state, from, to).stream().findFirst();
  }

  /** Returns the net segment that has {@code cut} strictly inside it. */
  static Optional<Segment> findOmitting(CatalogState state, long cut) {
    return findFirst(state, cut, cut);
  }

  /** Whether no chain passes {@code segment} until it has its superseded puts. */
  static boolean requiresBackfill(Segment segment) {
    return segment.superseded() != null && segment.superseded().required();
  }

  /** Whether the chain's log has lost backfill, so that the tenant is due for a re-baseline. */
  public static boolean hasLoss(Chains.Chain chain) {
    return chain.netSegments().stream()
        .anyMatch(segment -> !segment.isPending() && segment.to() > chain.anchor().requireCut());
  }

  /** Removes from {@code windows} the cuts that {@code netSegments} omit. Both are ordered. */
  static List<Window> removeOmittedCuts(List<Window> windows, List<Segment> netSegments) {
    List<Window> remaining = new ArrayList<>();
    for (Window window : windows) {
      long from = window.from();
      for (Segment segment : netSegments) {
        if (from <= segment.from() && from <= window.to()) {
          remaining.add(new Window(from, Math.min(segment.from(), window.to())));
        }
        from = Math.max(from, segment.to());
      }
      if (from <= window.to()) {
        remaining.add(new Window(from, window.to()));
      }
    }
    return remaining;
  }

  static Optional<String> describeOmittedCut(CatalogState state, long cut) {
    return findOmitting(state, cut)
        .map(Segment::superseded)
        .map(
            superseded ->
                superseded.loss() == null
                    ? "is pending until the backfill of its range arrives (see 'tallow wait --time')"
                    : "lies in a gap (" + superseded.loss().message() + ")");
  }

  /**
   * Ends every chain at the start of the net segment that ends at {@code to}, until its backfill.
   */
  static void requireBackfill(CatalogUpdate update, long to) {
    Segment segment = findFirst(update.getState(), to - 1, to).orElse(null);
    if (segment == null || requiresBackfill(segment)) {
      return;
    }
    Superseded required = Objects.requireNonNull(segment.superseded()).withRequired();
    update.replaceLog(List.of(segment), List.of(segment.withSuperseded(required)));
    update.addEvent(
        Event.Type.BACKFILL_REQUIRED,
        "a future-dated tombstone may expose a superseded put, so cuts after %s need the backfill or a new full; failed backups: %s"
            .formatted(Instant.ofEpochMilli(segment.from()), update.failUnrestorableBackups()));
  }
}
