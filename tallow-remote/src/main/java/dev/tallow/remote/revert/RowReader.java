package dev.tallow.remote.revert;

import dev.tallow.common.config.Units;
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
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads chosen rows of sorted cells, in ascending order. */
final class RowReader implements Closeable {
  /** About the cost of opening the inputs again at a distant row. */
  private static final long MAX_SKIPPED_BYTES = 4 << 20;

  private static final long MAX_ROW_BYTES = 64 << 20;

  /** Planning a column takes about 1 KB of heap, however small its cells are. */
  private static final int MAX_ROW_CELL_COUNT = 200_000;

  private final SortedRun.Source source;
  private final KeyRange rows;
  private @Nullable CellCursor cursor;
  private @Nullable Cell nextCell;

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

  List<Cell> readRow(byte[] row) throws IOException {
    CellCursor input = cursor == null ? openAt(row) : cursor;
    long skippedBytes = 0;
    while (nextCell != null && Arrays.compareUnsigned(nextCell.row(), row) < 0) {
      skippedBytes += nextCell.rawSize();
      if (skippedBytes > MAX_SKIPPED_BYTES) {
        input = openAt(row);
      } else {
        nextCell = input.next();
      }
    }
    List<Cell> cells = new ArrayList<>();
    long rowBytes = 0;
    for (; nextCell != null && Arrays.equals(nextCell.row(), row); nextCell = input.next()) {
      cells.add(nextCell);
      rowBytes += nextCell.rawSize();
      if (rowBytes > MAX_ROW_BYTES || cells.size() > MAX_ROW_CELL_COUNT) {
        throw new RefusedException(
            "row %s has over %s or %d cells, or as much log, which is a revert's limit; leave it out with --start-row and --stop-row"
                .formatted(
                    HexFormat.of().withPrefix("\\x").withUpperCase().formatHex(row),
                    Units.formatSize(MAX_ROW_BYTES),
                    MAX_ROW_CELL_COUNT));
      }
    }
    return cells;
  }

  private CellCursor openAt(byte[] row) throws IOException {
    close();
    CellCursor opened = source.read(new KeyRange(row, rows.end()));
    cursor = opened;
    nextCell = opened.next();
    return opened;
  }

  @Override
  public void close() throws IOException {
    if (cursor != null) {
      cursor.close();
    }
  }
}
