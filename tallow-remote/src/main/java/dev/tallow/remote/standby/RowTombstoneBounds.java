package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the timestamps of each row's tombstones. A tenant's concurrent writers log many puts just
 * below its newest tombstone, and that bound alone would have all their rows read. Rows share
 * buckets, so a bound may be too high. Thread-safe.
 */
final class RowTombstoneBounds {
  private static final int BUCKET_BITS = 11;
  private static final int HASH_MULTIPLIER = 0x9e3779b9;

  private final long minBound;
  private long @Nullable [] buckets;

  /** {@code minBound} bounds every tombstone that is not added. */
  RowTombstoneBounds(long minBound) {
    this.minBound = minBound;
  }

  synchronized void addTombstone(Cell tombstone) {
    if (tombstone.timestamp() <= minBound) {
      return;
    }
    if (buckets == null) {
      buckets = new long[1 << BUCKET_BITS];
      Arrays.fill(buckets, minBound);
    }
    int index = computeIndex(tombstone.row());
    buckets[index] = Math.max(buckets[index], tombstone.timestamp());
  }

  synchronized long getBound(byte[] row) {
    return buckets == null ? minBound : buckets[computeIndex(row)];
  }

  private static int computeIndex(byte[] row) {
    return (Arrays.hashCode(row) * HASH_MULTIPLIER) >>> (Integer.SIZE - BUCKET_BITS);
  }
}
