package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's {@link StaleTombstones} are recorded. It has some if it was a standby, or is a
 * clone of one.
 *
 * @param purgeNames under which the purges are recorded
 */
public record StaleTombstoneSource(
    List<TableName> purgeNames, long maxStaleTimestamp, boolean isRemoteSite) {
  /** Returns empty for a table without stale tombstones. */
  public static Optional<StaleTombstoneSource> find(
      @Nullable NamespaceDescriptor namespace, TableDescriptor table, boolean isRemoteSite) {
    List<TableName> names = new ArrayList<>();
    long maxTimestamp = -1;
    String timestamp =
        namespace == null ? null : namespace.getConfigurationValue(Fence.STALE_TIMESTAMP_PROPERTY);
    if (timestamp != null) {
      names.add(table.getTableName());
      maxTimestamp = Long.parseLong(timestamp);
    }
    ClonedTable clone = isRemoteSite ? ClonedTable.find(table).orElse(null) : null;
    if (clone != null) {
      names.add(ClonedTable.getPurgesName(clone.purgesId()));
      maxTimestamp = Math.max(maxTimestamp, clone.maxStaleTimestamp());
    }
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(new StaleTombstoneSource(names, maxTimestamp, isRemoteSite));
  }

  public StaleTombstones readTombstones(Connection connection) throws IOException {
    List<AppliedPurge> purges = new ArrayList<>();
    for (TableName name : purgeNames) {
      purges.addAll(AppliedPurge.readAll(connection, name));
    }
    return new StaleTombstones(purges, maxStaleTimestamp, isRemoteSite);
  }
}
