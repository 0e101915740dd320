package dev.tallow.rpc.link;

import com.google.common.collect.EvictingQueue;
import dev.tallow.common.link.SenderReport;
import java.util.Collections;
import java.util.Queue;

/**
 * The round-trip time of a control connection. That connection carries no bulk data, so a time
 * above the minimum shows a queue in the network, and not in a socket buffer. Not thread-safe.
 */
final class RoundTripEstimator {
  /** The minimum covers one to two such periods, so it follows a change of route. */
  private static final long BASE_PERIOD_MILLIS = 10 * 60 * 1000;

  /** About 1.5 s of samples. Jitter and retransmissions delay some, and a standing queue all. */
  private static final int RECENT_SAMPLE_COUNT = 24;

  private final Queue<Long> recentSamples = EvictingQueue.create(RECENT_SAMPLE_COUNT);
  private long periodStart;
  private long periodMinimumMillis = Long.MAX_VALUE;
  private long baseMillis;
  private long recentMillis;
  private long delayedSampleCount;

  void recordSample(long roundTripMillis, long now) {
    periodMinimumMillis = Math.min(periodMinimumMillis, roundTripMillis);
    if (recentSamples.isEmpty() || Math.abs(now - periodStart) > BASE_PERIOD_MILLIS) {
      baseMillis = periodMinimumMillis;
      periodMinimumMillis = roundTripMillis;
      periodStart = now;
    }
    baseMillis = Math.min(baseMillis, roundTripMillis);
    delayedSampleCount =
        roundTripMillis > baseMillis + SenderReport.STANDING_QUEUE_MILLIS
            ? delayedSampleCount + 1
            : 0;
    recentSamples.add(roundTripMillis);
    recentMillis = Collections.min(recentSamples);
  }

  boolean hasSample() {
    return !recentSamples.isEmpty();
  }

  long getBaseMillis() {
    return baseMillis;
  }

  long getRecentMillis() {
    return recentMillis;
  }

  boolean hasStandingQueue() {
    return delayedSampleCount >= RECENT_SAMPLE_COUNT;
  }
}
