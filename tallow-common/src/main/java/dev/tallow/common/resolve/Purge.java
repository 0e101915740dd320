package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Operation;

/**
 * A logged compaction. Sequence ids alone do not say which cells it read: after a crash, a region
 * reuses the ids that only markers had.
 */
public record Purge(long commitTime, Operation.PurgeTombstones operation) {
  boolean covers(Cell cell) {
    return cell.commitTime() <= commitTime && cell.sequenceId() <= operation.maxSequenceId();
  }

  boolean drops(Cell tombstone) {
    return covers(tombstone) && operation.drops(tombstone);
  }
}
