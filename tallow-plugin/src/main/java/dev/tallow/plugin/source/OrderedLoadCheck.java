package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.io.hfile.HFileScanner;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.KeyValueHeap;
import org.apache.hadoop.hbase.regionserver.KeyValueScanner;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a bulk load into a store with NEW_VERSION_BEHAVIOR would need a {@link
 * ColumnReset}, which its marker cannot have.
 *
 * <p>A put that follows every tombstone only joins its column's visible versions. The exception is
 * an overwrite of a stored put, which changes how HBase counts that put at an earlier tombstone.
 */
final class OrderedLoadCheck implements AutoCloseable {
  private final HStore store;
  private final long maxTimestampAtDelete;
  private final boolean followsStoredCells;
  private final List<KeyValueScanner> scanners;
  private @Nullable KeyValueHeap storedCells;
  private @Nullable Cell rowEnd;
  private boolean rowHasTombstone;
  private boolean rowHasOverwrite;

  /**
   * Keeps the store's cells readable as they are now, before the commit, whatever compacts later.
   *
   * @param maxTimestampAtDelete no cell that precedes a delete has a greater timestamp
   * @param followsStoredCells false for a load without a sequence id. Any of its puts then counts
   *     at the stored tombstones, as an overwritten put does.
   */
  OrderedLoadCheck(HStore store, long maxTimestampAtDelete, boolean followsStoredCells)
      throws IOException {
    this.store = store;
    this.maxTimestampAtDelete = followsStoredCells ? maxTimestampAtDelete : Long.MAX_VALUE;
    this.followsStoredCells = followsStoredCells;
    byte[] unbounded = HConstants.EMPTY_BYTE_ARRAY;
    long readPoint = store.getHRegion().getMVCC().getWritePoint();
    this.scanners =
        store.getScanners(
            false, true, false, null, unbounded, true, unbounded, false, readPoint, false);
  }

  /**
   * Whether a cell of {@code file} needs a reset, or {@link System#nanoTime} passed {@code
   * deadline} first. An instance checks one file.
   */
  boolean mayNeedReset(HFileScanner file, long deadline) throws IOException {
    for (boolean hasCell = file.seekTo(); hasCell; hasCell = file.next()) {
      Cell cell = file.getCell();
      if (CellUtil.isDelete(cell) || System.nanoTime() - deadline > 0) {
        return true;
      }
      if (cell.getTimestamp() <= maxTimestampAtDelete) {
        if (rowEnd == null || !CellUtil.matchingRows(rowEnd, cell)) {
          if (finishRow(deadline)) {
            return true;
          }
          beginRow(CellUtil.cloneRow(cell));
        }
        rowHasOverwrite |= advanceToKey(cell, deadline) || !followsStoredCells;
      }
      file.shipped();
    }
    return finishRow(deadline);
  }

  private void beginRow(byte[] row) throws IOException {
    Cell rowStart = KeyValueUtil.createFirstOnRow(row);
    if (storedCells == null) {
      for (KeyValueScanner scanner : scanners) {
        scanner.seek(rowStart);
      }
      storedCells = new KeyValueHeap(scanners, store.getComparator());
    } else {
      storedCells.reseek(rowStart);
    }
    rowEnd = PrivateCellUtil.createLastOnRow(rowStart);
    rowHasTombstone = false;
    rowHasOverwrite = false;
  }

  /** Returns whether the current row needs a reset. */
  private boolean finishRow(long deadline) throws IOException {
    if (rowEnd != null && rowHasOverwrite) {
      advanceToKey(rowEnd, deadline);
    }
    return rowHasOverwrite && rowHasTombstone;
  }

  /** Returns whether the store has {@code key}. After {@code deadline}, it presumes the worst. */
  private boolean advanceToKey(Cell key, long deadline) throws IOException {
    KeyValueHeap heap = Objects.requireNonNull(storedCells);
    for (heap.shipped(); heap.peek() != null; heap.shipped()) {
      int order = PrivateCellUtil.compareKeyIgnoresMvcc(store.getComparator(), heap.peek(), key);
      if (order >= 0) {
        return order == 0;
      } else if (System.nanoTime() - deadline > 0) {
        rowHasTombstone = true;
        return true;
      }
      rowHasTombstone |= CellUtil.isDelete(heap.next());
    }
    return false;
  }

  @Override
  public void close() {
    if (storedCells == null) {
      scanners.forEach(KeyValueScanner::close);
    } else {
      storedCells.close();
    }
  }
}
