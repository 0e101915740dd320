package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The tombstones of one row, by the column or family that they mask. */
final class TombstoneIndex {
  private static final Comparator<Cell> BY_FAMILY =
      Comparator.comparing(Cell::family, Arrays::compareUnsigned);

  /** Orders the cells of one row by column only. */
  static final Comparator<Cell> BY_COLUMN =
      BY_FAMILY.thenComparing(Cell::qualifier, Arrays::compareUnsigned);

  private final Map<Cell, List<Cell>> byFamily = new TreeMap<>(BY_FAMILY);
  private final Map<Cell, List<Cell>> byColumn = new TreeMap<>(BY_COLUMN);

  /** Indexes the tombstones among {@code cells}. */
  TombstoneIndex(List<Cell> cells) {
    for (Cell cell : cells) {
      if (isTombstone(cell)) {
        boolean familyWide = cell.type().isFamilyTombstone();
        (familyWide ? byFamily : byColumn)
            .computeIfAbsent(cell, key -> new ArrayList<>())
            .add(cell);
      }
    }
  }

  static boolean isTombstone(Cell cell) {
    return cell.type() != CellType.PUT && cell.type() != CellType.COLUMN_RESET;
  }

  static Cell createTombstone(Cell put, long timestamp, CellType type) {
    return new Cell(
        put.row(), put.family(), put.qualifier(), timestamp, type, Cell.EMPTY, Cell.EMPTY, 0, 0);
  }

  boolean hasFamilyTombstone(Cell cell) {
    return byFamily.containsKey(cell);
  }

  boolean hasVersionTombstone(Cell put) {
    return listMasking(put).stream()
        .anyMatch(
            tombstone ->
                tombstone.type() == CellType.DELETE_VERSION
                    || tombstone.type() == CellType.DELETE_FAMILY_VERSION);
  }

  /** Lists the tombstones that mask {@code put} by timestamp. */
  List<Cell> listMasking(Cell put) {
    return Stream.concat(
            byFamily.getOrDefault(put, List.of()).stream(),
            byColumn.getOrDefault(put, List.of()).stream())
        .filter(
            tombstone ->
                tombstone.type() == CellType.DELETE_FAMILY
                        || tombstone.type() == CellType.DELETE_COLUMN
                    ? put.timestamp() <= tombstone.timestamp()
                    : put.timestamp() == tombstone.timestamp())
        .toList();
  }
}
