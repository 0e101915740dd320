package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.hadoop.hbase.regionserver.FlushLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.Region;
import org.slf4j.LoggerFactory;

/**
 * Flushes the largest standby regions well before a RegionServer's MemStores are full. HBase begins
 * at 95% of their limit, with one region at a time, and blocks all writes at 100%. A few seconds of
 * log fill that margin, so every standby would stop for each slow flush. Thread-safe.
 */
final class EarlyFlusher {
  /** As a fraction of the size at which HBase begins. */
  private static final double MIN_FLUSH_PRESSURE = 0.75;

  /** HBase's default number of flush threads. */
  private static final int MAX_FLUSH_COUNT = 2;

  private final Set<Region> standbyRegions =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** Declares a region to which an applier writes. No other is flushed. */
  void addRegion(Region region) {
    standbyRegions.add(region);
  }

  /**
   * A region stays among the largest until its flush ends, and ignores further requests meanwhile.
   * A much smaller one is left alone, because it would free little and add a file.
   */
  void requestFlushes(double flushPressure, List<? extends Region> onlineRegions) {
    if (flushPressure < MIN_FLUSH_PRESSURE) {
      return;
    }
    List<Map.Entry<Region, Long>> largest =
        onlineRegions.stream()
            .map(region -> Map.<Region, Long>entry(region, region.getMemStoreHeapSize()))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(MAX_FLUSH_COUNT)
            .toList();
    for (Map.Entry<Region, Long> entry : largest) {
      if (standbyRegions.contains(entry.getKey())
          && entry.getValue() > largest.get(0).getValue() / 2) {
        try {
          entry.getKey().requestFlush(FlushLifeCycleTracker.DUMMY);
        } catch (IOException e) {
          LoggerFactory.getLogger(EarlyFlusher.class)
              .warn("cannot request a flush of {}", entry.getKey(), e);
        }
      }
    }
  }
}
