package dev.tallow.common.link;

import com.google.common.util.concurrent.RateLimiter;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.RefusedException;
import java.io.InterruptedIOException;
import java.time.InstantSource;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Paces the bulk data that one server sends to the source site: restores and failbacks. That
 * direction also carries the log's acknowledgements and credit, so it must never be saturated. Each
 * live server has an equal share. Thread-safe.
 */
public final class ReturnBudget {
  private static final int DEFAULT_DIVISOR = 2;
  private static final int SLICES_PER_SECOND = 10;
  private static final int MAX_SLICE_BYTES = 1 << 20;

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final IntSupplier serverCount;
  private final RateLimiter limiter = RateLimiter.create(1);

  public ReturnBudget(Supplier<Settings> settings, InstantSource clock, IntSupplier serverCount) {
    this.clock = clock;
    this.settings = settings;
    this.serverCount = serverCount;
  }

  /** Returns the most bytes to send at once, which bounds the delay of an acknowledgement. */
  public int getSliceBytes() {
    return (int) Math.min(MAX_SLICE_BYTES, Math.max(1, getBytesPerSecond() / SLICES_PER_SECOND));
  }

  /**
   * Blocks until {@code byteCount} more bytes fit the budget. A changed setting applies at once.
   */
  public void acquireBytes(long byteCount) throws InterruptedIOException {
    for (long remaining = byteCount; remaining > 0; ) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("interrupted while waiting for link.return-bandwidth");
      }
      int slice = (int) Math.min(remaining, getSliceBytes());
      limiter.setRate((double) getBytesPerSecond());
      limiter.acquire(slice);
      remaining -= slice;
    }
  }

  private long getBytesPerSecond() {
    Settings current = settings.get();
    long total =
        current
            .find(LinkSettings.RETURN_BANDWIDTH)
            .or(
                () ->
                    current
                        .find(LinkSettings.BANDWIDTH)
                        .map(schedule -> schedule.getRate(clock.millis()) / DEFAULT_DIVISOR))
            .orElseThrow(
                () ->
                    new RefusedException(
                        "sending to the source site needs link.return-bandwidth or link.bandwidth in the servers' configuration"));
    return Math.max(1, total / Math.max(1, serverCount.getAsInt()));
  }
}
