package dev.tallow.hbase;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.jspecify.annotations.Nullable;

/** Converts between HBase's cells and Tallow's. */
public final class CellConverter {
  private CellConverter() {}

  public static Cell fromHBase(org.apache.hadoop.hbase.Cell cell, long sequenceId) {
    return fromHBase(cell, sequenceId, null);
  }

  /**
   * Shares the row and family arrays of {@code previous} where they are equal, which saves memory.
   */
  public static Cell fromHBase(
      org.apache.hadoop.hbase.Cell cell, long sequenceId, @Nullable Cell previous) {
    CellType type =
        switch (cell.getType()) {
          case Put -> CellType.PUT;
          case Delete -> CellType.DELETE_VERSION;
          case DeleteColumn -> CellType.DELETE_COLUMN;
          case DeleteFamily -> CellType.DELETE_FAMILY;
          case DeleteFamilyVersion -> CellType.DELETE_FAMILY_VERSION;
        };
    return new Cell(
        previous != null && CellUtil.matchingRows(cell, previous.row())
            ? previous.row()
            : CellUtil.cloneRow(cell),
        previous != null && CellUtil.matchingFamily(cell, previous.family())
            ? previous.family()
            : CellUtil.cloneFamily(cell),
        CellUtil.cloneQualifier(cell),
        cell.getTimestamp(),
        type,
        CellUtil.cloneValue(cell),
        cell.getTagsLength() == 0 ? Cell.EMPTY : PrivateCellUtil.cloneTags(cell),
        0,
        sequenceId);
  }

  public static KeyValue toHBase(Cell cell) {
    KeyValue.Type type =
        switch (cell.type()) {
          case PUT -> KeyValue.Type.Put;
          case DELETE_VERSION -> KeyValue.Type.Delete;
          case DELETE_COLUMN -> KeyValue.Type.DeleteColumn;
          case DELETE_FAMILY -> KeyValue.Type.DeleteFamily;
          case DELETE_FAMILY_VERSION -> KeyValue.Type.DeleteFamilyVersion;
          case COLUMN_RESET ->
              throw new IllegalArgumentException("cell " + cell + " has no HBase form");
        };
    return new KeyValue(
        cell.row(),
        cell.family(),
        cell.qualifier(),
        cell.timestamp(),
        type,
        cell.value(),
        cell.tags());
  }
}
