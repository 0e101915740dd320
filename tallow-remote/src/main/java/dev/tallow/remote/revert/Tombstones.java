package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.List;

/** HBase's rules for the tombstones of one column and its family. */
final class Tombstones {
  private Tombstones() {}

  static boolean isTombstone(Cell cell) {
    return cell.type() != CellType.PUT && cell.type() != CellType.COLUMN_RESET;
  }

  static List<Cell> listTombstones(List<Cell> cells) {
    return cells.stream().filter(Tombstones::isTombstone).toList();
  }

  /** Whether {@code tombstone} masks every version up to its timestamp, and not only one. */
  static boolean masksOlderVersions(Cell tombstone) {
    return tombstone.type() == CellType.DELETE_FAMILY || tombstone.type() == CellType.DELETE_COLUMN;
  }

  static boolean masks(Cell tombstone, long timestamp) {
    return masksOlderVersions(tombstone)
        ? timestamp <= tombstone.timestamp()
        : timestamp == tombstone.timestamp();
  }

  static boolean isMasked(long timestamp, List<Cell> tombstones) {
    return tombstones.stream().anyMatch(tombstone -> masks(tombstone, timestamp));
  }
}
