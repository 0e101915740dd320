package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The repository's cells for consecutive columns of one row, with their families' tombstones. A row
 * is one slice unless it exceeds the limits of {@link RowReader.Cells}.
 */
final class RowSlice {
  private static final long LARGE_BYTES = 4 << 20;
  private static final int LARGE_CELL_COUNT = 20_000;

  final byte[] row;
  final RowReader.Cells earlier = new RowReader.Cells();
  final RowReader.Cells reverted = new RowReader.Cells();
  final RowReader.Cells later = new RowReader.Cells();

  /** The later family deletes of the whole row, if it is divided and a family was dropped. */
  List<Cell> laterFamilyDeletes = List.of();

  private final @Nullable Cell firstColumn;
  private @Nullable Cell nextColumn;

  /** The sources of a slice; {@code later} has consecutive ranges of log. */
  record Readers(RowReader earlier, RowReader reverted, List<RowReader> later, HeapGuard guard) {}

  /** Throws unless the job may hold a large row. */
  @FunctionalInterface
  interface HeapGuard {
    void requireAdmission() throws IOException;
  }

  private record Input(RowReader reader, RowReader.Cells output) {}

  /** Reads {@code row} from {@code firstColumn} on, or from its start if that is null. */
  RowSlice(byte[] row, @Nullable Cell firstColumn, Readers readers) throws IOException {
    this.row = row;
    this.firstColumn = firstColumn;
    List<Input> inputs = new ArrayList<>();
    inputs.add(new Input(readers.earlier(), earlier));
    inputs.add(new Input(readers.reverted(), reverted));
    readers.later().forEach(reader -> inputs.add(new Input(reader, later)));
    for (Input input : inputs) {
      input.reader().seekColumn(row, firstColumn, input.output());
    }
    Cell column = findFirstColumn(inputs);
    for (int count = 0; column != null && (count == 0 || !isFull()); count++) {
      for (Input input : inputs) {
        input.reader().readColumn(column, input.output());
        if (isLarge(input.output())) {
          readers.guard().requireAdmission();
        }
      }
      column = findFirstColumn(inputs);
    }
    nextColumn = column;
  }

  /** Adds this slice's cells of newly arrived log. */
  void addLaterLog(RowReader log) throws IOException {
    log.seekColumn(row, firstColumn, later);
    for (Cell column = log.findNextColumn(row);
        column != null
            && (nextColumn == null || ColumnIndex.COLUMN_ORDER.compare(column, nextColumn) < 0);
        column = log.findNextColumn(row)) {
      log.readColumn(column, later);
    }
  }

  /** Returns a cell of the column at which the row's next slice starts. */
  Optional<Cell> findNextColumn() {
    return Optional.ofNullable(nextColumn);
  }

  boolean isWholeRow() {
    return firstColumn == null && nextColumn == null;
  }

  /** Returns a cell of each column of which some cells were left out. */
  Set<Cell> listOversizedColumns() {
    Set<Cell> columns = new TreeSet<>(ColumnIndex.COLUMN_ORDER);
    Stream.of(earlier, reverted, later).forEach(cells -> columns.addAll(cells.oversizedColumns));
    return columns;
  }

  private static boolean isLarge(RowReader.Cells cells) {
    return cells.rawBytes > LARGE_BYTES || cells.list.size() > LARGE_CELL_COUNT;
  }

  private boolean isFull() {
    return earlier.isFull() || reverted.isFull() || later.isFull();
  }

  private @Nullable Cell findFirstColumn(List<Input> inputs) {
    Cell first = null;
    for (Input input : inputs) {
      Cell column = input.reader().findNextColumn(row);
      if (column != null
          && (first == null || ColumnIndex.COLUMN_ORDER.compare(column, first) < 0)) {
        first = column;
      }
    }
    return first;
  }
}
