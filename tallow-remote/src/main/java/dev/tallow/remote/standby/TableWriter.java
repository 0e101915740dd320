package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.LayeredHistory;
import dev.tallow.common.work.LogStage;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads and writes one table of the standby during a step, and tracks its tombstones. */
final class TableWriter {
  private final StandbyReplica replica;
  private final TableSchema schema;
  private final RowTombstoneBounds rowBounds;

  /** The end of the step, or the cut of the load. */
  private final long cut;

  private long maxTimestamp;
  private long maxStaleTimestamp;
  private long maxClockTimestamp;

  TableWriter(
      StandbyReplica replica, TableSchema schema, StandbyState.Tombstones tombstones, long cut) {
    this(replica, schema, tombstones, cut, new RowTombstoneBounds(Long.MAX_VALUE));
  }

  TableWriter(
      StandbyReplica replica,
      TableSchema schema,
      StandbyState.Tombstones tombstones,
      long cut,
      RowTombstoneBounds rowBounds) {
    this.rowBounds = rowBounds;
    this.replica = replica;
    this.schema = schema;
    this.cut = cut;
    this.maxTimestamp = tombstones.maxTimestamp();
    this.maxStaleTimestamp = tombstones.maxStaleTimestamp();
    this.maxClockTimestamp = tombstones.maxClockTimestamp();
  }

  TableSchema getSchema() {
    return schema;
  }

  StandbyState.Tombstones getTombstones() {
    return new StandbyState.Tombstones(maxTimestamp, maxStaleTimestamp, maxClockTimestamp);
  }

  /** Accounts for the tombstones among {@code cells}, which the source has too. */
  void trackTombstones(List<Cell> cells) {
    cells.forEach(this::trackTombstone);
  }

  /** As {@link #trackTombstones}, and returns {@code cell}. */
  Cell trackTombstone(Cell cell) {
    trackTimestamp(cell);
    if (TombstoneIndex.isTombstone(cell)) {
      maxTimestamp = Math.max(maxTimestamp, cell.timestamp());
      rowBounds.addTombstone(cell);
    }
    return cell;
  }

  /** Accounts for the timestamp of {@code cell} alone, also if it is a tombstone. */
  void trackTimestamp(Cell cell) {
    if (ClockLead.isStampedAhead(cell, cut)) {
      maxClockTimestamp = Math.max(maxClockTimestamp, cell.timestamp());
    }
  }

  /**
   * Returns tombstones for the {@code stored} puts that {@code expected} lacks and that nothing
   * masks yet, under the default rules. The source has no such tombstones, so they count as stale;
   * so do stored version tombstones, which an interrupted attempt may have written.
   *
   * @param listedIfDeleted whether {@code expected} would have a put that only time-range scans
   *     show
   */
  List<Cell> deleteExtraPuts(
      List<Cell> stored,
      List<Cell> expected,
      Predicate<Cell> scope,
      Predicate<Cell> listedIfDeleted) {
    Set<Cell> expectedKeys = toKeySet(expected);
    TombstoneIndex tombstones =
        new TombstoneIndex(Stream.concat(stored.stream(), expected.stream()).toList());
    List<Cell> deletes = new ArrayList<>();
    for (Cell cell : stored) {
      if (!scope.test(cell) || expectedKeys.contains(cell)) {
        continue;
      }
      boolean extra =
          cell.type() == CellType.PUT
              && (listedIfDeleted.test(cell)
                  ? !tombstones.hasVersionTombstone(cell)
                  : !tombstones.masks(cell));
      if (extra) {
        deletes.add(
            StandbyReplica.markForRemoval(
                TombstoneIndex.createTombstone(cell, cell.timestamp(), CellType.DELETE_VERSION)));
      }
      if (extra || cell.type() == CellType.DELETE_VERSION) {
        maxStaleTimestamp = Math.max(maxStaleTimestamp, cell.timestamp());
      }
    }
    return deletes;
  }

  /** Returns the cells that mark {@code tombstones}, which the source has lost without a purge. */
  List<Cell> markLostTombstones(List<Cell> tombstones) {
    tombstones.forEach(cell -> maxStaleTimestamp = Math.max(maxStaleTimestamp, cell.timestamp()));
    return tombstones.stream().map(StandbyReplica::markForRemoval).toList();
  }

  static Set<Cell> toKeySet(List<Cell> cells) {
    Set<Cell> keys = new TreeSet<>(Cell::compareKeys);
    keys.addAll(cells);
    return keys;
  }

  Map<RowChange, List<Cell>> readRawCells(List<RowChange> changes) throws IOException {
    if (changes.isEmpty()) {
      return Map.of();
    }
    long startNanos = System.nanoTime();
    Map<RowChange, List<Cell>> stored =
        RowChange.collectCells(changes, replica.readRawCells(schema.name(), listRows(changes)));
    LogStage.STEP_READ.recordSince(startNanos);
    return applyDiscards(stored);
  }

  MaskedPutIndex getMaskedPuts() {
    return replica.getMaskedPuts(schema.name());
  }

  CellCursor scanRawCells(byte[] family, KeyRange range) throws IOException {
    return replica.scanRawCells(schema.name(), family, range);
  }

  Map<RowChange, List<Cell>> readVisibleCells(List<RowChange> changes) throws IOException {
    return changes.isEmpty()
        ? Map.of()
        : applyDiscards(
            RowChange.collectCells(
                changes, replica.readVisibleCells(schema.name(), listRows(changes))));
  }

  /** The rows are read before their changes' discards are written. */
  private static Map<RowChange, List<Cell>> applyDiscards(Map<RowChange, List<Cell>> stored) {
    stored.replaceAll(RowChange::applyDiscards);
    return stored;
  }

  private static List<byte[]> listRows(List<RowChange> changes) {
    return changes.stream().map(RowChange::getRow).toList();
  }

  /** Writes cells layer by layer; of those with equal keys in one layer, the first. */
  void writeCells(List<Cell> cells) throws IOException {
    Map<Long, List<Cell>> layers =
        cells.stream()
            .collect(
                Collectors.groupingBy(LayeredHistory::getLayer, TreeMap::new, Collectors.toList()));
    for (List<Cell> layer : layers.values()) {
      replica.writeCells(schema.name(), List.copyOf(toKeySet(layer)));
    }
  }

  void purgeTombstones(List<Cell> tombstones) throws IOException {
    if (!tombstones.isEmpty()) {
      replica.purgeTombstones(schema.name(), List.copyOf(toKeySet(tombstones)));
    }
  }
}
