package dev.tallow.core.model;

import java.io.IOException;
import java.util.Comparator;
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

  private record Head(Cell cell, CellCursor cursor) {}

  private static final class MergingCursor implements CellCursor {
    private final List<CellCursor> inputs;
    private final PriorityQueue<Head> heads =
        new PriorityQueue<>(Comparator.comparing(Head::cell, Cell.ORDER));
    private boolean started;

    MergingCursor(List<CellCursor> inputs) {
      this.inputs = inputs;
    }

    @Override
    public @Nullable Cell next() throws IOException {
      if (!started) {
        started = true;
        for (CellCursor input : inputs) {
          advance(input);
        }
      }
      Head head = heads.poll();
      if (head == null) {
        return null;
      }
      advance(head.cursor());
      return head.cell();
    }

    private void advance(CellCursor cursor) throws IOException {
      Cell cell = cursor.next();
      if (cell != null) {
        heads.add(new Head(cell, cursor));
      }
    }

    @Override
    public void close() throws IOException {
      for (CellCursor input : inputs) {
        input.close();
      }
    }
  }
}
