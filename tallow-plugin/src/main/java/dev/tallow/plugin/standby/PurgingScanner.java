package dev.tallow.plugin.standby;

import dev.tallow.plugin.ForwardingScanner;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.querymatcher.DeleteTracker;
import org.apache.hadoop.hbase.regionserver.querymatcher.ScanDeleteTracker;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Drops from a major compaction each tombstone whose value is {@link Fence#PURGE_VALUE}, the older
 * tombstones with its key, which follow it, and the puts that it masks. HBase would keep those puts
 * for a scanner that is older than the tombstone.
 */
final class PurgingScanner extends ForwardingScanner {
  private static final byte[] PURGE_VALUE = Bytes.toBytes(Fence.PURGE_VALUE);

  private final DeleteTracker purgedTombstones =
      new ScanDeleteTracker(CellComparator.getInstance());
  private @Nullable Cell purged;

  PurgingScanner(InternalScanner input) {
    super(input);
  }

  @Override
  protected void processCells(List<Cell> cells, boolean hasMore) {
    cells.removeIf(this::isPurged);
  }

  private boolean isPurged(Cell cell) {
    if (purged != null && !CellUtil.matchingRows(purged, cell)) {
      purged = null;
      purgedTombstones.reset();
    }
    if (!CellUtil.isDelete(cell)) {
      return purged != null
          && purgedTombstones.isDeleted(cell) != DeleteTracker.DeleteResult.NOT_DELETED;
    }
    if (CellUtil.matchingValue(cell, PURGE_VALUE)) {
      // The scanner reuses the block that backs the cell.
      purged = KeyValueUtil.copyToNewKeyValue(cell);
      purgedTombstones.add(purged);
    }
    return purged != null
        && PrivateCellUtil.compareKeyIgnoresMvcc(CellComparator.getInstance(), purged, cell) == 0;
  }
}
