package dev.tallow.plugin.source;

import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** The attributes that decide which of a family's stored cells a read can return. */
public record FamilyLimits(
    String family, int maxVersions, int minVersions, int ttlSeconds, KeepDeletedCells keepDeleted) {
  static FamilyLimits of(ColumnFamilyDescriptor family) {
    int ttlSeconds = family.getTimeToLive() <= 0 ? HConstants.FOREVER : family.getTimeToLive();
    return new FamilyLimits(
        family.getNameAsString(),
        family.getMaxVersions(),
        family.getMinVersions(),
        ttlSeconds,
        family.getKeepDeletedCells());
  }

  static FamilyLimits parse(String text) {
    String[] fields = text.split(",", 5);
    if (fields.length < 5) {
      throw new IllegalArgumentException(
          "'" + text + "' does not have the 5 fields of a family's limits");
    }
    ColumnFamilyDescriptorBuilder.isLegalColumnFamilyName(Bytes.toBytes(fields[4]));
    return new FamilyLimits(
        fields[4],
        Integer.parseInt(fields[0]),
        Integer.parseInt(fields[1]),
        Integer.parseInt(fields[2]),
        KeepDeletedCells.valueOf(fields[3]));
  }

  String format() {
    return maxVersions + "," + minVersions + "," + ttlSeconds + "," + keepDeleted + "," + family;
  }

  /** Whether these limits can show a cell that {@code other} hides. */
  boolean exceeds(FamilyLimits other) {
    return maxVersions > other.maxVersions
        || uncoversExpiredCells(other)
        || (keepDeleted != other.keepDeleted && keepDeleted != KeepDeletedCells.FALSE);
  }

  boolean uncoversExpiredCells(FamilyLimits other) {
    return ttlSeconds > other.ttlSeconds
        || (other.ttlSeconds != HConstants.FOREVER && minVersions > other.minVersions);
  }

  /** Returns limits that show no more than these or {@code other}. */
  FamilyLimits intersect(FamilyLimits other) {
    return new FamilyLimits(
        family,
        Math.min(maxVersions, other.maxVersions),
        Math.min(minVersions, other.minVersions),
        Math.min(ttlSeconds, other.ttlSeconds),
        keepDeleted == other.keepDeleted ? keepDeleted : KeepDeletedCells.FALSE);
  }

  public ColumnFamilyDescriptor toDescriptor() {
    return ColumnFamilyDescriptorBuilder.newBuilder(Bytes.toBytes(family))
        .setValue(ColumnFamilyDescriptorBuilder.MAX_VERSIONS, Integer.toString(maxVersions))
        .setMinVersions(minVersions)
        .setTimeToLive(ttlSeconds)
        .setKeepDeletedCells(keepDeleted)
        .build();
  }
}
