package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Selects the family tombstones of one row that apply under NEW_VERSION_BEHAVIOR. Of those in one
 * WAL entry, HBase applies only the one with the lowest timestamp.
 */
final class EntryFamilyTombstones {
  private final Map<Cell, Cell> lowestByEntry = new TreeMap<>(Cell::compareCommitOrder);

  /** Cells arrive in {@link Cell#ORDER}. */
  void addTombstone(Cell tombstone) {
    lowestByEntry.put(tombstone, tombstone);
  }

  /** Passes on the selected tombstones in {@link Cell#ORDER}, once their column has ended. */
  void drainTombstones(Consumer<Cell> consumer) {
    if (!lowestByEntry.isEmpty()) {
      lowestByEntry.values().stream().sorted(Cell.ORDER).forEach(consumer);
      clear();
    }
  }

  void clear() {
    lowestByEntry.clear();
  }
}
