package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.resolve.LayeredHistory;
import java.nio.ByteBuffer;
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
 * @param changes the one mutation that changes what the row shows
 * @param rewrites the columns to write again afterwards, with their deleted history. Without the
 *     plugin, as in a snapshot, HBase counts overwritten puts against a version that precedes a
 *     version tombstone, but not against one that follows it.
 */
record OrderedWrites(List<Cell> changes, List<Cell> rewrites) {
  /** Equals the constant of the remote plugin's {@code AppliedTombstoneTracker}. */
  private static final long TOMBSTONE_MAGIC = 0x74616c6c6f772e31L;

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

  /**
   * As {@link #compute}, after an attempt that may have ended before its rewrites. Reads do not
   * show that, so every column is written again.
   */
  static OrderedWrites computeRepair(
      List<Cell> stored, List<Cell> visible, List<Cell> expected, Predicate<Cell> scope) {
    OrderedWrites writes = compute(stored, visible, expected, scope);
    Set<Cell> rewritten = TableWriter.toKeySet(writes.rewrites);
    expected.stream()
        .filter(scope.and(cell -> !rewritten.contains(cell)))
        .forEach(writes.rewrites::add);
    return writes;
  }

  private void addColumn(List<Cell> storedPuts, Set<Cell> visible, List<Cell> expected) {
    List<Cell> survivors = listSurvivors(expected);
    boolean hasHistory = !expected.stream().allMatch(OrderedWrites::isPut);
    survivors.stream()
        .filter(put -> !visible.contains(put.withPosition(0, 0)))
        .forEach(changes::add);
    List<Cell> marked =
        expected.stream().map(cell -> isPut(cell) ? cell : markTombstone(cell, survivors)).toList();
    marked.stream()
        .filter(cell -> !isPut(cell))
        .forEach(cell -> changes.add(cell.withPosition(0, 0)));
    if (deleteExtraPuts(storedPuts, visible, expected, survivors) || hasHistory) {
      rewrites.addAll(marked);
    }
  }

  /** Returns whether a tombstone lies above an expected cell. */
  private boolean deleteExtraPuts(
      List<Cell> storedPuts, Set<Cell> visible, List<Cell> expected, List<Cell> survivors) {
    Set<Cell> expectedKeys = TableWriter.toKeySet(expected);
    List<Cell> extraPuts = storedPuts.stream().filter(put -> !expectedKeys.contains(put)).toList();
    if (extraPuts.isEmpty()) {
      return false;
    }
    Cell newestExtra = extraPuts.get(0);
    if (newestExtra.qualifier().length == 0) {
      // HBase's scans fail on a tombstone of the empty qualifier, unless it is the row's first
      // cell.
      if (Collections.disjoint(visible, extraPuts)) {
        return false;
      }
      long timestamp = Math.max(newestExtra.timestamp(), Long.MAX_VALUE - 1);
      changes.add(
          markTombstone(
              TombstoneIndex.createTombstone(newestExtra, timestamp, CellType.DELETE_COLUMN),
              survivors));
      return true;
    }
    long lowestTimestamp =
        expected.stream().mapToLong(Cell::timestamp).min().orElse(Long.MAX_VALUE);
    for (Cell put : extraPuts) {
      changes.add(
          put.timestamp() > lowestTimestamp
              ? markTombstone(
                  TombstoneIndex.createTombstone(put, put.timestamp(), CellType.DELETE_VERSION),
                  List.of())
              : TombstoneIndex.createTombstone(put, put.timestamp(), CellType.DELETE_COLUMN));
    }
    return newestExtra.timestamp() > lowestTimestamp;
  }

  /** Returns the puts of one canonical column that a scan shows. */
  private static List<Cell> listSurvivors(List<Cell> column) {
    return column.stream()
        .filter(cell -> LayeredHistory.getLayer(cell) == 0)
        .takeWhile(OrderedWrites::isPut)
        .toList();
  }

  /**
   * The remote plugin counts no versions at such a tombstone, and does not mask {@code survivors}.
   */
  private static Cell markTombstone(Cell tombstone, List<Cell> survivors) {
    ByteBuffer value =
        ByteBuffer.allocate((1 + survivors.size()) * Long.BYTES).putLong(TOMBSTONE_MAGIC);
    survivors.forEach(put -> value.putLong(put.timestamp()));
    return new Cell(
        tombstone.row(),
        tombstone.family(),
        tombstone.qualifier(),
        tombstone.timestamp(),
        tombstone.type(),
        value.array(),
        tombstone.tags(),
        tombstone.commitTime(),
        tombstone.sequenceId());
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
