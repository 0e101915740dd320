package dev.tallow.common.format;

import com.google.common.primitives.Longs;
import dev.tallow.common.store.CorruptObjectException;
import java.util.List;

/**
 * Eight-byte values as differences between integers. A column holds either longs, such as counters,
 * or doubles with a few decimal digits, such as measurements. Every value is checked to decode to
 * the same bits.
 */
final class NumberValues {
  /** Index 0 stands for longs; the others turn a double into an integer. */
  private static final double[] SCALES = {0, 1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};

  /** Differences that are wider than this on average compress better as plain bytes. */
  private static final int MAX_MEAN_BITS = 32;

  private static final int FOLLOWS_CELL = 8;

  private NumberValues() {}

  /**
   * Returns an index into the scales that fits every value, or -1 if the values are not numbers.
   */
  static int selectScale(List<byte[]> values) {
    int scale = 1;
    int lastChangeIndex = 0;
    for (int index = 0; index < values.size(); index++) {
      byte[] value = values.get(index);
      if (value.length != Long.BYTES) {
        return -1;
      }
      while (scale != 0 && !isExact(readBits(value), scale)) {
        scale = (scale + 1) % SCALES.length;
        lastChangeIndex = index;
      }
    }
    for (byte[] value : values.subList(0, lastChangeIndex)) {
      if (!isExact(readBits(value), scale)) {
        return 0;
      }
    }
    return scale;
  }

  private static long readBits(byte[] value) {
    return Long.reverseBytes(ByteScan.getWord(value, 0));
  }

  private static boolean isExact(long bits, int scale) {
    return toBits(toInteger(bits, scale), scale) == bits;
  }

  private static long toInteger(long bits, int scale) {
    return scale == 0 ? bits : Math.round(Double.longBitsToDouble(bits) * SCALES[scale]);
  }

  private static long toBits(long integer, int scale) {
    return scale == 0 ? integer : Double.doubleToRawLongBits(integer / SCALES[scale]);
  }

  /** One column's numbers, each predicted by the column's last one or by the block's last one. */
  static final class Column {
    private final int scale;
    private boolean followsCell;
    private long previous;
    private long columnBits;
    private long cellBits;
    private int count;

    /** Takes a result of {@link #selectScale} or {@link #getMode}. */
    Column(int mode) {
      scale = mode % FOLLOWS_CELL;
      followsCell = (mode & FOLLOWS_CELL) != 0;
    }

    /** Adds {@code value} to the cost of both predictions, and returns its integer. */
    long measure(byte[] value, long previousInBlock) {
      long integer = toInteger(readBits(value), scale);
      columnBits += SplitIntegers.countBits(integer - previous);
      cellBits += SplitIntegers.countBits(integer - previousInBlock);
      previous = integer;
      count++;
      return integer;
    }

    /** Ends the measurement, and returns whether the better prediction pays. */
    boolean selectPrediction() {
      followsCell = cellBits < columnBits;
      previous = 0;
      return Math.min(cellBits, columnBits) <= (long) MAX_MEAN_BITS * count;
    }

    int getMode() {
      return scale | (followsCell ? FOLLOWS_CELL : 0);
    }
  }

  static final class Writer {
    private final SplitIntegers.Writer columnDeltas;
    private final SplitIntegers.Writer cellDeltas;
    private long previous;

    Writer(StreamSet.Writer streams) {
      columnDeltas = new SplitIntegers.Writer(streams);
      cellDeltas = new SplitIntegers.Writer(streams);
    }

    void write(Column column, byte[] value) {
      long integer = toInteger(readBits(value), column.scale);
      if (column.followsCell) {
        cellDeltas.write(integer - previous);
      } else {
        columnDeltas.write(integer - column.previous);
      }
      previous = integer;
      column.previous = integer;
    }
  }

  static final class Reader {
    private final SplitIntegers.Reader columnDeltas;
    private final SplitIntegers.Reader cellDeltas;
    private long previous;

    Reader(StreamSet.Reader streams) throws CorruptObjectException {
      columnDeltas = new SplitIntegers.Reader(streams);
      cellDeltas = new SplitIntegers.Reader(streams);
    }

    byte[] read(Column column) throws CorruptObjectException {
      previous =
          column.followsCell ? previous + cellDeltas.read() : column.previous + columnDeltas.read();
      column.previous = previous;
      return Longs.toByteArray(toBits(previous, column.scale));
    }
  }
}
