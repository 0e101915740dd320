package dev.tallow.workload;

import com.google.common.math.LongMath;
import java.time.Duration;

/**
 * The bounds that a copy of a tenant must satisfy, in epoch milliseconds.
 *
 * @param requiredBefore every write acknowledged before this time must be present
 * @param forbiddenAfter no write begun after this time may be present
 */
public record Cut(long requiredBefore, long forbiddenAfter) {
  /** Returns the bounds of a restore to {@code time}. */
  public static Cut at(long time) {
    return new Cut(time, time);
  }

  /** Returns the bounds of a standby, which may be ahead of the sync point that it reported. */
  public static Cut atLeast(long syncPoint) {
    return new Cut(syncPoint, Long.MAX_VALUE);
  }

  /** Widens both bounds, for clients and servers that do not share a clock. */
  public Cut withClockUncertainty(Duration uncertainty) {
    long millis = uncertainty.toMillis();
    return new Cut(requiredBefore - millis, LongMath.saturatedAdd(forbiddenAfter, millis));
  }

  /** Tests a write's acknowledgement time, which is {@link Long#MAX_VALUE} if there was none. */
  public boolean requires(long acknowledgedTime) {
    return acknowledgedTime < requiredBefore;
  }

  public boolean permits(long beginTime) {
    return beginTime <= forbiddenAfter;
  }
}
