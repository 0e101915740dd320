package dev.tallow.rpc.link;

import com.google.common.primitives.Longs;

/**
 * The number of data connections that an agent uses to one server. Random packet loss limits each
 * CUBIC connection, to about 8 Mbps at 0.1% and 60 ms, so the number grows while credited data
 * waits for a connection.
 *
 * <p>Each growth is a probe, which is kept only as far as it raises the rate. A standing queue in
 * the network lowers the number only while the rate holds, because busy hosts and other traffic
 * raise the round trip too. See journal/link-packet-loss.md. Not thread-safe.
 */
final class StripeLimit {
  private static final int MIN_COUNT = 2;
  private static final int MAX_INITIAL_COUNT = 32;
  private static final int MAX_COUNT = 640;

  /**
   * The limit is at least one connection for each 10 Mbps of {@code link.bandwidth}. Log arrives in
   * bursts that end before a probe does, and fulls pause while it waits.
   */
  private static final long INITIAL_BYTES_PER_SECOND = 1_250_000;

  /**
   * Beyond {@link #MAX_INITIAL_COUNT}, that holds up to this multiple of the pool's own rate. A
   * backlog gets the whole link between bursts of live log, which is too brief for a probe.
   */
  private static final int BURST_RATE_FACTOR = 2;

  /** It grows to at most one connection for each 1.25 Mbps. */
  private static final long MIN_BYTES_PER_SECOND = 156_250;

  /**
   * New connections need this many round trips for their handshakes and part of TCP's slow start.
   */
  private static final int GROWTH_ROUND_TRIP_COUNT = 6;

  private static final long INTERVAL_MILLIS = 250;
  private static final double GROWTH_FACTOR = 2;
  private static final double SHRINK_FACTOR = 0.9;

  /** A probe that raises the rate by this factor is kept whole. */
  private static final double MIN_PROBE_GAIN = 1.35;

  /**
   * A pool that carries this much of {@code link.bandwidth} fills the link, given TCP's headers.
   */
  private static final double FULL_RATE_FRACTION = 0.95;

  /** A rate below this fraction of the reference rate ends the hold. */
  private static final double LOST_RATE_FRACTION = 0.75;

  private static final long UNQUEUED_HOLD_MILLIS = 3000;

  /** After a failed probe, shrinking stops below this fraction of the reference rate. */
  private static final double HELD_RATE_FRACTION = 0.9;

  private static final long HOLD_MILLIS = 20_000;

  private Phase phase = Phase.READY;
  private double count;
  private double countBeforeProbe;

  /** The rate before the running probe, or at the start of the hold. */
  private double referenceRate;

  private double previousRate;
  private long holdStart;
  private Interval interval = new Interval(0);

  /**
   * READY becomes SETTLING when a probe starts. SETTLING becomes MEASURING once the new connections
   * are open, and then HOLDING, unless the rate rises, after which the next probe may start.
   * HOLDING becomes READY after a time, or when the rate falls.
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
    int handshakeCount;

    Interval(long start) {
      this.start = start;
    }

    boolean isSaturated() {
      return saturatedCount * 3 >= sampleCount * 2;
    }
  }

  int getCount() {
    return (int) count;
  }

  void recordHandshake() {
    interval.handshakeCount++;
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

    long elapsedMillis = Math.abs(now - interval.start);
    if (elapsedMillis >= INTERVAL_MILLIS + GROWTH_ROUND_TRIP_COUNT * roundTrip.getRecentMillis()) {
      double rate = interval.deliveredBytes * 1000.0 / elapsedMillis;
      phase = endInterval(rate, bandwidth, roundTrip, now);
      previousRate = rate;
      interval = new Interval(now);
    }
    long busyCount = (long) (BURST_RATE_FACTOR * previousRate / INITIAL_BYTES_PER_SECOND);
    long minimum =
        Longs.constrainToRange(
            bandwidth / INITIAL_BYTES_PER_SECOND,
            MIN_COUNT,
            Math.max(MAX_INITIAL_COUNT, busyCount));
    long maximum = Longs.constrainToRange(bandwidth / MIN_BYTES_PER_SECOND, MIN_COUNT, MAX_COUNT);
    count = Math.max((double) minimum, Math.min((double) maximum, count));
  }

  /** Lowers the limit to the number of connections that proved sufficient or possible. */
  void lowerTo(int connectionCount) {
    count = Math.min(count, connectionCount);
  }

  private Phase endInterval(double rate, long bandwidth, RoundTripEstimator roundTrip, long now) {
    return switch (phase) {
      case READY -> {
        count *=
            !interval.isSaturated() && rate > 0 && roundTrip.hasStandingQueue() ? SHRINK_FACTOR : 1;
        // A rate that still rises by itself, as in TCP's slow start, would make any probe succeed.
        yield rate > previousRate * MIN_PROBE_GAIN ? Phase.READY : maybeStartProbe(rate, bandwidth);
      }
      case SETTLING, MEASURING -> {
        if (rate >= referenceRate * MIN_PROBE_GAIN) {
          yield maybeStartProbe(rate, bandwidth);
        }
        if (phase == Phase.SETTLING) {
          yield interval.handshakeCount > 0 ? Phase.SETTLING : Phase.MEASURING;
        }
        if (!interval.isSaturated() && !roundTrip.hasStandingQueue()) {
          // The connections now carry all credit, so the rate had no reason to rise further.
          yield Phase.READY;
        }
        // The square leaves a margin above the connections that the gain needed.
        count = Math.min(count, countBeforeProbe * Math.pow(Math.max(1, rate / referenceRate), 2));
        referenceRate = rate;
        holdStart = now;
        yield Phase.HOLDING;
      }
      case HOLDING -> {
        count *=
            rate >= referenceRate * HELD_RATE_FRACTION && roundTrip.hasStandingQueue()
                ? SHRINK_FACTOR
                : 1;
        long holdMillis = roundTrip.hasStandingQueue() ? HOLD_MILLIS : UNQUEUED_HOLD_MILLIS;
        yield Math.abs(now - holdStart) > holdMillis || rate < referenceRate * LOST_RATE_FRACTION
            ? Phase.READY
            : Phase.HOLDING;
      }
    };
  }

  private Phase maybeStartProbe(double rate, long bandwidth) {
    if (!interval.isSaturated() || rate == 0 || rate >= bandwidth * FULL_RATE_FRACTION) {
      return Phase.READY;
    }
    countBeforeProbe = count;
    referenceRate = rate;
    count *= GROWTH_FACTOR;
    return Phase.SETTLING;
  }
}
