package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Drain;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.LongStream;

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

  /**
   * Whether a clock ahead of the master's may have stamped a cell of the step or load that ends at
   * {@code cut}. A full's cells have no commit time, so all cells are compared with the cut.
   */
  static boolean isStampedAhead(Cell cell, long cut) {
    return cell.timestamp() > cut && cell.timestamp() <= cut + MAX_SERVER_LEAD_MILLIS;
  }

  /**
   * Returns an upper bound of the timestamps that servers assigned to the cells of a copy at {@code
   * cut}. The idle log after a promotion's drain is ignored, because it would extend the wait for
   * as long as the old primary runs.
   */
  public static long computeMaxTimestamp(StandbyState standby, long cut) {
    Drain drain = standby.drain();
    return LongStream.of(
            standby.promotionRequested() && drain != null && drain.hasEnded()
                ? Math.min(cut, drain.endLogTime())
                : cut,
            standby.replica().mark(),
            standby.replica().tombstones().maxClockTimestamp(),
            // An abandoned step has written cells, and has reported no timestamps.
            standby.hasPendingStep() ? standby.target() + MAX_SERVER_LEAD_MILLIS : 0)
        .max()
        .orElseThrow();
  }

  /** As {@link #computeMaxTimestamp(StandbyState, long)}, without the repository. */
  public static long computeMaxTimestamp(StandbyCluster.Holder holder) {
    return Math.max(holder.mark(), holder.target().time()) + MAX_SERVER_LEAD_MILLIS;
  }

  /**
   * Returns the copy's content with a bound that stays valid once its pending step is dropped.
   *
   * @param leadEndTime zero, or when the copy's site passes its timestamps, on this server's clock
   */
  static StandbyState.Replica recordMaxTimestamp(StandbyState standby, long leadEndTime) {
    StandbyState.Replica content = standby.replica();
    long bound =
        Math.max(leadEndTime, standby.hasPendingStep() ? computeMaxTimestamp(standby, 0) : 0);
    return bound == 0
        ? content
        : content.withCompletedWrites(
            content.tombstones().merge(new StandbyState.Tombstones(-1, -1, bound)),
            content.mark(),
            content.indexedFrom());
  }

  /** Returns by how much the timestamps of the copy at {@code cut} lead its RegionServers. */
  static long readLeadMillis(StandbyContext context, StandbyState standby, long cut)
      throws IOException {
    long siteTime = context.cluster().readClockTime(context.catalog().getTenant().name());
    return computeLeadMillis(computeMaxTimestamp(standby, cut), siteTime, context.clock().millis());
  }

  /**
   * Returns by how much {@code maxTimestamp} leads a site's clocks.
   *
   * @param siteTime zero if a RegionServer did not answer; {@code localTime} then replaces it
   */
  public static long computeLeadMillis(long maxTimestamp, long siteTime, long localTime) {
    return maxTimestamp - (siteTime == 0 ? localTime : siteTime);
  }

  /** Whether a promotion waits for timestamps that lead its site's clocks by {@code leadMillis}. */
  public static boolean delaysPromotion(long leadMillis) {
    return leadMillis > 0 && leadMillis <= MAX_WAIT_MILLIS;
  }

  /**
   * Returns the warning of a promotion that did not wait.
   *
   * @param leadEndTime when the new primary's clocks pass the old timestamps, on the clock that
   *     gave {@code now}
   */
  public static Optional<String> describeLead(String tenant, long leadEndTime, long now) {
    return leadEndTime <= now
        ? Optional.empty()
        : Optional.of(
            "the old primary's clock was ahead of the new one's; until %s, a put or delete of a recently written cell of tenant %s has no effect"
                .formatted(Instant.ofEpochMilli(leadEndTime), tenant));
  }
}
