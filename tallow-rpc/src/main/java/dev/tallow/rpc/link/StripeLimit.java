package dev.tallow.rpc.link;

import com.google.common.primitives.Longs;

/**
 * The number of data connections that an agent uses to one server. Random packet loss limits each
 * CUBIC connection, to about 8 Mbps at 0.1% and 60 ms, so the number grows while credited data
 * waits for a connection.
 *
 * <p>A raised round trip may mean that the network is full, but jitter and busy hosts raise it too.
 * It therefore only makes growth conditional on a higher rate, and lowers the number as long as the
 * rate holds. See journal/link-packet-loss.md. Not thread-safe.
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
  private static final double SHRINK_FACTOR = 0.9;

  /** A probe is kept if it raises the rate by this factor. */
  private static final double MIN_PROBE_GAIN = 1.25;

  /** After a failed probe, shrinking stops below this fraction of the rate before it. */
  private static final double HELD_RATE_FRACTION = 0.9;

  private static final long HOLD_MILLIS = 20_000;

  private Phase phase = Phase.READY;
  private double count;
  private double countBeforeProbe;
  private double rateBeforeProbe;
  private long holdStart;
  private Interval interval = new Interval(0);

  /**
   * Growth behind a queue is a probe: READY becomes SETTLING, then MEASURING, then READY if the
   * rate rose and otherwise HOLDING. HOLDING becomes READY after a time, or when the rate falls.
   */
  private enum Phase {
    READY,
    SETTLING,
    MEASURING,
    HOLDING
  }

  private static final class Interval {
    final long start;
    long deliveredBytes;
    int sampleCount;
    int saturatedCount;
    int queuedCount;

    Interval(long start) {
      this.start = start;
    }

    boolean isSaturated() {
      return saturatedCount * 3 >= sampleCount * 2;
    }

    boolean isQueued() {
      return queuedCount * 3 >= sampleCount;
    }
  }

  int getCount() {
    return (int) count;
  }

  void recordDelivery(int byteCount) {
    interval.deliveredBytes += byteCount;
  }

  /**
   * Takes a sample.
   *
   * @param pendingCount the slices that wait although the permitted connections are open
   * @param bandwidth in bytes per second
   */
  void recordSample(int pendingCount, RoundTripEstimator roundTrip, long bandwidth, long now) {
    interval.sampleCount++;
    interval.saturatedCount += pendingCount > 0 ? 1 : 0;
    interval.queuedCount += roundTrip.hasQueue() ? 1 : 0;
    long elapsedMillis = Math.abs(now - interval.start);
    if (elapsedMillis >= INTERVAL_MILLIS + GROWTH_ROUND_TRIP_COUNT * roundTrip.getRecentMillis()) {
      phase = endInterval((double) interval.deliveredBytes / elapsedMillis, roundTrip, now);
      interval = new Interval(now);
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

  private Phase endInterval(double rate, RoundTripEstimator roundTrip, long now) {
    return switch (phase) {
      case READY -> {
        if (!interval.isSaturated()) {
          count *= rate > 0 && roundTrip.hasStandingQueue() ? SHRINK_FACTOR : 1;
          yield Phase.READY;
        }
        countBeforeProbe = count;
        rateBeforeProbe = rate;
        count *= GROWTH_FACTOR;
        yield interval.isQueued() ? Phase.SETTLING : Phase.READY;
      }
      case SETTLING -> Phase.MEASURING;
      case MEASURING -> {
        if (rate >= rateBeforeProbe * MIN_PROBE_GAIN || !interval.isQueued()) {
          yield Phase.READY;
        }
        count = Math.min(count, countBeforeProbe);
        holdStart = now;
        yield Phase.HOLDING;
      }
      case HOLDING -> {
        count *=
            rate >= rateBeforeProbe * HELD_RATE_FRACTION && roundTrip.hasStandingQueue()
                ? SHRINK_FACTOR
                : 1;
        boolean ended =
            Math.abs(now - holdStart) > HOLD_MILLIS
                || rate * MIN_PROBE_GAIN < rateBeforeProbe
                || !interval.isQueued();
        yield ended ? Phase.READY : Phase.HOLDING;
      }
    };
  }
}
