package dev.tallow.hbase.snapshot;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.CellType;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.StoreUtils;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;

/**
 * Omits from a cut the tombstones that the source may have purged before a promotion that kept the
 * copy. The plugin lets them mask no write to that copy, but a restored table has no such guard.
 */
final class StaleTombstoneFilter {
  private static final String PURGE_DELAY_KEY = "hbase.hstore.time.to.purge.deletes";

  /** Has only the families whose major compaction removes tombstones that mask later puts. */
  private final Map<byte[], Long> maxTimestampsByFamily = new TreeMap<>(Arrays::compareUnsigned);

  StaleTombstoneFilter(
      Configuration configuration, TableDescriptor table, long maxStaleTimestamp, long cutTime) {
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      Configuration store = StoreUtils.createStoreConfiguration(configuration, table, family);
      long purgeDelay = store.getLong(PURGE_DELAY_KEY, 0);
      if (!family.isNewVersionBehavior()
          && family.getKeepDeletedCells() == KeepDeletedCells.FALSE
          && !FIFOCompactionPolicy.class
              .getName()
              .equals(store.get(DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY))) {
        maxTimestampsByFamily.put(
            family.getName(),
            purgeDelay <= 0
                ? maxStaleTimestamp
                : Math.min(maxStaleTimestamp, cutTime - purgeDelay - 1));
      }
    }
  }

  /**
   * {@code resolved} is a resolved snapshot with sequence ids. Its tombstones above {@code
   * maxStaleSequenceId} are the clients' own.
   */
  CellCursor omitTombstones(CellCursor resolved, long maxStaleSequenceId) {
    return CellCursors.filter(resolved, cell -> !isStale(cell, maxStaleSequenceId));
  }

  private boolean isStale(Cell cell, long maxStaleSequenceId) {
    return cell.type() != CellType.PUT
        && cell.sequenceId() <= maxStaleSequenceId
        && cell.timestamp() <= maxTimestampsByFamily.getOrDefault(cell.family(), -1L);
  }
}
