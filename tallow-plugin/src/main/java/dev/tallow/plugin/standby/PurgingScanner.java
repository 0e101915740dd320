package dev.tallow.plugin.standby;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.ScannerContext;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Drops from a major compaction each tombstone whose value is {@link Fence#PURGE_VALUE}, and the
 * older tombstones with its key, which follow it.
 */
final class PurgingScanner implements InternalScanner {
  private static final byte[] PURGE_VALUE = Bytes.toBytes(Fence.PURGE_VALUE);

  private final InternalScanner input;
  private @Nullable Cell purged;

  PurgingScanner(InternalScanner input) {
    this.input = input;
  }

  @Override
  public boolean next(List<Cell> cells, ScannerContext context) throws IOException {
    boolean hasMore = input.next(cells, context);
    cells.removeIf(this::isPurged);
    return hasMore;
  }

  private boolean isPurged(Cell cell) {
    if (!CellUtil.isDelete(cell)) {
      return false;
    }
    if (CellUtil.matchingValue(cell, PURGE_VALUE)) {
      // The scanner reuses the block that backs the cell.
      purged = KeyValueUtil.copyToNewKeyValue(cell);
    }
    return purged != null
        && PrivateCellUtil.compareKeyIgnoresMvcc(CellComparator.getInstance(), purged, cell) == 0;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
