package dev.tallow.source.capture;

import dev.tallow.common.model.KeyRange;
import java.util.Comparator;

/**
 * One opening of a region. Among epochs of one table with overlapping ranges, the one with the
 * smaller {@code (regionId, openSequenceId)} committed all its entries first.
 *
 * <p>Creating, truncating or dropping a table is an epoch of its own over {@link KeyRange#ALL},
 * whose region id lies above the regions it removes and below the regions it creates. Adding a
 * family is one that only precedes the regions that reopen. Only such an epoch has the open
 * sequence id zero. An operation with {@link #FOLLOWS_ONLY} follows the regions with smaller ids,
 * which have closed, and precedes none.
 */
public record RegionEpoch(String encodedName, long regionId, long openSequenceId, KeyRange range) {
  public static final long FOLLOWS_ONLY = -1;

  public static final Comparator<RegionEpoch> ORDER =
      Comparator.comparingLong(RegionEpoch::regionId)
          .thenComparingLong(RegionEpoch::openSequenceId);

  /** Whether this epoch's entries must precede those of {@code other}, of the same table. */
  public boolean precedes(RegionEpoch other) {
    return ORDER.compare(this, other) < 0 && range.overlaps(other.range);
  }
}
