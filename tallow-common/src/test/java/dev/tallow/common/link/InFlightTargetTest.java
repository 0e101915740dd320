package dev.tallow.common.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightTargetTest {
  private static final long BANDWIDTH = 100_000_000;
  private static final long ROUND_TRIP_BYTES = 6_000_000;

  private final InFlightTarget target = new InFlightTarget();
  private long now = 1_000_000;

  /** Returns a full's slowdown after {@code seconds} with three round trips of bytes in flight. */
  private double measureSlowdown(int seconds, boolean hasQueue) {
    double slowdown = 0;
    for (long end = now + seconds * 1000L; now < end; now += 50) {
      if (hasQueue) {
        target.recordQueue(now);
      }
      slowdown = target.updateSlowdown(Lane.FULL, 3 * ROUND_TRIP_BYTES, BANDWIDTH, 60, now);
    }
    return slowdown;
  }

  @Test
  void bytesInFlightSlowAFullOnlyWhileTheNetworkHasAQueue() {
    assertThat(measureSlowdown(10, true)).isGreaterThan(2);
    assertThat(measureSlowdown(4, false)).isEqualTo(1);
    assertThat(measureSlowdown(1, true)).isGreaterThan(2);
  }
}
