package dev.tallow.common.work;

import com.google.common.collect.Comparators;
import java.time.Duration;

/** The retry policy: a delay that doubles with each consecutive failure, up to {@code maxDelay}. */
public record Backoff(Duration firstDelay, Duration maxDelay) {
  private static final int MAX_DOUBLING_COUNT = 30;

  /** Returns the delay after {@code failureCount} consecutive failures; zero after none. */
  public Duration getDelay(int failureCount) {
    return failureCount <= 0
        ? Duration.ZERO
        : Comparators.min(
            maxDelay,
            firstDelay.multipliedBy(1L << Math.min(failureCount - 1, MAX_DOUBLING_COUNT)));
  }
}
