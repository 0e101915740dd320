package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The writes that give one row's families with NEW_VERSION_BEHAVIOR their expected cells.
 *
 * <p>Every stored put that is not expected gets a tombstone, hidden ones included: HBase counts the
 * puts of one mutation as one version, so a put that is only over the limit could return.
 *
 * @param changes the writes that change what the row shows
 * @param rewrites the columns to write again afterwards. HBase counts overwritten puts against a
 *     version that precedes a version tombstone, but not against one that follows it.
 */
record OrderedWrites(List<Cell> changes, List<Cell> rewrites) {
  /** Compares the cells of one row that are in {@code scope}; {@code expected} is canonical. */
  static OrderedWrites compute(
      List<Cell> stored, List<Cell> visible, List<Cell> expected, Predicate<Cell> scope) {
    OrderedWrites writes = new OrderedWrites(new ArrayList<>(), new ArrayList<>());
    Map<Cell, List<Cell>> storedColumns = groupColumns(stored, scope.and(OrderedWrites::isPut));
    Map<Cell, List<Cell>> expectedColumns = groupColumns(expected, scope);
    storedColumns.keySet().forEach(column -> expectedColumns.putIfAbsent(column, List.of()));
    Set<Cell> visibleCells = new HashSet<>(visible);
    expectedColumns.forEach(
        (column, cells) ->
            writes.addColumn(storedColumns.getOrDefault(column, List.of()), visibleCells, cells));
    return writes;
  }

  private void addColumn(List<Cell> storedPuts, Set<Cell> visible, List<Cell> expected) {
    boolean hasHistory = !expected.stream().allMatch(OrderedWrites::isPut);
    expected.stream()
        .filter(cell -> hasHistory || !visible.contains(cell.withPosition(0, 0)))
        .forEach(changes::add);
    Set<Cell> expectedKeys = TableWriter.toKeySet(expected);
    List<Cell> extraPuts = storedPuts.stream().filter(put -> !expectedKeys.contains(put)).toList();
    if (extraPuts.isEmpty()) {
      return;
    }
    Cell newestExtra = extraPuts.get(0);
    if (newestExtra.qualifier().length == 0) {
      // HBase's scans fail on a tombstone of the empty qualifier, unless it is the row's first
      // cell.
      if (!Collections.disjoint(visible, extraPuts)) {
        changes.add(
            TombstoneIndex.createTombstone(
                newestExtra,
                Math.max(newestExtra.timestamp(), Long.MAX_VALUE - 1),
                CellType.DELETE_COLUMN));
        rewrites.addAll(expected);
      }
      return;
    }
    long lowestTimestamp =
        expected.stream().mapToLong(Cell::timestamp).min().orElse(Long.MAX_VALUE);
    for (Cell put : extraPuts) {
      CellType type =
          put.timestamp() > lowestTimestamp ? CellType.DELETE_VERSION : CellType.DELETE_COLUMN;
      changes.add(TombstoneIndex.createTombstone(put, put.timestamp(), type));
    }
    if (newestExtra.timestamp() > lowestTimestamp) {
      rewrites.addAll(expected);
    }
  }

  private static Map<Cell, List<Cell>> groupColumns(List<Cell> cells, Predicate<Cell> scope) {
    Map<Cell, List<Cell>> columns = new TreeMap<>(TombstoneIndex.BY_COLUMN);
    cells.stream()
        .filter(scope)
        .forEach(cell -> columns.computeIfAbsent(cell, key -> new ArrayList<>()).add(cell));
    return columns;
  }

  private static boolean isPut(Cell cell) {
    return cell.type() == CellType.PUT;
  }
}
