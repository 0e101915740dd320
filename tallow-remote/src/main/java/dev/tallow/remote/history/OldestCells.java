package dev.tallow.remote.history;

import dev.tallow.common.model.Cell;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the first cells in an order, of those that are added in any order, while they fit in one
 * result. The very first cell stays whatever its size. Thread-safe.
 */
final class OldestCells {
  private final Comparator<Cell> order;
  private final PriorityQueue<Cell> newestFirst;
  private long byteCount;
  private @Nullable Cell firstOmitted;

  OldestCells(Comparator<Cell> order) {
    this.order = order;
    this.newestFirst = new PriorityQueue<>(order.reversed());
  }

  synchronized void add(Cell cell) {
    if (firstOmitted != null && order.compare(cell, firstOmitted) >= 0) {
      return;
    }
    newestFirst.add(cell);
    byteCount += cell.rawSize();
    while (!RowHistoryReader.fitsInResult(newestFirst.size(), byteCount)) {
      firstOmitted = newestFirst.remove();
      byteCount -= firstOmitted.rawSize();
    }
  }

  synchronized List<Cell> listCells() {
    return newestFirst.stream().sorted(order).toList();
  }

  synchronized Optional<Cell> findFirstOmitted() {
    return Optional.ofNullable(firstOmitted);
  }
}
