package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.remote.catalog.StandbyState;
import java.time.Instant;
import java.util.Optional;

/**
 * Keeps a new primary read-only until its clocks have passed the timestamps that the old primary
 * assigned. Its puts would otherwise lie below the old cells, and its deletes would miss them.
 */
public final class ClockLead {
  /** HBase admits a RegionServer within 30 s of its master. A greater lead is a client's own. */
  private static final long MAX_SERVER_LEAD_MILLIS = 31_000;

  /** The source chooses its times, so it must not be able to delay a promotion for longer. */
  private static final long MAX_WAIT_MILLIS = 60_000;

  private ClockLead() {}

  /** Whether a clock ahead of the master's, which gives the commit times, may have stamped it. */
  static boolean isStampedAhead(Cell cell) {
    return cell.timestamp() > cell.commitTime()
        && cell.timestamp() <= cell.commitTime() + MAX_SERVER_LEAD_MILLIS;
  }

  /**
   * Returns an upper bound of the timestamps that servers assigned in the log up to {@code cut}.
   */
  public static long computeMaxTimestamp(StandbyState standby, long cut) {
    return Math.max(cut, standby.replica().tombstones().maxClockTimestamp());
  }

  /** Whether the promotion of the copy at {@code cut} waits for its site's {@code clockTime}. */
  public static boolean delaysPromotion(StandbyState standby, long cut, long clockTime) {
    long leadMillis = computeMaxTimestamp(standby, cut) - clockTime;
    return leadMillis > 0 && leadMillis <= MAX_WAIT_MILLIS && !standby.skipsLoads();
  }

  /** Returns the warning of a promotion that did not wait for {@code maxTimestamp}. */
  public static Optional<String> describeLead(String tenant, long maxTimestamp, long clockTime) {
    return maxTimestamp <= clockTime
        ? Optional.empty()
        : Optional.of(
            "the old primary's clock was ahead, so tenant %s has timestamps up to %s; until the new primary's clock passes that, a put or delete of such a cell has no effect"
                .formatted(tenant, Instant.ofEpochMilli(maxTimestamp)));
  }
}
