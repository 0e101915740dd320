package dev.tallow.source.spool;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/** Chooses the tenant that gives up log when the segments' budget is full. */
final class EvictionOrder {
  private EvictionOrder() {}

  /**
   * Among the tenants over an equal share of {@code budgetBytes}, returns the one with the lowest
   * priority, then the longest target, then the most bytes. The largest holder is always a
   * candidate.
   */
  static Optional<String> selectVictim(
      Map<String, Long> bytesByTenant, long budgetBytes, Settings settings) {
    LongSummaryStatistics sizes =
        bytesByTenant.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return bytesByTenant.entrySet().stream()
        .filter(
            entry ->
                entry.getValue() > budgetBytes / sizes.getCount()
                    || entry.getValue() == sizes.getMax())
        .max(
            Comparator.<Map.Entry<String, Long>>comparingLong(
                    entry -> -(long) settings.get(PolicySettings.PRIORITY, entry.getKey()))
                .thenComparing(entry -> settings.get(PolicySettings.TARGET, entry.getKey()))
                .thenComparing(Map.Entry::getValue))
        .map(Map.Entry::getKey);
  }
}
