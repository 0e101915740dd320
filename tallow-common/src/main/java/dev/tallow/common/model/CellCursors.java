package dev.tallow.common.model;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Combines and filters cursors. A returned cursor closes its inputs. */
public final class CellCursors {
  private CellCursors() {}

  /** Merges sorted cursors into one in {@link Cell#ORDER}. */
  public static CellCursor merge(List<CellCursor> inputs) {
    return inputs.size() == 1 ? inputs.get(0) : new MergingCursor(inputs);
  }

  /** Replaces each cell; {@code function} must not change the order. */
  public static CellCursor map(CellCursor input, UnaryOperator<Cell> function) {
    return new CellCursor() {
      @Override
      public @Nullable Cell next() throws IOException {
        Cell cell = input.next();
        return cell == null ? null : function.apply(cell);
      }

      @Override
      public void close() throws IOException {
        input.close();
      }
    };
  }

  public static CellCursor filter(CellCursor input, Predicate<Cell> predicate) {
    return new CellCursor() {
      @Override
      public @Nullable Cell next() throws IOException {
        Cell cell = input.next();
        while (cell != null && !predicate.test(cell)) {
          cell = input.next();
        }
        return cell;
      }

      @Override
      public void close() throws IOException {
        input.close();
      }
    };
  }

  /** A cursor and its next cell. */
  private static final class Head implements Comparable<Head> {
    final CellCursor cursor;
    Cell cell;

    /** The row's first bytes, which decide most comparisons without a read of either cell. */
    long rowPrefix;

    Head(CellCursor cursor, Cell cell) {
      this.cursor = cursor;
      this.cell = cell;
      this.rowPrefix = computePrefix(cell.row());
    }

    void setCell(Cell next) {
      cell = next;
      rowPrefix = computePrefix(next.row());
    }

    private static long computePrefix(byte[] row) {
      return Longs.fromByteArray(Bytes.ensureCapacity(row, Long.BYTES, 0));
    }

    @Override
    public int compareTo(Head other) {
      return rowPrefix != other.rowPrefix
          ? Long.compareUnsigned(rowPrefix, other.rowPrefix)
          : Cell.ORDER.compare(cell, other.cell);
    }
  }

  /**
   * Consecutive cells mostly come from one input, so that input stays outside the heap and each of
   * its rows costs one comparison.
   */
  private static final class MergingCursor implements CellCursor {
    private final List<CellCursor> inputs;
    private final PriorityQueue<Head> waiting = new PriorityQueue<>();
    private @Nullable Head current;
    private boolean started;

    /** A row array that is known to sort before the rows of all waiting inputs. */
    private byte @Nullable [] leadingRow;

    MergingCursor(List<CellCursor> inputs) {
      this.inputs = inputs;
    }

    @Override
    public @Nullable Cell next() throws IOException {
      if (!started) {
        started = true;
        for (CellCursor input : inputs) {
          Cell first = input.next();
          if (first != null) {
            waiting.add(new Head(input, first));
          }
        }
      }
      Head head = current;
      Cell cell = head == null ? null : head.cursor.next();
      if (head != null && cell != null) {
        Head otherHead = waiting.peek();
        if (otherHead == null || cell.row() == leadingRow) {
          return cell;
        }
        int rowOrder = Arrays.compareUnsigned(cell.row(), otherHead.cell.row());
        if (rowOrder < 0) {
          leadingRow = cell.row();
          return cell;
        }
        if (rowOrder == 0 && Cell.ORDER.compare(cell, otherHead.cell) <= 0) {
          return cell;
        }
        head.setCell(cell);
        waiting.add(head);
      }
      leadingRow = null;
      current = waiting.poll();
      return current == null ? null : current.cell;
    }

    @Override
    public void close() throws IOException {
      for (CellCursor input : inputs) {
        input.close();
      }
    }
  }
}
