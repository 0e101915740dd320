package dev.tallow.plugin.standby;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/**
 * The attribute of a table that a restore has cloned from a standby, whose files have that
 * standby's {@link StaleTombstones} and {@link ExcessVersions}.
 *
 * @param purgesId identifies the table's {@link AppliedPurge}s
 */
public record ClonedTable(long maxStaleTimestamp, String purgesId) {
  public static final String KEY = "tallow.restore.clone";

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

  public TableDescriptor addTo(TableDescriptor table) {
    return TableDescriptorBuilder.newBuilder(table)
        .setValue(KEY, maxStaleTimestamp + ":" + purgesId)
        .build();
  }

  /** Returns the name under which the purges {@code purgesId} are recorded. */
  public static TableName getPurgesName(String purgesId) {
    return TableName.valueOf(PURGES_NAMESPACE, purgesId);
  }
}
