package dev.tallow.core.store;

import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellCursor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges one table's cells from many runs. A run is opened for reading only when the merge reaches
 * its first row, so runs with disjoint key ranges occupy memory one at a time.
 */
public final class RunMerge implements CellCursor {
  private final Deque<Input> waiting;
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparing(Head::cell, Cell.ORDER));

  /** Opens a cursor. */
  @FunctionalInterface
  public interface Opener {
    CellCursor open() throws IOException;
  }

  /** A sorted source that has no row before {@code firstRow}. */
  public record Input(byte[] firstRow, Opener opener) {}

  private record Head(Cell cell, CellCursor cursor) {}

  public RunMerge(Collection<Input> inputs) {
    waiting =
        inputs.stream()
            .sorted(Comparator.comparing(Input::firstRow, Arrays::compareUnsigned))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  @Override
  public @Nullable Cell next() throws IOException {
    while (!waiting.isEmpty()
        && (heads.isEmpty()
            || Arrays.compareUnsigned(waiting.element().firstRow(), heads.element().cell().row())
                <= 0)) {
      advance(waiting.remove().opener().open());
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
    if (cell == null) {
      cursor.close();
    } else {
      heads.add(new Head(cell, cursor));
    }
  }

  @Override
  public void close() throws IOException {
    for (Head head : heads) {
      head.cursor().close();
    }
  }
}
