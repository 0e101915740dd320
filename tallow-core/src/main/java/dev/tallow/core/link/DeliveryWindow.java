package dev.tallow.core.link;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Limits the bytes between a grant and the report of their delivery to the measured delivery rate
 * times a fixed horizon. On a link that is slower than configured, the queue in socket buffers and
 * routers therefore stays near 150 ms, and the rest waits in Tallow, where priorities apply. On a
 * link with spare capacity the horizon exceeds the feedback delay, so the window grows.
 */
final class DeliveryWindow {
  private static final long MIN_WINDOW_BYTES = 32 << 10;
  private static final long INITIAL_RATE = 512 << 10;
  private static final long SLACK_MILLIS = 350;
  private static final long MAX_ROUND_TRIP_MILLIS = 1000;
  private static final long SAMPLE_MILLIS = 250;
  private static final int SAMPLE_COUNT = 8;

  private final Deque<Long> rateSamples = new ArrayDeque<>(List.of(INITIAL_RATE));
  private long rate = INITIAL_RATE;
  private long baseRoundTripMillis = -1;
  private long sampleStart;
  private long sampleBytes;
  private boolean sampleSaturated;

  void recordDelivery(long byteCount, long roundTripMillis) {
    sampleBytes += byteCount;
    // Near the minimum window nothing queues, so a longer round trip means a longer route.
    if (baseRoundTripMillis < 0
        || roundTripMillis < baseRoundTripMillis
        || getBytes() < 2 * MIN_WINDOW_BYTES) {
      baseRoundTripMillis = Math.min(roundTripMillis, MAX_ROUND_TRIP_MILLIS);
    }
  }

  /**
   * Ends the sample when it is due. A sample lowers the estimate only if demand was unmet
   * throughout and the link was not cut.
   */
  void advance(long now, boolean demandUnmet) {
    sampleSaturated &= demandUnmet;
    long elapsedMillis = now - sampleStart;
    if (elapsedMillis >= 0 && elapsedMillis < SAMPLE_MILLIS) {
      return;
    }
    long sample = sampleBytes * 1000 / elapsedMillis;
    if (sample > rate || (sampleSaturated && sample > 0)) {
      rateSamples.addLast(sample);
      if (rateSamples.size() > SAMPLE_COUNT) {
        rateSamples.removeFirst();
      }
      rate = Collections.max(rateSamples);
    }
    sampleStart = now;
    sampleBytes = 0;
    sampleSaturated = true;
  }

  long getRate() {
    return rate;
  }

  /** The feedback takes two round trips: grant, data, acknowledgement, report. */
  long getBytes() {
    return Math.max(MIN_WINDOW_BYTES, rate * (2 * baseRoundTripMillis + SLACK_MILLIS) / 1000);
  }
}
