package dev.tallow.common.link;

import java.time.Duration;

/** A sum of bytes in which each byte's weight decays exponentially. Not thread-safe. */
public final class RateMeter {
  /** The shortest measurement, as a fraction of the decay time. */
  private static final double MIN_WARM_UP = 0.2;

  private final double decayMillis;
  private double byteCount;
  private long time;

  public RateMeter(Duration decayTime) {
    this.decayMillis = decayTime.toMillis();
  }

  public void add(long bytes, long now) {
    byteCount = getWeightedBytes(now) + bytes;
    time = now;
  }

  public double getWeightedBytes(long now) {
    return byteCount * Math.exp(-Math.max(0, now - time) / decayMillis);
  }

  /** Returns the rate of a meter that received nothing before {@code start}. */
  public long getBytesPerSecond(long now, long start) {
    return (long)
        (getBytesPerSecond(now) / -Math.expm1(-Math.max(MIN_WARM_UP, (now - start) / decayMillis)));
  }

  public void reset() {
    byteCount = 0;
  }

  public long getBytesPerSecond(long now) {
    return (long) (getWeightedBytes(now) * 1000 / decayMillis);
  }
}
