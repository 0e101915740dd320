package dev.tallow.hbase.wal;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Ranks DataNodes by how recently they answered much slower than the others. A pass waits for the
 * slowest of its WALs, and a host that is short of CPU time stays so for minutes. Thread-safe.
 */
final class SlowReplicas {
  private static final int SLOW_FACTOR = 3;

  /** A shorter delay is not worth the connections to another replica. */
  private static final long MIN_SLOW_NANOS = Duration.ofMillis(15).toNanos();

  /** Each call moves the estimate of the median by this factor, towards its latency. */
  private static final double MEDIAN_STEP = 1.05;

  private final Map<String, Long> ranksByAddress = new HashMap<>();
  private double medianNanos = (double) MIN_SLOW_NANOS / SLOW_FACTOR;
  private long slowCount;

  /** {@code latencyNanos} is that of a call whose cost does not depend on the data. */
  synchronized void recordLatency(String address, long latencyNanos) {
    if (latencyNanos > Math.max(MIN_SLOW_NANOS, SLOW_FACTOR * medianNanos)) {
      ranksByAddress.put(address, ++slowCount);
    }
    medianNanos =
        latencyNanos > medianNanos ? medianNanos * MEDIAN_STEP : medianNanos / MEDIAN_STEP;
  }

  /** The replica with the least rank is read first. */
  synchronized long getRank(String address) {
    return ranksByAddress.getOrDefault(address, 0L);
  }
}
