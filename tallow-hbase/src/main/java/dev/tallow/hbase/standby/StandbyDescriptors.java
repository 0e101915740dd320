package dev.tallow.hbase.standby;

import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Suspends the table attributes that would obstruct the applier: READONLY, disabled compactions,
 * and the tenant's coprocessors, whose effects the log already holds. Promotion resumes them.
 */
final class StandbyDescriptors {
  private static final String PREFIX = "tallow.standby.suspended.";
  private static final Pattern SUSPENDED_KEY =
      Pattern.compile("READONLY|COMPACTION_ENABLED|(?i:coprocessor\\$\\d+)");

  private StandbyDescriptors() {}

  static TableDescriptor suspendAttributes(TableDescriptor table) {
    return renameKeys(table, key -> SUSPENDED_KEY.matcher(key).matches() ? PREFIX + key : key);
  }

  static TableDescriptor resumeAttributes(TableDescriptor table) {
    return renameKeys(table, key -> key.startsWith(PREFIX) ? key.substring(PREFIX.length()) : key);
  }

  private static TableDescriptor renameKeys(TableDescriptor table, UnaryOperator<String> rename) {
    TableDescriptorBuilder builder = TableDescriptorBuilder.newBuilder(table);
    table
        .getValues()
        .forEach(
            (key, value) -> {
              String newKey = rename.apply(key.toString());
              if (!newKey.equals(key.toString())) {
                builder.removeValue(key).setValue(new Bytes(Bytes.toBytes(newKey)), value);
              }
            });
    return builder.build();
  }
}
