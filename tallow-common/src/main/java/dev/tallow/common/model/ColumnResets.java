package dev.tallow.common.model;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.AbstractList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The value of a {@link CellType#COLUMN_RESET}: the timestamps of the puts that were visible.
 *
 * <p>A flush that meets an excess version skips the rest of the column, tombstones included. So an
 * earlier tombstone that would mask one of those puts no longer exists at the source.
 */
public final class ColumnResets {
  private ColumnResets() {}

  public static byte[] encodeSurvivors(long[] timestamps) {
    ByteBuffer value = ByteBuffer.allocate(timestamps.length * Long.BYTES);
    value.asLongBuffer().put(timestamps);
    return value.array();
  }

  /** Whether {@code reset} lists {@code timestamp}. It lists them in descending order. */
  public static boolean hasSurvivor(Cell reset, long timestamp) {
    LongBuffer survivors = ByteBuffer.wrap(reset.value()).asLongBuffer();
    List<Long> view =
        new AbstractList<>() {
          @Override
          public Long get(int index) {
            return survivors.get(index);
          }

          @Override
          public int size() {
            return survivors.limit();
          }
        };
    return Collections.binarySearch(view, timestamp, Comparator.reverseOrder()) >= 0;
  }

  /** Whether {@code cell}, of the column of {@code reset}, is a tombstone that the source lost. */
  public static boolean isLostTombstone(Cell reset, Cell cell) {
    boolean masksOlder = cell.type() == CellType.DELETE_COLUMN;
    if ((!masksOlder && cell.type() != CellType.DELETE_VERSION)
        || Cell.compareCommitOrder(cell, reset) >= 0) {
      return false;
    }
    LongBuffer survivors = ByteBuffer.wrap(reset.value()).asLongBuffer();
    return IntStream.range(0, survivors.limit())
        .mapToLong(survivors::get)
        .anyMatch(
            timestamp ->
                timestamp == cell.timestamp() || (masksOlder && timestamp < cell.timestamp()));
  }
}
