package dev.tallow.hbase.snapshot;

import dev.tallow.common.model.KeyRange;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.source.RegionRoles;
import dev.tallow.plugin.standby.NamespaceRows;
import dev.tallow.plugin.standby.StaleTombstoneSource;
import dev.tallow.plugin.standby.StaleTombstones;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;

/**
 * Finds the stale tombstones of a former standby, which its fulls and its log omit. The plugin lets
 * them mask no write there, but a restored table has no such guard.
 */
final class StaleTombstoneReader {
  private StaleTombstoneReader() {}

  /** Asks only HDFS about a source's namespace that has never switched over. */
  static Optional<StaleTombstones> findTombstones(
      HBaseSite site, boolean isRemoteSite, TableDescriptor table) throws IOException {
    String namespace = table.getTableName().getNamespaceAsString();
    if (!isRemoteSite && RegionRoles.readRole(site.getConfiguration(), namespace).term() == 0) {
      return Optional.empty();
    }
    byte[] descriptor;
    try (Table namespaces = site.getConnection().getTable(TableName.NAMESPACE_TABLE_NAME)) {
      descriptor = NamespaceRows.readDescriptor(namespaces, namespace);
    }
    Optional<StaleTombstoneSource> source =
        StaleTombstoneSource.find(
            descriptor == null ? null : NamespaceRows.decodeDescriptor(descriptor),
            table,
            isRemoteSite);
    return source.isEmpty()
        ? Optional.empty()
        : Optional.of(source.get().readTombstones(site.getConnection()));
  }

  /** Selects the tombstones in {@code keys} that {@code found} shows the log to lack. */
  static Predicate<Cell> selectTombstones(
      Optional<StaleTombstones> found, TableDescriptor table, KeyRange keys) {
    if (found.isEmpty()) {
      return tombstone -> false;
    }
    StaleTombstones known = found.get().restrictToRows(keys.start(), keys.end());
    return tombstone -> {
      ColumnFamilyDescriptor family = table.getColumnFamily(CellUtil.cloneFamily(tombstone));
      return family != null
          && (known.isStale(tombstone, family) || known.isUndecided(tombstone, family));
    };
  }
}
