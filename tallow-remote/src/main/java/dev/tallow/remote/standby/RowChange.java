package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.Discards;
import dev.tallow.common.resolve.LayeredHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One row's cells in a step, split by the rules of their families.
 *
 * <p>Under HBase's default rules, the order of writes matters only among equal keys, so the newest
 * cell of each key can be written at once. Under NEW_VERSION_BEHAVIOR, a tombstone's position
 * matters, so a family with one is resolved against the standby's content instead.
 *
 * <p>Discards are applied first: to the row's own puts here, and to stored puts by the same write
 * as those.
 */
final class RowChange {
  private final byte[] row;
  private List<Cell> unordered;
  private List<Cell> unlisted = List.of();
  private List<Cell> ordered = List.of();
  private Set<byte[]> orderedFamilies = Collections.emptySet();
  private Map<Cell, Cell> resets = Collections.emptyMap();

  /** Without the discards, and without the puts that they remove. */
  private List<Cell> cells;

  /** In key order, without those that another one includes. */
  private List<Cell> discards = List.of();

  private boolean hasTombstones;
  private long rawBytes;
  private @Nullable Set<Cell> columns;
  private @Nullable TombstoneIndex tombstones;

  /** {@code logged} is not empty, is in {@link Cell#ORDER}, and has only families of the schema. */
  RowChange(List<Cell> logged, TableSchema schema) {
    this.row = logged.get(0).row();
    this.cells = logged;
    this.unordered = logged;
    boolean hasOnlyDistinctPuts = true;
    Cell previous = null;
    for (Cell cell : logged) {
      rawBytes += cell.rawSize();
      hasOnlyDistinctPuts &=
          cell.type() == CellType.PUT
              && (previous == null || Cell.compareKeys(previous, cell) != 0);
      previous = cell;
    }
    // Most rows have only puts, which are all unordered, and need none of the other collections.
    if (!hasOnlyDistinctPuts) {
      classifyCells(logged, schema);
    }
  }

  private void classifyCells(List<Cell> logged, TableSchema schema) {
    unordered = new ArrayList<>();
    unlisted = new ArrayList<>();
    ordered = new ArrayList<>();
    orderedFamilies = new TreeSet<>(Arrays::compareUnsigned);
    resets = new TreeMap<>(TombstoneIndex.BY_COLUMN);
    discards = new ArrayList<>();
    for (Cell cell : logged) {
      if (cell.type().isDiscard()) {
        addDiscard(cell);
      }
    }
    cells = discards.isEmpty() ? logged : omitDiscards(logged);
    for (Cell cell : cells) {
      hasTombstones |= TombstoneIndex.isTombstone(cell);
      if (cell.type() != CellType.PUT && hasNewVersionBehavior(schema, cell)) {
        orderedFamilies.add(cell.family());
      } else if (cell.type() == CellType.COLUMN_RESET) {
        resets.putIfAbsent(cell, cell);
      }
    }
    Cell previous = null;
    for (Cell cell : cells) {
      if (isOrdered(cell)) {
        ordered.add(cell);
      } else if (cell.type() != CellType.COLUMN_RESET) {
        if (previous == null || Cell.compareKeys(previous, cell) != 0) {
          if (!isDiscarded(cell)) {
            unordered.add(cell);
          } else if (schema.keepsDeletedCells(cell.family())) {
            unlisted.add(cell);
          }
        }
        previous = cell;
      }
    }
  }

  /** Every stored put precedes {@code discard}, so a column needs nothing below a DISCARD_OLDER. */
  private void addDiscard(Cell discard) {
    // One timestamp has at most two discards, and DISCARD_OLDER is the first.
    for (Cell earlier : discards.subList(Math.max(0, discards.size() - 2), discards.size())) {
      if (Cell.compareKeys(earlier, discard) == 0
          || (earlier.type() == CellType.DISCARD_OLDER
              && earlier.timestamp() > discard.timestamp()
              && TombstoneIndex.BY_COLUMN.compare(earlier, discard) == 0)) {
        return;
      }
    }
    discards.add(discard);
  }

  private static List<Cell> omitDiscards(List<Cell> sorted) {
    Discards rule = new Discards();
    List<Cell> remaining = new ArrayList<>();
    for (Cell cell : sorted) {
      if (!rule.consumeCell(cell)) {
        remaining.add(cell);
      }
    }
    return remaining;
  }

  /** Returns the discards, which must be in the first write of this change. */
  List<Cell> getDiscards() {
    return discards;
  }

  /** Returns what remains of the standby's {@code stored} cells after {@link #getDiscards}. */
  List<Cell> applyDiscards(List<Cell> stored) {
    return discards.isEmpty()
        ? stored
        : omitDiscards(
            Stream.concat(stored.stream(), discards.stream()).sorted(Cell.ORDER).toList());
  }

  static boolean hasNewVersionBehavior(TableSchema schema, Cell cell) {
    return schema
        .findFamily(cell.family())
        .map(TableSchema.Family::newVersionBehavior)
        .orElse(false);
  }

  /**
   * Returns the puts that a reset omits only because they are deleted, and that KEEP_DELETED_CELLS
   * retains for time-range scans.
   */
  List<Cell> listKeptDeletedPuts(List<Cell> stored) {
    if (unlisted.isEmpty()) {
      return List.of();
    }
    TombstoneIndex older = new TombstoneIndex(stored);
    return unlisted.stream().filter(put -> older.masks(put) || getTombstones().masks(put)).toList();
  }

  /** Whether a reset shows that the source lost a tombstone of this change or of {@code stored}. */
  boolean hasLostTombstone(List<Cell> stored) {
    return Stream.concat(cells.stream(), stored.stream().map(cell -> cell.withPosition(0, 0)))
        .anyMatch(
            cell -> {
              Cell reset = resets.get(cell);
              return reset != null && ColumnResets.isLostTombstone(reset, cell);
            });
  }

  /** Whether any reset of this change shows that the source lost {@code tombstone}. */
  boolean isLostTombstone(Cell tombstone) {
    return resetsColumn(tombstone)
        && cells.stream()
            .anyMatch(
                cell ->
                    cell.type() == CellType.COLUMN_RESET
                        && TombstoneIndex.BY_COLUMN.compare(cell, tombstone) == 0
                        && ColumnResets.isLostTombstone(cell, tombstone));
  }

  private boolean isDiscarded(Cell cell) {
    Cell reset = findReset(cell);
    return reset != null && cell.type() == CellType.PUT && Cell.compareCommitOrder(cell, reset) < 0;
  }

  /** A reset omits a put at {@link Long#MAX_VALUE}, as HBase's read of one column does. */
  private @Nullable Cell findReset(Cell cell) {
    return cell.type() == CellType.PUT && cell.timestamp() == Long.MAX_VALUE
        ? null
        : resets.get(cell);
  }

  byte[] getRow() {
    return row;
  }

  long getRawBytes() {
    return rawBytes;
  }

  /** Returns the cells, with distinct keys, that can be written in any order. */
  List<Cell> getUnorderedCells() {
    return unordered;
  }

  /** Returns every put, also those that a reset or an overwrite follows. */
  List<Cell> listPuts() {
    return cells.stream().filter(cell -> cell.type() == CellType.PUT).toList();
  }

  List<Cell> getOrderedCells() {
    return ordered;
  }

  boolean isOrdered(Cell cell) {
    return orderedFamilies.contains(cell.family());
  }

  /** Whether it deletes from a family whose deleted cells have an order that no read reveals. */
  boolean changesLayers(TableSchema schema) {
    return orderedFamilies.stream()
        .anyMatch(
            family -> schema.findFamily(family).filter(LayeredHistory::hasLayers).isPresent());
  }

  boolean hasTombstones() {
    return hasTombstones;
  }

  boolean hasResets() {
    return !resets.isEmpty();
  }

  boolean resetsColumn(Cell cell) {
    return findReset(cell) != null;
  }

  TombstoneIndex getTombstones() {
    if (tombstones == null) {
      tombstones = new TombstoneIndex(cells);
    }
    return tombstones;
  }

  /** Whether a stored cell of this row can affect the change or be affected by it. */
  boolean concerns(Cell stored) {
    return stored.type() != CellType.PUT || concernsColumn(stored);
  }

  boolean concernsColumn(Cell stored) {
    if (columns == null) {
      columns = new TreeSet<>(TombstoneIndex.BY_COLUMN);
      columns.addAll(cells);
      columns.addAll(discards);
    }
    return columns.contains(stored) || getTombstones().hasFamilyTombstone(stored);
  }

  /**
   * Reads from {@code cursor}, and closes it, the cells that concern each of the sorted changes.
   */
  static Map<RowChange, List<Cell>> collectCells(List<RowChange> changes, CellCursor cursor)
      throws IOException {
    Map<RowChange, List<Cell>> stored = new HashMap<>();
    try (cursor) {
      Cell cell = cursor.next();
      for (RowChange change : changes) {
        List<Cell> rowCells = new ArrayList<>();
        while (cell != null && Arrays.compareUnsigned(cell.row(), change.row) < 0) {
          cell = cursor.next();
        }
        for (; cell != null && Arrays.equals(cell.row(), change.row); cell = cursor.next()) {
          if (change.concerns(cell)) {
            rowCells.add(cell);
          }
        }
        stored.put(change, rowCells);
      }
    }
    return stored;
  }

  /** Returns the rows from the first to the last of the sorted changes. */
  static KeyRange getSpan(List<RowChange> changes) {
    byte[] lastRow = changes.get(changes.size() - 1).row;
    return new KeyRange(changes.get(0).row, Arrays.copyOf(lastRow, lastRow.length + 1));
  }
}
