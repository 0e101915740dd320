package dev.tallow.common.link;

import com.google.common.primitives.Doubles;

/**
 * The bytes that all agents should have in flight beside live log: what the link carries in about a
 * round trip. More bytes wait in sockets or in one host's queue, where live log cannot overtake
 * them. Packet loss also keeps bytes in flight, so the target rises while it limits the rate and
 * the network has no queue. See journal/speed-link.md. Not thread-safe.
 */
final class InFlightTarget {
  /** The link time by which a full's target exceeds the round trip. */
  private static final long FULL_SLACK_MILLIS = 15;

  /** The same for a backlog, which needs a small queue to keep the link full. */
  private static final long BACKLOG_SLACK_MILLIS = 40;

  /** Covers the slices of a slow link, each of which takes many milliseconds. */
  private static final long SLACK_BYTES = 512 << 10;

  private static final double MAX_SLOWDOWN = 3;
  private static final double MAX_EXTRA_MILLIS = 400;
  private static final double EXTRA_MILLIS_PER_SECOND = 40;

  /** The factor by which each report of a queue lowers {@link #extraMillis}. */
  private static final double EXTRA_DECREASE = 0.8;

  /** The target does not rise for this long after a report of a queue. */
  private static final long QUEUE_HOLD_MILLIS = 500;

  private static final long MAX_STEP_MILLIS = 50;

  private double extraMillis;
  private long queueTime;
  private long updateTime;

  void recordQueue(long now) {
    queueTime = now;
    extraMillis *= EXTRA_DECREASE;
  }

  /**
   * Returns the factor by which to lower the rate of {@code lane} now, and adjusts the target.
   *
   * @param bandwidth in bytes per second
   */
  double updateSlowdown(
      Lane lane, long inFlightBytes, long bandwidth, long roundTripMillis, long now) {
    long slackMillis = lane == Lane.FULL ? FULL_SLACK_MILLIS : BACKLOG_SLACK_MILLIS;
    double targetBytes =
        SLACK_BYTES + bandwidth * (roundTripMillis + slackMillis + extraMillis) / 1000;
    if (inFlightBytes > targetBytes && Math.abs(now - queueTime) > QUEUE_HOLD_MILLIS) {
      long elapsedMillis = Math.min(MAX_STEP_MILLIS, Math.abs(now - updateTime));
      extraMillis =
          Math.min(MAX_EXTRA_MILLIS, extraMillis + EXTRA_MILLIS_PER_SECOND * elapsedMillis / 1000);
    }
    updateTime = now;
    return Doubles.constrainToRange(inFlightBytes / targetBytes, 1, MAX_SLOWDOWN);
  }
}
