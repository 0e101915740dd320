package dev.tallow.tests.capture;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;

/** Delays calls like HDFS across a network. A round trip of zero turns all delays off. */
record NetworkModel(long roundTripMillis) {
  static final NetworkModel NONE = new NetworkModel(0);
  private static final long READ_BYTES_PER_SECOND = 50_000_000;
  private static final long WRITE_BYTES_PER_SECOND = 20_000_000;

  void awaitRoundTrips(int count) {
    sleepNanos(count * roundTripMillis * 1_000_000);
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
