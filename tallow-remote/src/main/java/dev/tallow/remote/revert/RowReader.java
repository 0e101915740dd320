package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.SortedRun;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads chosen rows of sorted cells, in ascending order. */
final class RowReader implements Closeable {
  /** About the cost of opening the inputs again at a distant row. */
  private static final long MAX_SKIPPED_BYTES = 4 << 20;

  private static final long MAX_SLICE_BYTES = 64 << 20;

  /** Planning a column takes about 1 KB of heap, however small its cells are. */
  private static final int MAX_SLICE_CELL_COUNT = 200_000;

  private final SortedRun.Source source;
  private final KeyRange rows;
  private @Nullable CellCursor cursor;
  private @Nullable Cell nextCell;

  /** The tombstones that were passed in the family of the last cell. */
  private Cells familyTombstones = new Cells();

  /** Cells with a limit on their size. */
  static final class Cells {
    final List<Cell> list = new ArrayList<>();

    /** The first cell of each column that alone exceeds the limit, and lacks its other cells. */
    final List<Cell> oversizedColumns = new ArrayList<>();

    long rawBytes;

    private void addCell(Cell cell) {
      list.add(cell);
      rawBytes += cell.rawSize();
    }

    boolean isFull() {
      return rawBytes > MAX_SLICE_BYTES || list.size() > MAX_SLICE_CELL_COUNT;
    }
  }

  RowReader(SortedRun.Source source, KeyRange rows) {
    this.source = source;
    this.rows = rows;
  }

  /** Returns the first row after those that were read. */
  Optional<byte[]> findNextRow() throws IOException {
    if (cursor == null) {
      openAt(rows.start());
    }
    return Optional.ofNullable(nextCell).map(Cell::row);
  }

  /**
   * Moves to {@code column} of {@code row}, or to the row's start if that is null. Adds the
   * tombstones of the column's family that precede it to {@code output}.
   */
  void seekColumn(byte[] row, @Nullable Cell column, Cells output) throws IOException {
    if (cursor == null) {
      openAt(row);
    }
    long skippedBytes = 0;
    while (nextCell != null && Arrays.compareUnsigned(nextCell.row(), row) < 0) {
      skippedBytes += nextCell.rawSize();
      if (skippedBytes > MAX_SKIPPED_BYTES) {
        openAt(row);
      } else {
        nextCell = Objects.requireNonNull(cursor).next();
      }
    }
    if (column == null) {
      return;
    }
    for (Cell cell = findNextColumn(row);
        cell != null && ColumnIndex.COLUMN_ORDER.compare(cell, column) < 0;
        cell = findNextColumn(row)) {
      passCell(cell);
    }
    familyTombstones.list.stream()
        .filter(tombstone -> isSameStore(tombstone, column))
        .forEach(output::addCell);
  }

  /** Returns the next cell, unless it belongs to another row than {@code row}. */
  @Nullable Cell findNextColumn(byte[] row) {
    return nextCell != null && Arrays.equals(nextCell.row(), row) ? nextCell : null;
  }

  /** Adds the cells of the column of {@code key} to {@code output}, if they are the next ones. */
  void readColumn(Cell key, Cells output) throws IOException {
    Cells column = new Cells();
    for (Cell cell = findNextColumn(key.row());
        cell != null && ColumnIndex.COLUMN_ORDER.compare(cell, key) == 0;
        cell = findNextColumn(key.row())) {
      if (cell.type().isFamilyTombstone()) {
        output.addCell(cell);
      } else if (!column.isFull()) {
        column.addCell(cell);
      }
      passCell(cell);
    }
    if (column.isFull()) {
      output.oversizedColumns.add(column.list.get(0));
    } else {
      column.list.forEach(output::addCell);
    }
  }

  private void passCell(Cell cell) throws IOException {
    if (!familyTombstones.list.isEmpty() && !isSameStore(familyTombstones.list.get(0), cell)) {
      familyTombstones = new Cells();
    }
    if (cell.type().isFamilyTombstone()) {
      familyTombstones.addCell(cell);
      if (familyTombstones.isFull()) {
        throw refuseRow(
            cell.row(),
            "has over %d deletes of one family in the log"
                .formatted(familyTombstones.list.size() - 1));
      }
    }
    nextCell = Objects.requireNonNull(cursor).next();
  }

  static RefusedException refuseRow(byte[] row, String cause) {
    return new RefusedException(
        "row %s %s, which is a revert's limit; leave it out with --start-row and --stop-row"
            .formatted(HexFormat.of().withPrefix("\\x").withUpperCase().formatHex(row), cause));
  }

  private static boolean isSameStore(Cell left, Cell right) {
    return Arrays.equals(left.row(), right.row()) && Arrays.equals(left.family(), right.family());
  }

  private void openAt(byte[] row) throws IOException {
    close();
    CellCursor opened = source.read(new KeyRange(row, rows.end()));
    cursor = opened;
    nextCell = opened.next();
  }

  @Override
  public void close() throws IOException {
    if (cursor != null) {
      cursor.close();
    }
  }
}
