package dev.tallow.rpc.link;

import com.google.common.primitives.Longs;

/**
 * The number of data connections that an agent uses to one server. Random packet loss limits each
 * CUBIC connection, to about 8 Mbps at 0.1% and 60 ms, so the number grows while credited data
 * waits for a connection. A standing queue shows that the network is full instead, and the number
 * falls. See journal/link-packet-loss.md. Not thread-safe.
 */
final class StripeLimit {
  private static final int MIN_COUNT = 2;
  private static final int MAX_INITIAL_COUNT = 32;
  private static final int MAX_COUNT = 640;

  /** The limit starts at one connection for each 50 Mbps of {@code link.bandwidth}. */
  private static final long INITIAL_BYTES_PER_SECOND = 6_250_000;

  /** It grows to at most one connection for each 1.25 Mbps. */
  private static final long MIN_BYTES_PER_SECOND = 156_250;

  /**
   * New connections need this many round trips for their handshakes and part of TCP's slow start.
   */
  private static final int GROWTH_ROUND_TRIP_COUNT = 6;

  private static final long INTERVAL_MILLIS = 250;
  private static final double GROWTH_FACTOR = 2;
  private static final double SHRINK_FACTOR = 0.96;

  private double count;
  private long intervalStart;
  private int sampleCount;
  private int saturatedCount;

  /** What limits a server's data at one moment. */
  enum Constraint {
    CONNECTIONS,
    NETWORK,
    /** Credit, demand, or a queue that may be jitter. */
    OTHER
  }

  int getCount() {
    return (int) count;
  }

  /** Takes a sample; {@code bandwidth} is in bytes per second. */
  void recordSample(Constraint constraint, long bandwidth, long roundTripMillis, long now) {
    sampleCount++;
    saturatedCount += constraint == Constraint.CONNECTIONS ? 1 : 0;
    long elapsedMillis = Math.abs(now - intervalStart);
    if (constraint == Constraint.NETWORK && elapsedMillis >= INTERVAL_MILLIS) {
      startInterval(SHRINK_FACTOR, now);
    } else if (elapsedMillis >= INTERVAL_MILLIS + GROWTH_ROUND_TRIP_COUNT * roundTripMillis) {
      startInterval(saturatedCount * 3 >= sampleCount * 2 ? GROWTH_FACTOR : 1, now);
    }
    long minimum =
        Longs.constrainToRange(bandwidth / INITIAL_BYTES_PER_SECOND, MIN_COUNT, MAX_INITIAL_COUNT);
    long maximum = Longs.constrainToRange(bandwidth / MIN_BYTES_PER_SECOND, MIN_COUNT, MAX_COUNT);
    count = Math.max((double) minimum, Math.min((double) maximum, count));
  }

  /** Lowers the limit to the number of connections that proved sufficient or possible. */
  void lowerTo(int connectionCount) {
    count = Math.min(count, connectionCount);
  }

  private void startInterval(double factor, long now) {
    count *= factor;
    intervalStart = now;
    sampleCount = 0;
    saturatedCount = 0;
  }
}
