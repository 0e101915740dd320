package dev.tallow.plugin.standby;

import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/**
 * The attribute of a table that a restore has cloned from a standby, whose files have that
 * standby's {@link ExtraCellTracker extra cells}.
 *
 * @param purgesId identifies the table's {@link AppliedPurge}s
 */
public record ClonedTable(long maxStaleTimestamp, String purgesId) {
  public static final String KEY = "tallow.restore.clone";

  /** Lists each family's VERSIONS at the restore, as {@code BASE64_NAME:COUNT,...}. */
  private static final String LIMITS_KEY = "tallow.restore.clone.versions";

  /** Holds no table. The purges of clones and of snapshots are recorded under it. */
  public static final String PURGES_NAMESPACE = "tallow_restore_purges";

  private static final Pattern FORMAT = Pattern.compile("(-?\\d{1,19}):(\\w[\\w-]*)");

  /** Returns empty if {@code table} lacks the attribute, or has a malformed one. */
  public static Optional<ClonedTable> find(TableDescriptor table) {
    String text = table.getValue(KEY);
    Matcher matcher = FORMAT.matcher(text == null ? "" : text);
    try {
      return matcher.matches()
          ? Optional.of(new ClonedTable(Long.parseLong(matcher.group(1)), matcher.group(2)))
          : Optional.empty();
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Also records the version limits of {@code table}. */
  public TableDescriptor addTo(TableDescriptor table) {
    return TableDescriptorBuilder.newBuilder(table)
        .setValue(KEY, maxStaleTimestamp + ":" + purgesId)
        .setValue(
            LIMITS_KEY,
            Stream.of(table.getColumnFamilies())
                .map(family -> encodeName(family) + ":" + family.getMaxVersions())
                .collect(Collectors.joining(",")))
        .build();
  }

  /** A copy of a clone's rows has none of the cells that the attributes stand for. */
  public static TableDescriptor removeAttributes(TableDescriptor table) {
    return TableDescriptorBuilder.newBuilder(table)
        .removeValue(KEY)
        .removeValue(LIMITS_KEY)
        .build();
  }

  /** Returns {@code modified} with the attributes of {@code current}, which an alter must keep. */
  static TableDescriptor keepAttributes(TableDescriptor current, TableDescriptor modified) {
    return hasLimits(current)
        ? TableDescriptorBuilder.newBuilder(modified)
            .setValue(KEY, current.getValue(KEY))
            .setValue(LIMITS_KEY, current.getValue(LIMITS_KEY))
            .build()
        : modified;
  }

  /** False for a clone of release 0.5.0. */
  static boolean hasLimits(TableDescriptor table) {
    return table.getValue(LIMITS_KEY) != null && table.getValue(KEY) != null;
  }

  /** Returns the limit of {@code family} at the restore, or its present one if none is recorded. */
  public static int getMaxVersions(TableDescriptor table, ColumnFamilyDescriptor family) {
    String limits = table.getValue(LIMITS_KEY);
    Matcher matcher =
        Pattern.compile("(?:^|,)" + encodeName(family) + ":([1-9]\\d{0,9})(?:,|$)")
            .matcher(limits == null ? "" : limits);
    return matcher.find()
        ? (int) Math.min(Integer.MAX_VALUE, Long.parseLong(matcher.group(1)))
        : family.getMaxVersions();
  }

  private static String encodeName(ColumnFamilyDescriptor family) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(family.getName());
  }

  /**
   * Whether a clone's store file comes from the standby. Its clients write above the standby's
   * sequence ids. A compaction of inherited files has a low id too, but no extra cell.
   */
  public static boolean isInherited(String fileName, long sequenceId) {
    return isLink(fileName) && sequenceId < StaleTombstones.MIN_CLIENT_SEQUENCE_ID;
  }

  /** Whether a store file is a link, or a reference to one. */
  static boolean isLink(String fileName) {
    return fileName.contains("=");
  }

  /** Returns the name under which the purges {@code purgesId} are recorded. */
  public static TableName getPurgesName(String purgesId) {
    return TableName.valueOf(PURGES_NAMESPACE, purgesId);
  }
}
