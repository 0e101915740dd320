package dev.tallow.common.work;

import java.time.InstantSource;

/** Tells whether a sequence of storage calls took long enough to suspect a pause of the process. */
public record PauseDetector(InstantSource clock, long startTime) {
  private static final long THRESHOLD_MILLIS = 250;

  public PauseDetector(InstantSource clock) {
    this(clock, clock.millis());
  }

  public boolean hasPaused() {
    return Math.abs(clock.millis() - startTime) > THRESHOLD_MILLIS;
  }
}
