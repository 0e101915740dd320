package dev.tallow.tests.capture;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Delays calls like HDFS across a network. A round trip of zero turns all delays off.
 *
 * @param sigma of the log-normal factor of each delay; at 0.6, the slowest 1% take four medians
 */
record NetworkModel(long roundTripMillis, double sigma) {
  static final NetworkModel NONE = new NetworkModel(0, 0);

  private static final long READ_BYTES_PER_SECOND = 50_000_000;
  private static final long WRITE_BYTES_PER_SECOND = 20_000_000;

  void awaitRoundTrips(int count) {
    sleepNanos(drawNanos(count * roundTripMillis));
  }

  /** Draws a delay whose median is {@code medianMillis}. */
  long drawNanos(long medianMillis) {
    return (long)
        (medianMillis * 1e6 * Math.exp(ThreadLocalRandom.current().nextGaussian() * sigma));
  }

  void awaitRead(long byteCount) {
    sleepNanos(byteCount * 1_000_000_000 / READ_BYTES_PER_SECOND);
  }

  void awaitWrite(long byteCount) {
    sleepNanos(byteCount * 1_000_000_000 / WRITE_BYTES_PER_SECOND);
  }

  private void sleepNanos(long nanos) {
    if (roundTripMillis > 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nanos));
    }
  }
}
