package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What the repository knows of the columns of one row that the reverted range changed. */
public record RowHistory(byte[] row, List<Column> columns) {
  /**
   * One column. Its logs include the tombstones of its family.
   *
   * @param earlier the versions that were visible before the range, whether or not they have
   *     expired since
   */
  public record Column(
      byte[] family,
      byte[] qualifier,
      List<Cell> earlier,
      List<Cell> revertedLog,
      List<Cell> laterLog) {}

  /** Selects the changed columns; a drop or truncation has emptied {@code clearedFamilies}. */
  static RowHistory of(
      byte[] row,
      List<Cell> earlier,
      List<Cell> revertedLog,
      List<Cell> laterLog,
      Set<byte[]> clearedFamilies) {
    ColumnIndex earlierCells = new ColumnIndex(earlier);
    ColumnIndex revertedCells = new ColumnIndex(revertedLog);
    ColumnIndex laterCells = new ColumnIndex(laterLog);
    Set<Cell> keys = new TreeSet<>(ColumnIndex.COLUMN_ORDER);
    keys.addAll(earlier);
    keys.addAll(revertedLog);
    List<Column> columns = new ArrayList<>();
    for (Cell key : keys) {
      List<Cell> versions = earlierCells.listCells(key.family(), key.qualifier());
      List<Cell> changes = revertedCells.listCells(key.family(), key.qualifier());
      if (versions.isEmpty()
          ? changes.stream().anyMatch(cell -> cell.type() == CellType.PUT)
          : (!changes.isEmpty() || clearedFamilies.contains(key.family()))) {
        columns.add(
            new Column(
                key.family(),
                key.qualifier(),
                versions,
                changes,
                laterCells.listCells(key.family(), key.qualifier())));
      }
    }
    return new RowHistory(row, columns);
  }
}
