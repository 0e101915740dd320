package dev.tallow.plugin.source;

import java.util.Optional;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;

/**
 * Classifies schema changes. When a family starts to keep more, the cells that become visible are
 * those that no flush or compaction happened to discard, which the log does not determine.
 */
final class RetentionChange {
  private RetentionChange() {}

  /** Returns why a replay cannot reproduce the change, or empty if it can. */
  static Optional<String> findIrreproducible(TableDescriptor previous, TableDescriptor current) {
    for (ColumnFamilyDescriptor after : current.getColumnFamilies()) {
      ColumnFamilyDescriptor before = previous.getColumnFamily(after.getName());
      if (before != null && keepsMore(before, after)) {
        return Optional.of(
            "family " + after.getNameAsString() + " now keeps cells that HBase may have discarded");
      }
    }
    return Optional.empty();
  }

  private static boolean keepsMore(ColumnFamilyDescriptor before, ColumnFamilyDescriptor after) {
    boolean expired = before.getTimeToLive() != HConstants.FOREVER;
    return after.getMaxVersions() > before.getMaxVersions()
        || after.getTimeToLive() > before.getTimeToLive()
        || (expired && after.getMinVersions() > before.getMinVersions())
        || after.getKeepDeletedCells() != before.getKeepDeletedCells()
        || after.isNewVersionBehavior() != before.isNewVersionBehavior();
  }
}
