package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The range tombstones over one column under NEW_VERSION_BEHAVIOR: the last of each timestamp. */
final class OrderedTombstones {
  private final TreeMap<Long, Cell> family = new TreeMap<>();
  private final EntryFamilyTombstones pending = new EntryFamilyTombstones();
  private final TreeMap<Long, Cell> column = new TreeMap<>();

  void startRow() {
    pending.clear();
    family.clear();
  }

  void startColumn() {
    pending.drainTombstones(tombstone -> family.putIfAbsent(tombstone.timestamp(), tombstone));
    column.clear();
  }

  /** Returns whether {@code cell} is a range tombstone. Cells arrive in {@link Cell#ORDER}. */
  boolean add(Cell cell) {
    if (cell.type() == CellType.DELETE_FAMILY) {
      pending.addTombstone(cell);
    } else if (cell.type() == CellType.DELETE_COLUMN) {
      column.putIfAbsent(cell.timestamp(), cell);
    } else {
      return false;
    }
    return true;
  }

  /**
   * Returns the tombstone with the least timestamp among those that mask {@code put}. The empty
   * qualifier gets none, because HBase's scans fail on its tombstones once a newer put exists.
   */
  @Nullable Cell findLowestMasking(Cell put) {
    if (put.qualifier().length == 0) {
      return null;
    }
    Cell ofColumn = findLowestMasking(column, put);
    Cell ofFamily = findLowestMasking(family, put);
    return ofColumn == null || (ofFamily != null && ofFamily.timestamp() < ofColumn.timestamp())
        ? ofFamily
        : ofColumn;
  }

  private static @Nullable Cell findLowestMasking(TreeMap<Long, Cell> tombstones, Cell put) {
    for (Cell tombstone : tombstones.tailMap(put.timestamp()).values()) {
      if (Cell.compareCommitOrder(tombstone, put) >= 0) {
        return tombstone;
      }
    }
    return null;
  }
}
