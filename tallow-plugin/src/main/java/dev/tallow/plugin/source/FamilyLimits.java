package dev.tallow.plugin.source;

import java.util.HexFormat;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The attributes that decide which of a family's stored cells a read can return.
 *
 * @param family the name; if that is not UTF-8, a backslash and its bytes in hexadecimal
 */
public record FamilyLimits(
    String family, int maxVersions, int minVersions, int ttlSeconds, KeepDeletedCells keepDeleted) {
  /** HBase allows no backslash in a family's name. */
  private static final String HEX_PREFIX = "\\";

  static FamilyLimits of(ColumnFamilyDescriptor family) {
    int ttlSeconds = family.getTimeToLive() <= 0 ? HConstants.FOREVER : family.getTimeToLive();
    return new FamilyLimits(
        encodeName(family.getName()),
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
    ColumnFamilyDescriptorBuilder.isLegalColumnFamilyName(decodeName(fields[4]));
    return new FamilyLimits(
        fields[4],
        Integer.parseInt(fields[0]),
        Integer.parseInt(fields[1]),
        Integer.parseInt(fields[2]),
        KeepDeletedCells.valueOf(fields[3]));
  }

  private static String encodeName(byte[] name) {
    String text = Bytes.toString(name);
    return Bytes.equals(name, Bytes.toBytes(text)) ? text : HEX_PREFIX + Bytes.toHex(name);
  }

  private static byte[] decodeName(String text) {
    return text.startsWith(HEX_PREFIX)
        ? HexFormat.of().parseHex(text.substring(HEX_PREFIX.length()))
        : Bytes.toBytes(text);
  }

  byte[] getName() {
    return decodeName(family);
  }

  public String getDirectoryName() {
    return Bytes.toString(getName());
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
    return ColumnFamilyDescriptorBuilder.newBuilder(getName())
        .setValue(ColumnFamilyDescriptorBuilder.MAX_VERSIONS, Integer.toString(maxVersions))
        .setMinVersions(minVersions)
        .setTimeToLive(ttlSeconds)
        .setKeepDeletedCells(keepDeleted)
        .build();
  }
}
