package dev.tallow.common.resolve;

import dev.tallow.common.model.Cell;

/** Decides which cells of one family survive. Cells arrive in {@link Cell#ORDER}. */
interface FamilyResolver {
  /** Forgets the previous row. */
  void startRow();

  /** Forgets the previous column. */
  void startColumn();

  /** Whether {@code cell}, a put or a tombstone, is canonical. */
  boolean accept(Cell cell);

  /** Whether {@code cell}, which was just rejected, is an excess version that can return. */
  default boolean isOutliving(Cell cell) {
    return false;
  }

  /** Whether {@code reset} shows that the source no longer has the tombstone {@code cell}. */
  default boolean isLostTombstone(Cell reset, Cell cell) {
    return false;
  }

  /**
   * Whether a put that precedes a column reset is canonical. A reset lists only visible puts, so it
   * says nothing about the deleted ones that a family keeps or a later purge unmasks.
   */
  default boolean acceptBeforeReset(Cell reset, Cell put) {
    return false;
  }

  /** Whether a put of the same WAL entry as {@code reset} is canonical. */
  default boolean acceptAtReset(Cell reset, Cell put) {
    return accept(put);
  }
}
