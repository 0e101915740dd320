package dev.tallow.common.model;

import java.io.Closeable;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A stream of one table's cells in {@link Cell#ORDER}. */
@FunctionalInterface
public interface CellCursor extends Closeable {
  /** Returns the next cell, or null at the end. */
  @Nullable Cell next() throws IOException;

  @Override
  default void close() throws IOException {}

  static CellCursor of(Iterable<Cell> sortedCells) {
    Iterator<Cell> iterator = sortedCells.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }
}
