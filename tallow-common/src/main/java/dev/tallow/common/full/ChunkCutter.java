package dev.tallow.common.full;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts a range's cells into chunks at row boundaries. Only a huge row is cut into several runs. */
public final class ChunkCutter {
  private final CellCursor cells;
  private final byte[] end;
  private final long chunkBytes;
  private byte[] start;
  private @Nullable Cell next;

  /**
   * One run's cells, at most twice the chunk size.
   *
   * @param keys the chunk's range; if the chunk continues, it reaches to the end of the whole range
   * @param continues whether the last row continues in the next piece
   */
  public record Piece(KeyRange keys, List<Cell> cells, boolean continues) {}

  /** A {@link Piece} without its cells. */
  public record Bounds(KeyRange keys, boolean continues) {}

  public ChunkCutter(CellCursor cells, KeyRange keys, long chunkBytes) throws IOException {
    this.cells = cells;
    this.start = keys.start();
    this.end = keys.end();
    this.chunkBytes = chunkBytes;
    next = cells.next();
  }

  /** Returns the next piece. The last one ends where the range does, and may be empty. */
  public Piece nextPiece() throws IOException {
    List<Cell> piece = new ArrayList<>();
    Bounds bounds = streamNextPiece(piece::add);
    return new Piece(bounds.keys(), piece, bounds.continues());
  }

  /** As {@link #nextPiece}, but passes the cells to {@code consumer}. */
  public Bounds streamNextPiece(Consumer<Cell> consumer) throws IOException {
    long rawBytes = 0;
    while (next != null) {
      Cell cell = next;
      consumer.accept(cell);
      rawBytes += cell.rawSize();
      next = cells.next();
      if (next != null && rawBytes >= chunkBytes) {
        if (!Arrays.equals(cell.row(), next.row())) {
          KeyRange keys = new KeyRange(start, next.row());
          start = next.row();
          return new Bounds(keys, false);
        }
        if (rawBytes >= 2 * chunkBytes) {
          return new Bounds(new KeyRange(start, end), true);
        }
      }
    }
    return new Bounds(new KeyRange(start, end), false);
  }
}
