package dev.tallow.common.resolve;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Tombstones that mask every timestamp up to their own, each up to a limit in commit order. Only
 * tombstones that no other one covers are stored.
 */
final class RangeTombstones<L extends Comparable<L>> {
  private final TreeMap<Long, L> limits = new TreeMap<>();

  /** Adds a tombstone; timestamps must not increase from call to call. */
  void add(long timestamp, L limit) {
    L covering = findLimit(timestamp);
    if (covering == null || covering.compareTo(limit) < 0) {
      limits.put(timestamp, limit);
    }
  }

  /** Returns the greatest limit among the tombstones at or above {@code timestamp}. */
  @Nullable L findLimit(long timestamp) {
    Map.Entry<Long, L> entry = limits.isEmpty() ? null : limits.ceilingEntry(timestamp);
    return entry == null ? null : entry.getValue();
  }

  void clear() {
    limits.clear();
  }
}
