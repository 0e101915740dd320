package dev.tallow.hbase.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.hbase.CellConverter;
import dev.tallow.plugin.discard.DiscardMarkers;
import dev.tallow.plugin.discard.DiscardScope;
import dev.tallow.plugin.standby.TombstonePosition;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the discards of each column by one of the plugin's discard markers. The input is in
 * {@link StandbyReplica#WRITE_ORDER}, and the output in HBase's order.
 *
 * <p>A revert's discard, which alone has a tag, also becomes a version marker, as at the source. A
 * tombstone without a value gets its {@link TombstonePosition}.
 */
final class DiscardEncoder implements CellCursor {
  private final CellCursor input;
  private @Nullable Cell lookahead;
  private final Queue<Cell> markers = new PriorityQueue<>(Cell::compareKeys);
  private boolean inputEnded;

  DiscardEncoder(CellCursor input) {
    this.input = input;
  }

  /** {@code cells} may be in any order if it has a discard. */
  static List<Cell> encodeCells(List<Cell> cells) throws IOException {
    List<Cell> encoded = new ArrayList<>(cells.size());
    for (Cell cell : cells) {
      if (cell.type().isDiscard()) {
        return sortAndEncodeCells(cells);
      }
      encoded.add(storePosition(cell));
    }
    return encoded;
  }

  private static List<Cell> sortAndEncodeCells(List<Cell> cells) throws IOException {
    List<Cell> encoded = new ArrayList<>(cells.size());
    try (CellCursor cursor =
        new DiscardEncoder(
            CellCursor.of(cells.stream().sorted(StandbyReplica.WRITE_ORDER).toList()))) {
      for (Cell cell = cursor.next(); cell != null; cell = cursor.next()) {
        encoded.add(cell);
      }
    }
    return encoded;
  }

  @Override
  public @Nullable Cell next() throws IOException {
    Cell cell = peekCell();
    if (markers.isEmpty() && cell != null && cell.type().isDiscard()) {
      markers.add(readMarker(cell));
      cell = peekCell();
    }
    Cell marker = markers.peek();
    int order = marker == null ? 1 : cell == null ? -1 : Cell.compareKeys(marker, cell);
    if (marker != null
        && order == 0
        && DiscardMarkers.isVersionMarker(CellConverter.toHBase(marker))) {
      // One write stores one cell of each key, and a client's tombstone masks more.
      markers.remove();
    } else if (order <= 0) {
      return markers.remove();
    }
    lookahead = null;
    return cell == null ? null : storePosition(cell);
  }

  private static Cell storePosition(Cell cell) {
    return cell.type().isTombstone() && cell.value().length == 0
        ? cell.withValue(new TombstonePosition(cell.commitTime(), cell.sequenceId()).encode())
        : cell;
  }

  private @Nullable Cell peekCell() throws IOException {
    if (lookahead == null && !inputEnded) {
      lookahead = input.next();
      inputEnded = lookahead == null;
    }
    return lookahead;
  }

  /** No two steps have a commit time in common, so their markers differ in their timestamps. */
  private Cell readMarker(Cell first) throws IOException {
    List<DiscardScope> scopes = new ArrayList<>();
    long commitTime = 0;
    for (Cell cell = first; cell != null && isDiscardInColumn(cell, first); cell = peekCell()) {
      scopes.add(
          new DiscardScope(
              cell.type() == CellType.DISCARD_OLDER
                  ? DiscardScope.Kind.OLDER
                  : DiscardScope.Kind.VERSION,
              cell.timestamp()));
      if (cell.tags().length > 0) {
        markers.add(
            createMarker(
                cell, cell.timestamp(), DiscardMarkers.encodeVersionScope(cell.timestamp())));
      }
      commitTime = Math.max(commitTime, cell.commitTime());
      lookahead = null;
    }
    return createMarker(
        first,
        DiscardMarkers.computeReservedTimestamp(scopes, commitTime),
        DiscardMarkers.encodeScopes(scopes));
  }

  private static Cell createMarker(Cell column, long timestamp, byte[] value) {
    return new Cell(
        column.row(),
        column.family(),
        column.qualifier(),
        timestamp,
        CellType.DELETE_VERSION,
        value,
        Cell.EMPTY,
        0,
        0);
  }

  private static boolean isDiscardInColumn(Cell cell, Cell column) {
    return cell.type().isDiscard()
        && Arrays.equals(cell.qualifier(), column.qualifier())
        && Arrays.equals(cell.row(), column.row())
        && Arrays.equals(cell.family(), column.family());
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
