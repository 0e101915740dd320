package dev.tallow.common.link;

import com.google.common.util.concurrent.RateLimiter;
import java.io.InterruptedIOException;
import java.util.function.LongSupplier;

/**
 * Limits bytes per second to a rate that may change. A {@link RateLimiter} keeps what was reserved
 * at an earlier rate, so this reserves a tenth of a second at a time. Thread-safe.
 */
public final class ByteThrottle {
  private static final int SLICES_PER_SECOND = 10;
  private static final int MAX_SLICE_BYTES = 1 << 20;

  private final LongSupplier bytesPerSecond;
  private final RateLimiter limiter = RateLimiter.create(1);

  public ByteThrottle(LongSupplier bytesPerSecond) {
    this.bytesPerSecond = () -> Math.max(1, bytesPerSecond.getAsLong());
  }

  /** Returns the most bytes that one reservation takes. */
  public int getSliceBytes() {
    return (int)
        Math.min(MAX_SLICE_BYTES, Math.max(1, bytesPerSecond.getAsLong() / SLICES_PER_SECOND));
  }

  /** Blocks until {@code byteCount} more bytes fit the rate. */
  public void acquireBytes(long byteCount) throws InterruptedIOException {
    for (long remaining = byteCount; remaining > 0; ) {
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException(
            "interrupted while %d bytes waited for a rate limit".formatted(remaining));
      }
      int slice = (int) Math.min(remaining, getSliceBytes());
      limiter.setRate((double) bytesPerSecond.getAsLong());
      limiter.acquire(slice);
      remaining -= slice;
    }
  }
}
