package dev.tallow.source.capture;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a cell without its position in the commit order: the timestamp, the type, and row,
 * family, qualifier, value and tags, each with its length. Length -1 repeats the previous cell's
 * row or family.
 */
public final class CellCodec {
  /** Where the row starts in a cell that has no previous cell. */
  public static final int ROW_OFFSET = Long.BYTES + 1 + Integer.BYTES;

  private static final int REPEATED = -1;
  private static final int FIELD_COUNT = 5;
  private static final CellType[] TYPES = CellType.values();

  /** A cell's type byte is not a {@link CellType}. */
  static final class UnknownTypeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    UnknownTypeException(int type) {
      super("cell type " + type + " is unknown");
    }
  }

  private CellCodec() {}

  public static int computeMaxBytes(Cell cell) {
    return cell.rawSize() + 9;
  }

  public static void writeCell(ByteBuffer output, Cell cell, @Nullable Cell previous) {
    output.putLong(cell.timestamp()).put((byte) cell.type().ordinal());
    if (previous != null && Arrays.equals(cell.row(), previous.row())) {
      output.putInt(REPEATED);
    } else {
      writeField(output, cell.row());
    }
    if (previous != null && Arrays.equals(cell.family(), previous.family())) {
      output.putInt(REPEATED);
    } else {
      writeField(output, cell.family());
    }
    writeField(output, cell.qualifier());
    writeField(output, cell.value());
    writeField(output, cell.tags());
  }

  public static Cell readCell(
      ByteBuffer input, @Nullable Cell previous, long commitTime, long sequenceId) {
    long timestamp = input.getLong();
    int type = Byte.toUnsignedInt(input.get());
    if (type >= TYPES.length) {
      throw new UnknownTypeException(type);
    }
    byte[] row = readField(input, previous == null ? Cell.EMPTY : previous.row());
    byte[] family = readField(input, previous == null ? Cell.EMPTY : previous.family());
    byte[] qualifier = readField(input, Cell.EMPTY);
    byte[] value = readField(input, Cell.EMPTY);
    byte[] tags = readField(input, Cell.EMPTY);
    return new Cell(
        row, family, qualifier, timestamp, TYPES[type], value, tags, commitTime, sequenceId);
  }

  static void skipCell(ByteBuffer input) {
    skipBytes(input, Long.BYTES + 1);
    for (int field = 0; field < FIELD_COUNT; field++) {
      skipBytes(input, Math.max(0, input.getInt()));
    }
  }

  /** Returns the offset of the skipped bytes. */
  static int skipBytes(ByteBuffer input, int length) {
    if (length < 0 || length > input.remaining()) {
      throw new BufferUnderflowException();
    }
    int start = input.position();
    input.position(start + length);
    return start;
  }

  private static void writeField(ByteBuffer output, byte[] field) {
    output.putInt(field.length);
    if (field.length > 0) {
      System.arraycopy(field, 0, output.array(), skipBytes(output, field.length), field.length);
    }
  }

  static byte[] readField(ByteBuffer input, byte[] previous) {
    int length = input.getInt();
    if (length <= 0) {
      return length == REPEATED ? previous : Cell.EMPTY;
    }
    int start = skipBytes(input, length);
    return Arrays.copyOfRange(input.array(), start, start + length);
  }
}
