package dev.tallow.common.link;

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

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final IntSupplier serverCount;
  private final ByteThrottle throttle = new ByteThrottle(this::getBytesPerSecond);

  public ReturnBudget(Supplier<Settings> settings, InstantSource clock, IntSupplier serverCount) {
    this.clock = clock;
    this.settings = settings;
    this.serverCount = serverCount;
  }

  /** Returns the most bytes to send at once, which bounds the delay of an acknowledgement. */
  public int getSliceBytes() {
    return throttle.getSliceBytes();
  }

  /**
   * Blocks until {@code byteCount} more bytes fit the budget. A changed setting applies at once.
   */
  public void acquireBytes(long byteCount) throws InterruptedIOException {
    throttle.acquireBytes(byteCount);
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
    return total / Math.max(1, serverCount.getAsInt());
  }
}
