package dev.tallow.operations.monitor;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How much of a time range each tenant spent inside its recovery-point target.
 *
 * @param tenants worst first
 * @param problems parts of the history that are unreadable, and so count as not observed
 */
public record ComplianceReport(
    Instant from, Instant to, List<Tenant> tenants, List<String> problems) {
  /**
   * One tenant.
   *
   * @param observedSeconds the part of the range in which it was protected and history exists
   * @param worstAgeSeconds an upper bound, over the hourly periods that overlap the range
   */
  public record Tenant(
      String name,
      String id,
      double compliancePercent,
      long targetSeconds,
      double observedSeconds,
      double missedSeconds,
      double worstAgeSeconds,
      List<Miss> misses) {}

  /** A range in which the recovery point was older than the target. */
  public record Miss(Instant from, Instant to) {}

  /** Computes the report on {@code tenant}, a namespace or a tenant id, or on all if it is null. */
  public static ComplianceReport compute(
      HistoryStore store, long from, long to, @Nullable String tenant) throws IOException {
    if (from >= to) {
      throw new ConfigException(
          "the report's start %s must precede its end %s"
              .formatted(Instant.ofEpochMilli(from), Instant.ofEpochMilli(to)));
    }
    Map<String, Totals> totals = new TreeMap<>();
    List<String> problems = new ArrayList<>();
    NavigableMap<Long, Long> periods = store.listPeriods();
    for (Map.Entry<Long, Long> period : periods.entrySet()) {
      long start = Math.max(from, period.getKey());
      long nextStart = Objects.requireNonNullElse(periods.higherKey(period.getKey()), to);
      long end = Math.min(Math.min(to, nextStart), period.getValue());
      if (start >= end) {
        continue;
      }
      try {
        store
            .readPeriod(period.getKey(), period.getValue())
            .tracks()
            .forEach(
                (id, track) ->
                    totals.computeIfAbsent(id, key -> new Totals()).add(track, start, end));
      } catch (CorruptObjectException e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    }
    List<Tenant> tenants =
        totals.entrySet().stream()
            .filter(entry -> entry.getValue().observedMillis > 0)
            .map(entry -> entry.getValue().summarize(TenantId.parse(entry.getKey())))
            .filter(row -> tenant == null || tenant.equals(row.name()) || tenant.equals(row.id()))
            .sorted(
                Comparator.comparingDouble(Tenant::compliancePercent)
                    .thenComparingDouble(row -> -row.worstAgeSeconds()))
            .toList();
    return new ComplianceReport(
        Instant.ofEpochMilli(from), Instant.ofEpochMilli(to), tenants, problems);
  }

  private static final class Totals {
    private final RangeSet<Long> misses = TreeRangeSet.create();
    private long observedMillis;
    private long worstAgeMillis;
    private long targetMillis;

    void add(HistoryPeriod.Track track, long from, long to) {
      RangeSet<Long> missed = clipSpans(track.misses(), from, to);
      misses.addAll(missed);
      observedMillis += sumMillis(clipSpans(track.observed(), from, to));
      targetMillis = track.targetMillis();
      long bound = missed.isEmpty() ? track.getCompliantAgeBound() : Long.MAX_VALUE;
      worstAgeMillis = Math.max(worstAgeMillis, Math.min(bound, track.worstAgeMillis()));
    }

    Tenant summarize(TenantId id) {
      long missedMillis = sumMillis(misses);
      return new Tenant(
          id.name(),
          id.toString(),
          // Rounded down, so that only a tenant without a miss has 100.
          (observedMillis - missedMillis) * 100_000 / observedMillis / 1000.0,
          targetMillis / 1000,
          observedMillis / 1000.0,
          missedMillis / 1000.0,
          worstAgeMillis / 1000.0,
          misses.asRanges().stream()
              .map(
                  miss ->
                      new Miss(
                          Instant.ofEpochMilli(miss.lowerEndpoint()),
                          Instant.ofEpochMilli(miss.upperEndpoint())))
              .toList());
    }

    private static RangeSet<Long> clipSpans(List<HistoryPeriod.Span> spans, long from, long to) {
      RangeSet<Long> ranges = TreeRangeSet.create();
      spans.forEach(span -> ranges.add(Range.closedOpen(span.from(), span.to())));
      return ranges.subRangeSet(Range.closedOpen(from, to));
    }

    private static long sumMillis(RangeSet<Long> ranges) {
      return ranges.asRanges().stream()
          .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
          .sum();
    }
  }
}
