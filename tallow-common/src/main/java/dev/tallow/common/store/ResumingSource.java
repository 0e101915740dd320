package dev.tallow.common.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the read of a key range continue the cursor that ended at its start. A new cursor would
 * decode the block at that boundary again in every run of the log. Thread-safe.
 */
final class ResumingSource implements SortedRun.Source {
  private static final int MAX_SUSPENDED_COUNT = 3;

  private final SortedRun.Source source;
  private final Cache<ByteBuffer, Position> suspended =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_SUSPENDED_COUNT)
          .softValues()
          .build();

  /** A cursor, and the first cell that no reader has consumed; null at its end. */
  private record Position(CellCursor cursor, @Nullable Cell next) {}

  /**
   * The cursors of {@code source} must hold only memory, because suspended ones are never closed.
   */
  ResumingSource(SortedRun.Source source) {
    this.source = source;
  }

  @Override
  public CellCursor read(KeyRange range) throws IOException {
    Position start = takePosition(range.start());
    return new CellCursor() {
      private @Nullable Cell next = start.next();
      private boolean ended;

      @Override
      public @Nullable Cell next() throws IOException {
        Cell cell = next;
        if (cell != null && range.endsAfter(cell.row())) {
          next = start.cursor().next();
          return cell;
        }
        if (!ended && range.end().length > 0) {
          suspended.put(ByteBuffer.wrap(range.end()), new Position(start.cursor(), cell));
        }
        ended = true;
        return null;
      }
    };
  }

  private Position takePosition(byte[] row) throws IOException {
    Position position = suspended.asMap().remove(ByteBuffer.wrap(row));
    if (position != null) {
      return position;
    }
    CellCursor cursor = source.read(new KeyRange(row, Cell.EMPTY));
    return new Position(cursor, cursor.next());
  }
}
