package dev.tallow.core.standby;

import dev.tallow.core.catalog.StandbyState;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellType;
import dev.tallow.core.model.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads and writes one table of the standby during a step, and tracks its tombstones. */
final class TableWriter {
  private final StandbyReplica replica;
  private final TableSchema schema;
  private long maxTimestamp;
  private long maxStaleTimestamp;

  TableWriter(StandbyReplica replica, TableSchema schema, StandbyState.Tombstones tombstones) {
    this.replica = replica;
    this.schema = schema;
    this.maxTimestamp = tombstones.maxTimestamp();
    this.maxStaleTimestamp = tombstones.maxStaleTimestamp();
  }

  TableSchema getSchema() {
    return schema;
  }

  StandbyState.Tombstones getTombstones() {
    return new StandbyState.Tombstones(maxTimestamp, maxStaleTimestamp);
  }

  /** Accounts for the tombstones among {@code cells}, which the source has too. */
  void trackTombstones(List<Cell> cells) {
    for (Cell cell : cells) {
      if (TombstoneIndex.isTombstone(cell)) {
        maxTimestamp = Math.max(maxTimestamp, cell.timestamp());
      }
    }
  }

  /**
   * Returns tombstones for the {@code stored} puts that {@code expected} lacks and that nothing
   * masks yet. The source has no such tombstones, so they count as stale; so do stored version
   * tombstones, which an interrupted attempt may have written.
   */
  List<Cell> deleteExtraPuts(List<Cell> stored, List<Cell> expected, Predicate<Cell> scope) {
    Set<Cell> expectedKeys = toKeySet(expected);
    TombstoneIndex tombstones =
        new TombstoneIndex(Stream.concat(stored.stream(), expected.stream()).toList());
    List<Cell> deletes = new ArrayList<>();
    for (Cell cell : stored) {
      if (!scope.test(cell) || expectedKeys.contains(cell)) {
        continue;
      }
      // NEW_VERSION_BEHAVIOR counts puts that share a sequence id as one version, so a version
      // that is only over the limit could return. Its tombstones mask no later put.
      boolean ordered = RowChange.hasNewVersionBehavior(schema, cell);
      boolean extra =
          cell.type() == CellType.PUT && (ordered || tombstones.listMasking(cell).isEmpty());
      if (extra) {
        deletes.add(TombstoneIndex.createVersionTombstone(cell));
      }
      if ((extra || cell.type() == CellType.DELETE_VERSION) && !ordered) {
        maxStaleTimestamp = Math.max(maxStaleTimestamp, cell.timestamp());
      }
    }
    return deletes;
  }

  /**
   * Returns the {@code expected} cells to write after {@code orderedDeletes}: those that {@code
   * stored} lacks or has with other content, and all of a column with such a delete. HBase counts
   * overwritten puts against a version that precedes a tombstone, but not against one that follows.
   */
  static List<Cell> listMissing(List<Cell> stored, List<Cell> expected, List<Cell> orderedDeletes) {
    Set<Cell> rewrittenColumns = new TreeSet<>(TombstoneIndex.BY_COLUMN);
    rewrittenColumns.addAll(orderedDeletes);
    Set<Cell> present = new HashSet<>(stored);
    return expected.stream()
        .filter(
            cell -> rewrittenColumns.contains(cell) || !present.contains(cell.withPosition(0, 0)))
        .toList();
  }

  static Set<Cell> toKeySet(List<Cell> cells) {
    Set<Cell> keys = new TreeSet<>(Cell::compareKeys);
    keys.addAll(cells);
    return keys;
  }

  Map<RowChange, List<Cell>> readRawCells(List<RowChange> changes) throws IOException {
    return changes.isEmpty()
        ? Map.of()
        : RowChange.collectCells(changes, replica.readRawCells(schema.name(), listRows(changes)));
  }

  Map<RowChange, List<Cell>> readVisibleCells(List<RowChange> changes) throws IOException {
    return changes.isEmpty()
        ? Map.of()
        : RowChange.collectCells(
            changes, replica.readVisibleCells(schema.name(), listRows(changes)));
  }

  private static List<byte[]> listRows(List<RowChange> changes) {
    return changes.stream().map(RowChange::getRow).toList();
  }

  /** Writes cells in any order; of those with equal keys, the first. */
  void writeCells(List<Cell> cells) throws IOException {
    if (!cells.isEmpty()) {
      replica.writeCells(schema.name(), List.copyOf(toKeySet(cells)));
    }
  }

  void purgeTombstones(List<Cell> tombstones) throws IOException {
    if (!tombstones.isEmpty()) {
      replica.purgeTombstones(schema.name(), List.copyOf(toKeySet(tombstones)));
    }
  }
}
