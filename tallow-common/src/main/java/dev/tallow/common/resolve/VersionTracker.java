package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TableSchema;

/** The source's own decision on which stored puts of a NEW_VERSION_BEHAVIOR family are masked. */
public interface VersionTracker {
  /** Creates the tracker of one family. */
  @FunctionalInterface
  interface Factory {
    VersionTracker createTracker(TableSchema.Family family);
  }

  void startRow();

  /** Whether {@code cell} is a put that nothing masks. Cells arrive in {@link Cell#ORDER}. */
  boolean accept(Cell cell);
}
