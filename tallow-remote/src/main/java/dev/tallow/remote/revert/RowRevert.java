package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.List;
import java.util.Objects;

/** The columns of one row that differ from their content before the reverted range. */
public record RowRevert(byte[] row, List<ColumnRevert> columns) {
  boolean hasWrites() {
    return columns.stream().anyMatch(ColumnRevert::hasWrites);
  }

  /** Returns the size of the row's puts, tombstones and expected values. */
  public long getRawBytes() {
    long bytes = 0;
    for (ColumnRevert column : columns) {
      if (column.hasWrites()) {
        Cell tombstone =
            new Cell(
                row,
                column.family(),
                column.qualifier(),
                0,
                CellType.DELETE_VERSION,
                Cell.EMPTY,
                Cell.EMPTY,
                0,
                0);
        bytes +=
            column.puts().stream().mapToLong(Cell::rawSize).sum()
                + (long) column.deletedTimestamps().size() * tombstone.rawSize()
                + Objects.requireNonNullElse(column.currentValue(), Cell.EMPTY).length;
      }
    }
    return bytes;
  }
}
