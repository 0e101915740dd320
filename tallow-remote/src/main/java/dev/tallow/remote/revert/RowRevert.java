package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** The columns of one row that differ from their content before the reverted range. */
public record RowRevert(byte[] row, List<ColumnRevert> columns) {
  /** An HBase tag of a custom type, which tells a revert's tombstones from a client's. */
  private static final byte[] TOMBSTONE_TAG = {0, 1, 85};

  static boolean isRevertTombstone(Cell cell) {
    return cell.type() == CellType.DELETE_VERSION && Arrays.equals(cell.tags(), TOMBSTONE_TAG);
  }

  public Cell createTombstone(ColumnRevert column, long timestamp) {
    return new Cell(
        row,
        column.family(),
        column.qualifier(),
        timestamp,
        CellType.DELETE_VERSION,
        Cell.EMPTY,
        TOMBSTONE_TAG,
        0,
        0);
  }

  boolean hasWrites() {
    return columns.stream().anyMatch(ColumnRevert::hasWrites);
  }

  /** Returns the size of the row's puts, tombstones and expected values. */
  public long getRawBytes() {
    long bytes = 0;
    for (ColumnRevert column : columns) {
      if (column.hasWrites()) {
        Cell tombstone = createTombstone(column, 0);
        bytes +=
            column.puts().stream().mapToLong(Cell::rawSize).sum()
                + (long) column.deletedTimestamps().size() * tombstone.rawSize()
                + Objects.requireNonNullElse(column.currentValue(), Cell.EMPTY).length;
      }
    }
    return bytes;
  }
}
