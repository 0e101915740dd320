package dev.tallow.common.link;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;

/**
 * Limits the bytes between a grant and the report of their delivery to the measured delivery rate
 * times a fixed horizon. On a link that is slower than configured, the queue in socket buffers and
 * routers therefore stays near 200 ms, and the rest waits in Tallow, where priorities apply. On a
 * link with spare capacity the horizon exceeds the feedback delay, so the window grows.
 */
final class DeliveryWindow {
  private static final long MIN_WINDOW_BYTES = 32 << 10;
  private static final long INITIAL_RATE = 512 << 10;
  private static final long SLACK_MILLIS = 350;
  private static final long MAX_ROUND_TRIP_MILLIS = 1000;
  private static final long SAMPLE_MILLIS = 250;
  private static final long QUEUE_THRESHOLD_MILLIS = 22;
  private static final int SAMPLE_COUNT = 8;
  private static final int BACKOFF_DIVISOR = 8;
  private static final double MAX_GAIN = 2.5;
  private static final int STANDING_QUEUE_SAMPLE_COUNT = 3;
  private static final double GAIN_INCREASE = 1.1;
  private static final double GAIN_DECREASE = 0.8;

  private final Deque<Long> rateSamples = new ArrayDeque<>(List.of(INITIAL_RATE));
  private long rate = INITIAL_RATE;

  /** The estimate after the last sample with deliveries. */
  private long confirmedRate = INITIAL_RATE;

  private long baseRoundTripMillis = -1;
  private long sampleStart;
  private long sampleBytes;
  private boolean sampleSaturated;
  private long sampleRoundTripMillis = Long.MAX_VALUE;

  /** Whether a queue persisted through the last sample; a single late report does not count. */
  private boolean queueing;

  /**
   * Enlarges the window while the network has no queue. Outstanding bytes then wait for connections
   * that packet loss slows, and must not keep credit from the other connections.
   */
  private double gain = 1;

  private long delayedSampleCount;
  private boolean sampleWindowFull;

  /** Records that the window, and not the budget, kept a demand waiting. */
  void recordWindowFull() {
    sampleWindowFull = true;
  }

  /** {@code isNetworkEmpty} is whether no agent has bytes in flight. */
  void recordDelivery(long byteCount, long roundTripMillis, boolean isNetworkEmpty) {
    sampleBytes += byteCount;
    // Near the minimum window or without data nothing queues, so a longer round trip means a longer
    // route.
    if (baseRoundTripMillis < 0
        || isNetworkEmpty
        || roundTripMillis < baseRoundTripMillis
        || getBytes() < 2 * MIN_WINDOW_BYTES) {
      baseRoundTripMillis = Math.min(roundTripMillis, MAX_ROUND_TRIP_MILLIS);
    }
    if (byteCount > 0) {
      sampleRoundTripMillis = Math.min(sampleRoundTripMillis, roundTripMillis);
    }
  }

  /**
   * Ends the sample when it is due. A sample lowers the estimate only if demand was unmet
   * throughout, and an empty one only behind a queue.
   */
  void advance(long now, boolean demandUnmet) {
    sampleSaturated &= demandUnmet;
    long elapsedMillis = now - sampleStart;
    if (elapsedMillis >= 0 && elapsedMillis < SAMPLE_MILLIS) {
      return;
    }
    long sample = sampleBytes * 1000 / elapsedMillis;
    if (sampleBytes > 0) {
      queueing = isDelayed(sampleRoundTripMillis);
      boolean delayed =
          sampleRoundTripMillis > baseRoundTripMillis + SenderReport.STANDING_QUEUE_MILLIS;
      delayedSampleCount = delayed ? delayedSampleCount + 1 : 0;
      if (delayedSampleCount >= STANDING_QUEUE_SAMPLE_COUNT) {
        gain = Math.max(1, gain * GAIN_DECREASE);
      } else if (sampleWindowFull && !delayed) {
        gain = Math.min(MAX_GAIN, gain * GAIN_INCREASE);
      }
    }

    if (sample > rate || (sampleSaturated && (sample > 0 || queueing))) {
      rateSamples.addLast(sample);
      if (rateSamples.size() > SAMPLE_COUNT) {
        rateSamples.removeFirst();
      }
      // Behind a queue, reports arrive in bursts, and the maximum would overestimate the rate.
      rate =
          queueing
              ? rateSamples.stream().mapToLong(Long::longValue).sum() / rateSamples.size()
              : Collections.max(rateSamples);
    }
    if (sampleBytes > 0) {
      confirmedRate = rate;
    }
    sampleStart = now;
    sampleBytes = 0;
    sampleRoundTripMillis = Long.MAX_VALUE;
    sampleSaturated = demandUnmet;
    sampleWindowFull = false;
  }

  /**
   * Handles an agent that fell silent with {@code outstandingBytes}. If they were much of the
   * window, its reports may be queued behind them on a link that slowed sharply. An outage silences
   * all agents, and lowers the estimate only once.
   */
  void recordSilence(long outstandingBytes) {
    if (outstandingBytes > getBytes() / BACKOFF_DIVISOR) {
      rate = confirmedRate / BACKOFF_DIVISOR;
      rateSamples.clear();
      rateSamples.add(rate);
    }
  }

  /**
   * Returns the rate at which to grant. A window that is granted at once holds the reports back
   * behind its data, and the link then idles for a round trip.
   */
  long getPacingRate() {
    return Math.max(MIN_WINDOW_BYTES, queueing ? rate * 5 / 4 : rate * 3);
  }

  /** Whether {@code roundTripMillis} includes a queue. */
  boolean isDelayed(long roundTripMillis) {
    return roundTripMillis > baseRoundTripMillis + QUEUE_THRESHOLD_MILLIS;
  }

  boolean isQueueing() {
    return queueing;
  }

  long getBaseRoundTripMillis() {
    return baseRoundTripMillis;
  }

  long getRate() {
    return rate;
  }

  /** The feedback takes two round trips: grant, data, acknowledgement, report. */
  long getBytes() {
    return Math.max(
        MIN_WINDOW_BYTES, (long) (gain * rate * (2 * baseRoundTripMillis + SLACK_MILLIS) / 1000));
  }
}
