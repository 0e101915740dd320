package dev.tallow.rpc.api;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.operations.status.Times;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Disproof;
import dev.tallow.remote.catalog.TableGap;
import dev.tallow.remote.catalog.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's chain in time.
 *
 * @param restorable the ranges of restorable cuts
 * @param gaps the ranges that are lost or suspect, labelled with the cause, oldest first
 * @param fulls from start to end, labelled with the state
 * @param incrementals the cuts of the complete ones
 */
public record TimelineView(
    List<Span> restorable, List<GapSpan> gaps, List<Span> fulls, List<Instant> incrementals) {

  /** A range of time; {@code to} is null while a full runs. */
  public record Span(Instant from, @Nullable Instant to, String label) {
    static Span of(long from, @Nullable Long to, String label) {
      return new Span(Instant.ofEpochMilli(from), Times.toInstant(to), Ascii.toLowerCase(label));
    }
  }

  /** A range that is not restorable; {@code to} is null until a full ends it. */
  public record GapSpan(
      Instant from, @Nullable Instant to, String label, @Nullable String id, String message) {
    static GapSpan of(long from, long to, String label, @Nullable String id, String message) {
      return new GapSpan(
          Instant.ofEpochMilli(from),
          to == Long.MAX_VALUE ? null : Instant.ofEpochMilli(to),
          label,
          id,
          message);
    }
  }

  /** Describes {@code state}, with the incrementals from {@code from} on. */
  public static TimelineView of(TenantId tenant, CatalogState state, long from) {
    return new TimelineView(
        listWindows(state).stream()
            .map(window -> Span.of(window.from(), window.to(), "restorable"))
            .toList(),
        Stream.of(listLostRanges(tenant, state), listChainGaps(state), listDivergences(state))
            .flatMap(List::stream)
            .sorted(Comparator.comparing(GapSpan::from))
            .toList(),
        state.backups().stream()
            .filter(Backup::isFull)
            .map(full -> Span.of(full.started(), full.completed(), full.getReportedState().name()))
            .toList(),
        state.listBackups(page -> page.lastCut() >= from).stream()
            .filter(
                backup ->
                    !backup.isFull()
                        && backup.state() == Backup.State.COMPLETE
                        && backup.requireCut() >= from)
            .map(backup -> Instant.ofEpochMilli(backup.requireCut()))
            .toList());
  }

  /**
   * Adds to a promoted copy's timeline the cuts of its {@code origin} up to {@code syncPoint},
   * which a restore by name reaches, and the range between that and the copy's baseline.
   */
  public TimelineView prependOrigin(CatalogState origin, long syncPoint) {
    Stream<Span> earlier =
        listWindows(origin).stream()
            .filter(window -> window.from() <= syncPoint)
            .map(window -> Span.of(window.from(), Math.min(window.to(), syncPoint), "restorable"));
    GapSpan hole =
        GapSpan.of(
            syncPoint,
            restorable.isEmpty() ? Long.MAX_VALUE : restorable.get(0).from().toEpochMilli(),
            "baseline",
            null,
            "the promoted copy has no cut before its oldest backup");
    return new TimelineView(
        Stream.concat(earlier, restorable.stream()).toList(),
        Stream.concat(Stream.of(hole), gaps.stream()).toList(),
        fulls,
        incrementals);
  }

  /** Keeps an evenly spaced sample of at most {@code maxCount} incrementals. */
  public TimelineView limitIncrementals(int maxCount) {
    int groupSize = (incrementals.size() - 1) / maxCount + 1;
    return new TimelineView(
        restorable,
        gaps,
        fulls,
        Lists.partition(incrementals, Math.max(1, groupSize)).stream()
            .map(group -> group.get(group.size() - 1))
            .toList());
  }

  /** Leaves out the cuts of a deposed site, which are not the tenant's history. */
  private static List<Window> listWindows(CatalogState state) {
    RangeSet<Long> cuts = TreeRangeSet.create();
    Chains.listWindows(state).forEach(window -> cuts.add(Range.closed(window.from(), window.to())));
    state.controls().divergences().stream()
        .filter(range -> range.from() < range.to())
        .forEach(range -> cuts.remove(Range.open(range.from(), range.to())));
    state.controls().getFencing().offlinePeriods().stream()
        .filter(period -> period.from() < period.to())
        .forEach(period -> cuts.remove(Range.open(period.from(), period.to())));
    return cuts.asRanges().stream()
        .map(range -> new Window(range.lowerEndpoint(), range.upperEndpoint()))
        .toList();
  }

  private static List<GapSpan> listDivergences(CatalogState state) {
    return state.controls().divergences().stream()
        .filter(range -> range.from() < range.to())
        .map(
            range ->
                GapSpan.of(
                    range.from(),
                    range.to(),
                    Event.Type.PROMOTION.toString(),
                    null,
                    "the tenant's writes of this range are in the backups of " + range.branch()))
        .toList();
  }

  private static List<GapSpan> listLostRanges(TenantId tenant, CatalogState state) {
    List<GapSpan> spans = new ArrayList<>();
    for (Segment segment : state.log()) {
      Gap gap = segment.superseded() == null ? segment.gap() : segment.superseded().loss();
      if (gap == null) {
        continue;
      }
      GapSpan span =
          GapSpan.of(
              segment.getStartTime(tenant),
              segment.to(),
              gap.cause().getEventType().toString(),
              gap.id(),
              gap.message());
      GapSpan last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
      if (last != null
          && span.from().equals(last.to())
          && span.label().equals(last.label())
          && Objects.equals(span.id(), last.id())) {
        spans.set(
            spans.size() - 1,
            new GapSpan(last.from(), span.to(), last.label(), last.id(), last.message()));
      } else {
        spans.add(span);
      }
    }
    List<Window> windows = Chains.listWindows(state);
    return spans.stream().map(span -> extendToNextWindow(span, windows)).toList();
  }

  /** The log after a loss restores nothing until the cut of the next full. */
  private static GapSpan extendToNextWindow(GapSpan span, List<Window> windows) {
    long lossEnd = Objects.requireNonNull(span.to()).toEpochMilli();
    long to = Window.findNextCut(windows, lossEnd).orElse(Long.MAX_VALUE);
    return GapSpan.of(span.from().toEpochMilli(), to, span.label(), span.id(), span.message());
  }

  /** Lists the suspect ranges and the gaps of single tables. A later chain ends either. */
  private static List<GapSpan> listChainGaps(CatalogState state) {
    List<Chains.Chain> chains = Chains.listChains(state);
    NavigableSet<Long> anchorCuts = new TreeSet<>(Set.of(Long.MAX_VALUE));
    chains.forEach(chain -> anchorCuts.add(chain.anchor().requireCut()));
    List<GapSpan> spans = new ArrayList<>();
    for (Disproof disproof : state.conditions().disproofs()) {
      long to = anchorCuts.tailSet(disproof.anchorCut(), false).first();
      spans.add(GapSpan.of(disproof.provenTo(), to, "suspect", null, disproof.cause()));
    }
    for (Chains.Chain chain : chains) {
      long nextCut = anchorCuts.tailSet(chain.anchor().requireCut(), false).first();
      for (TableGap gap : chain.tableGaps()) {
        if (gap.from() < nextCut) {
          spans.add(
              GapSpan.of(
                  gap.from(),
                  Math.min(gap.to(), nextCut),
                  "one_table",
                  null,
                  "table " + gap.table() + ": " + gap.cause()));
        }
      }
    }
    return spans;
  }
}
