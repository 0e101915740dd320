package dev.tallow.agent.capture;

import com.google.common.primitives.Longs;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.Settings;
import java.time.Duration;
import java.time.InstantSource;
import java.util.function.Supplier;

/**
 * When one shard's passes start: at multiples of the interval on the reference clock, because the
 * shard with the oldest sample sets a tenant's resolved time, and at once for a barrier.
 * Thread-safe.
 */
final class PassSchedule {
  private static final int BARRIER_PASS_COUNT = 2;

  /** Bounds the cost of a rolling restart, in which regions open all the time. */
  private static final int MAX_BARRIERS_PER_INTERVAL = 2;

  private static final int LARGE_SERVER_COUNT = 250;
  private static final int LARGE_TENANT_COUNT = 1000;

  private final Supplier<Duration> interval;
  private final InstantSource clock;
  private long startTime;
  private int requestedPassCount;
  private long barrierTick;
  private int barrierCount;

  PassSchedule(Supplier<Duration> interval, InstantSource clock) {
    this.interval = interval;
    this.clock = clock;
  }

  /**
   * Returns {@code capture.interval}, whose default doubles for a large site to halve its calls.
   */
  static Duration selectInterval(Settings settings, int serverCount, int tenantCount) {
    boolean isLarge = serverCount > LARGE_SERVER_COUNT || tenantCount > LARGE_TENANT_COUNT;
    boolean isDefault = !settings.getTexts().containsKey(CaptureSettings.INTERVAL.key());
    return settings.get(CaptureSettings.INTERVAL).multipliedBy(isLarge && isDefault ? 2 : 1);
  }

  /** Returns whether the request is accepted, so that the caller must wake the shard's job. */
  synchronized boolean requestBarrier() {
    if (requestedPassCount == BARRIER_PASS_COUNT) {
      return false;
    }
    long tick = clock.millis() / interval.get().toMillis();
    barrierCount = tick == barrierTick ? barrierCount + 1 : 1;
    barrierTick = tick;
    if (barrierCount > MAX_BARRIERS_PER_INTERVAL) {
      return false;
    }
    requestedPassCount = BARRIER_PASS_COUNT;
    return true;
  }

  synchronized void recordStart() {
    startTime = clock.millis();
    requestedPassCount = Math.max(0, requestedPassCount - 1);
  }

  /** Returns the time from the end of a pass to the next, so slow storage adds nothing to it. */
  synchronized Duration computeDelay() {
    if (requestedPassCount > 0) {
      return Duration.ZERO;
    }
    long intervalMillis = interval.get().toMillis();
    // A pass that starts slightly early counts as that of the next multiple.
    long tick = Math.floorDiv(startTime + intervalMillis / 8, intervalMillis);
    return Duration.ofMillis(
        Longs.constrainToRange(
            (tick + 1) * intervalMillis - clock.millis(),
            intervalMillis / 16,
            intervalMillis + intervalMillis / 8));
  }
}
