package dev.tallow.common.link;

import java.time.Duration;

/** A sum of bytes in which each byte's weight decays exponentially. Not thread-safe. */
public final class RateMeter {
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

  public long getBytesPerSecond(long now) {
    return (long) (getWeightedBytes(now) * 1000 / decayMillis);
  }
}
