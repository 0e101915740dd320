package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ByteThrottleTest {
  @Test
  void raisedRateAppliesToBytesThatWereRequestedBefore() {
    AtomicInteger readCount = new AtomicInteger();
    ByteThrottle throttle =
        new ByteThrottle(() -> readCount.incrementAndGet() <= 4 ? 5_000 : 300_000_000);

    // At the first rate, these bytes would take 56 minutes.
    assertTimeoutPreemptively(
        Duration.ofMinutes(1),
        () -> {
          throttle.acquireBytes(16 << 20);
          throttle.acquireBytes(1);
        });
  }

  @Test
  void bytesDoNotExceedTheRate() throws Exception {
    Stopwatch stopwatch = Stopwatch.createStarted();

    new ByteThrottle(() -> 10_000).acquireBytes(10_000);

    assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofMillis(890));
  }
}
