package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The writes that revert one column.
 *
 * @param currentValue the newest visible value that the plan assumes; null for an empty column
 * @param earlierValue the newest value before the reverted range
 * @param deletedTimestamps exact versions
 */
public record ColumnRevert(
    byte[] family,
    byte[] qualifier,
    Outcome outcome,
    byte @Nullable [] currentValue,
    byte @Nullable [] earlierValue,
    List<Cell> puts,
    Set<Long> deletedTimestamps) {
  /** What happens to the column's newest value. */
  public enum Outcome {
    RESTORED,
    DELETED,
    /** A put, increment or append followed the range, and stays. */
    LATER_WRITE,
    /** The value could only be written in the future, where it would hide later writes. */
    FUTURE_TOMBSTONE,
    /** HBase refuses the write, or could not read the row after it. */
    UNWRITABLE;

    public boolean isConflict() {
      return this != RESTORED && this != DELETED;
    }
  }

  public boolean hasWrites() {
    return !puts.isEmpty() || !deletedTimestamps.isEmpty();
  }
}
