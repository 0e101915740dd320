package dev.tallow.remote.catalog;

import dev.tallow.common.model.Event;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.Superseded;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** What the net segments of a catalog mean for its chains and its standby. */
public final class NetSegments {
  private NetSegments() {}

  /** Lists the net segments that overlap {@code (from, to]}. */
  public static List<Segment> listNet(CatalogState state, long from, long to) {
    return state.listLogEntries(from, to).stream().filter(Segment::isNet).toList();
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

  /**
   * Lists the net segments whose backfill or proof {@code cut} needs, on a full from {@code
   * logFrom}.
   */
  static List<Segment> listBlocking(CatalogState state, long logFrom, long cut) {
    return listNet(state, logFrom, cut).stream()
        .filter(segment -> blocksCut(segment, cut))
        .toList();
  }

  /** Whether a chain whose log has {@code segment} cannot restore {@code cut}. */
  static boolean blocksCut(Segment segment, long cut) {
    return segment.omitsCut(cut) || (segment.lacksProof() && cut > segment.from());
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
        from = segment.lacksProof() ? Long.MAX_VALUE : Math.max(from, segment.to());
      }
      if (from <= window.to()) {
        remaining.add(new Window(from, window.to()));
      }
    }
    return remaining;
  }

  static Optional<String> describeOmittedCut(CatalogState state, long cut) {
    return findFirst(state, cut, cut)
        .or(
            () ->
                Chains.listChains(state).stream()
                    .filter(chain -> cut <= chain.window().to())
                    .flatMap(chain -> chain.netSegments().stream())
                    .filter(segment -> blocksCut(segment, cut))
                    .findFirst())
        .map(Segment::superseded)
        .map(
            superseded ->
                superseded.loss() == null
                    ? "is pending until the backfill of its range arrives (see 'tallow wait --time')"
                    : "lies in a gap (" + superseded.loss().message() + ")");
  }

  static void recordProof(CatalogUpdate update, Segment checked) {
    if (resolveProof(update, checked, Superseded::withProof)) {
      FullCompletion.settleFulls(update);
    }
  }

  static void requireBackfill(CatalogUpdate update, Segment checked) {
    if (resolveProof(update, checked, Superseded::withRequired)) {
      update.addEvent(
          Event.Type.BACKFILL_REQUIRED,
          "a future-dated tombstone may expose a superseded put, so cuts after %s become restorable only with the backfill or a new full"
              .formatted(Instant.ofEpochMilli(checked.from())));
      reportBlockingLosses(update, listNet(update.getState(), checked.to() - 1, checked.to()));
    }
  }

  /** Extends the reports of those {@code segments} whose lost backfill blocks all later cuts. */
  static void reportBlockingLosses(CatalogUpdate update, List<Segment> segments) {
    segments.stream()
        .filter(segment -> !segment.isPending() && segment.lacksProof() && !awaitsProof(segment))
        .forEach(segment -> reportLoss(update, segment));
  }

  /** Reports the cuts that the lost backfill of {@code segment} has made unrestorable so far. */
  public static void reportLoss(CatalogUpdate update, Segment segment) {
    CatalogState state = update.getState();
    Superseded superseded = Objects.requireNonNull(segment.superseded());
    long nextCut =
        superseded.required()
            ? Window.findNextCut(Chains.listWindows(state), segment.to()).orElse(state.logEnd() + 1)
            : segment.to();
    update.addGapEvent(segment.from(), nextCut - 1, Objects.requireNonNull(superseded.loss()));
  }

  /** Whether the proof of {@code segment} has neither succeeded nor failed. */
  public static boolean awaitsProof(Segment segment) {
    return segment.lacksProof() && !Objects.requireNonNull(segment.superseded()).required();
  }

  /** Applies {@code outcome} if {@code checked}, which may have gained parts, still awaits it. */
  private static boolean resolveProof(
      CatalogUpdate update, Segment checked, UnaryOperator<Superseded> outcome) {
    Segment segment = findFirst(update.getState(), checked.to() - 1, checked.to()).orElse(null);
    if (segment == null || !awaitsProof(segment) || !segment.parts().containsAll(checked.parts())) {
      return false;
    }
    Superseded resolved = outcome.apply(Objects.requireNonNull(segment.superseded()));
    update.replaceLog(List.of(segment), List.of(segment.withSuperseded(resolved)));
    return true;
  }
}
