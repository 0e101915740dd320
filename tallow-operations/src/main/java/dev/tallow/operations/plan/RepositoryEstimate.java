package dev.tallow.operations.plan;

import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.FullSettings;
import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * One tenant's share of the repository once its retention is filled.
 *
 * @param maxBytes if the writes between two fulls touch every chunk
 * @param minBytes if they touch as few chunks as possible
 */
record RepositoryEstimate(double maxBytes, double minBytes, double fileCount) {
  /** The raw size of a part of compacted log. */
  private static final double LOG_PART_BYTES = 64 << 20;

  /** Recent commits, the checkpoint and the key. */
  private static final int CATALOG_FILE_COUNT = 40;

  static RepositoryEstimate of(TenantUsage tenant, Settings settings) {
    String name = tenant.name();
    double retention = CapacityPlan.toSeconds(settings.get(PolicySettings.RETENTION, name));
    double interval = CapacityPlan.toSeconds(settings.get(PolicySettings.FULL_INTERVAL, name));
    // The start of the window needs the full before it, and the log since that full. The
    // newest full is stored before the oldest expires.
    double logSeconds = retention + interval;
    List<Map.Entry<Double, Double>> fullCountsByInterval =
        List.of(
            Map.entry(interval, Math.floor(retention / interval) + 1),
            describeKeep(7, settings.get(PolicySettings.KEEP_WEEKLY, name)),
            describeKeep(30, settings.get(PolicySettings.KEEP_MONTHLY, name)),
            describeKeep(365, settings.get(PolicySettings.KEEP_YEARLY, name)));
    double storedRate = tenant.log().storedRate();
    double fullBytes = (double) tenant.tables().storedBytes();
    double fullCount = 1;
    double changedBytes = 0;
    for (Map.Entry<Double, Double> fulls : fullCountsByInterval) {
      fullCount += fulls.getValue();
      changedBytes += fulls.getValue() * Math.min(fullBytes, storedRate * fulls.getKey());
    }
    double copyCount = storedRate > 0 ? fullCount : 1;
    return new RepositoryEstimate(
        storedRate * logSeconds + copyCount * fullBytes,
        storedRate * logSeconds + fullBytes + changedBytes,
        CATALOG_FILE_COUNT
            + fullCount
            + copyCount * Math.ceil(fullBytes / settings.get(FullSettings.PACK_SIZE))
            + (storedRate > 0 ? computeSegmentCount(logSeconds, settings) : 0)
            + tenant.log().rawRate() * logSeconds / LOG_PART_BYTES);
  }

  /** Each level of compaction holds, on average, half of the segments that it merges. */
  private static double computeSegmentCount(double logSeconds, Settings settings) {
    double sealCount =
        logSeconds / CapacityPlan.toSeconds(settings.get(CaptureSettings.SEAL_INTERVAL));
    int fanIn = settings.get(CatalogSettings.COMPACTION_FAN_IN);
    return sealCount <= fanIn ? sealCount : fanIn / 2.0 * Math.log(sealCount) / Math.log(fanIn);
  }

  private static Map.Entry<Double, Double> describeKeep(int intervalDays, int fullCount) {
    return Map.entry(CapacityPlan.toSeconds(Duration.ofDays(intervalDays)), (double) fullCount);
  }
}
