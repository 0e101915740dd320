package dev.tallow.common.resolve;

import dev.tallow.common.model.TableSchema;

/** Applies a family's version limits and TTL to the puts of one column, newest first. */
final class VersionCounter {
  private final TableSchema.Family family;
  private final long oldestTimestamp;
  private long count;

  VersionCounter(TableSchema.Family family, long ttlTime) {
    this.family = family;
    this.oldestTimestamp =
        family.ttlSeconds() == Integer.MAX_VALUE
            ? Long.MIN_VALUE
            : ttlTime - family.ttlSeconds() * 1000L;
  }

  void reset() {
    count = 0;
  }

  /** Counts one version and returns whether HBase keeps it. */
  boolean countVersion(long timestamp) {
    boolean accepted = acceptsVersion(timestamp);
    count++;
    return accepted;
  }

  /** Whether HBase would keep the next version. */
  boolean acceptsVersion(long timestamp) {
    return count < family.maxVersions() && (count < family.minVersions() || !isExpired(timestamp));
  }

  /** Returns how many versions a column keeps down to {@code timestamp}. */
  int getLimit(long timestamp) {
    return isExpired(timestamp) ? family.minVersions() : family.maxVersions();
  }

  boolean isExpired(long timestamp) {
    return timestamp < oldestTimestamp;
  }
}
