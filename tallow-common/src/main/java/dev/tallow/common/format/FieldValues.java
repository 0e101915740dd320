package dev.tallow.common.format;

import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * JSON-like text, cut at each frequent {@code "name":} into one stream per name. The text is not
 * parsed, so any bytes survive: what lies between two frequent names goes to the stream of the
 * first. A piece may end with a zero byte, so a column that contains one is not encoded this way.
 */
final class FieldValues {
  private static final int SAMPLE_COUNT = 64;
  private static final int MIN_COLUMN_BYTES = 4 << 10;
  private static final int MAX_NAME_BYTES = 48;
  private static final int MAX_FIELD_COUNT = 200;

  /** A frequent name appears in about one value out of this many. */
  private static final int FREQUENCY_DIVISOR = 6;

  private static final int TABLE_SIZE = 1024;

  /** Index 0 is the text before a value's first name. */
  private final List<byte[]> names = new ArrayList<>(List.of(Cell.EMPTY));

  /** Open addressing from a name's hash to its index. */
  private final int[] indexes = new int[TABLE_SIZE];

  private FieldValues() {}

  /** Returns an encoder for {@code values}, or null if they are not text with frequent names. */
  static @Nullable FieldValues analyze(List<byte[]> values, int byteCount) {
    byte[] first = values.get(values.size() / 2);
    if (byteCount < MIN_COLUMN_BYTES || first.length == 0 || (first[0] != '{' && first[0] != '[')) {
      return null;
    }
    Map<ByteBuffer, Integer> counts = new LinkedHashMap<>();
    int step = Math.max(1, values.size() / SAMPLE_COUNT);
    for (int index = 0; index < values.size(); index += step) {
      byte[] value = values.get(index);
      for (int end = findNameEnd(value, 0); end > 0; end = findNameEnd(value, end)) {
        int start = findNameStart(value, 0, end);
        if (start >= 0) {
          counts.merge(ByteBuffer.wrap(value, start, end - start), 1, Integer::sum);
        }
      }
    }
    int minCount = Math.max(3, values.size() / step / FREQUENCY_DIVISOR);
    FieldValues fields = new FieldValues();
    counts.forEach(
        (name, count) -> {
          if (count >= minCount && fields.names.size() < MAX_FIELD_COUNT) {
            fields.addName(Arrays.copyOfRange(name.array(), name.position(), name.limit()));
          }
        });
    return fields.names.size() > 1
            && values.stream()
                .noneMatch(value -> ByteScan.indexOf(value, (byte) 0, 0, value.length) >= 0)
        ? fields
        : null;
  }

  /** Returns the offset after the next {@code ":} at or after {@code from}, or -1. */
  private static int findNameEnd(byte[] value, int from) {
    int colon = ByteScan.indexOf(value, (byte) ':', from + 1, value.length);
    while (colon >= 0 && value[colon - 1] != '"') {
      colon = ByteScan.indexOf(value, (byte) ':', colon + 1, value.length);
    }
    return colon < 0 ? -1 : colon + 1;
  }

  /** Returns the offset of the opening quote at or after {@code from}, or -1. */
  private static int findNameStart(byte[] value, int from, int end) {
    for (int index = end - 3; index >= Math.max(from, end - MAX_NAME_BYTES); index--) {
      if (value[index] == '"') {
        return index;
      }
    }
    return -1;
  }

  private static int computeSlot(byte[] bytes, int start, int end) {
    int hash = ((end - start) * 31 + bytes[start + 1]) * 31 + bytes[(start + end) / 2 - 1];
    return (hash * 31 + bytes[end - 3]) * 0x9E3779B1 >>> 22;
  }

  private void addName(byte[] name) {
    int slot = computeSlot(name, 0, name.length);
    while (indexes[slot] != 0) {
      slot = (slot + 1) % TABLE_SIZE;
    }
    indexes[slot] = names.size();
    names.add(name);
  }

  private int findIndex(byte[] value, int start, int end) {
    int slot = computeSlot(value, start, end);
    while (indexes[slot] != 0) {
      byte[] name = names.get(indexes[slot]);
      if (Arrays.equals(name, 0, name.length, value, start, end)) {
        break;
      }
      slot = (slot + 1) % TABLE_SIZE;
    }
    return indexes[slot];
  }

  void write(List<byte[]> values, StreamSet.Writer streams) {
    ByteOutput header = streams.addTextStream(64);
    ByteOutput layout = streams.addStream(values.size() * names.size());
    FieldPieces.Writer[] fields = new FieldPieces.Writer[names.size()];
    Arrays.setAll(fields, index -> new FieldPieces.Writer(streams));
    for (byte[] value : values) {
      writeValue(value, fields, layout);
    }
    for (int index = 0; index < fields.length; index++) {
      fields[index].finish(names.get(index), header);
    }
  }

  private void writeValue(byte[] value, FieldPieces.Writer[] fields, ByteOutput layout) {
    FieldPieces.Writer field = fields[0];
    int offset = 0;
    for (int end = findNameEnd(value, 0); end > 0; end = findNameEnd(value, end)) {
      int start = findNameStart(value, offset, end);
      int index = start < 0 ? 0 : findIndex(value, start, end);
      if (index > 0) {
        field.add(value, offset, start);
        layout.writeByte(index);
        field = fields[index];
        offset = end;
      }
    }
    field.add(value, offset, value.length);
    layout.writeByte(0);
  }

  /** The stored pieces of one name. */
  @FunctionalInterface
  interface Field {
    /** Appends the name and its next piece. */
    void appendPiece(ByteOutput value) throws CorruptObjectException;
  }

  /** Reads one field's entry in the column's header, and its streams. */
  @FunctionalInterface
  interface FieldOpener {
    Field openField(ByteInput header, StreamSet.Reader streams) throws CorruptObjectException;
  }

  /** Opens a field of format version 1, which stores every piece whole, with a terminator. */
  static Field openVersion1Field(ByteInput header, StreamSet.Reader streams)
      throws CorruptObjectException {
    byte[] name = header.readBytes(header.readBounded("field name length", MAX_NAME_BYTES));
    ByteInput pieces = streams.readStream();
    return value -> {
      int length = pieces.findTerminator();
      value.writeBytes(name);
      value.writeBytes(pieces.getBuffer(), pieces.skip(length + 1), length);
    };
  }

  static final class Reader {
    private final List<Field> fields = new ArrayList<>();
    private final ByteInput layout;
    private final ByteOutput value = new ByteOutput();
    private int remainingBytes;

    /** Refuses values of more than {@code maxBytes} in all. */
    Reader(StreamSet.Reader streams, int maxBytes, FieldOpener opener)
        throws CorruptObjectException {
      remainingBytes = maxBytes;
      ByteInput header = streams.readStream();
      layout = streams.readStream();
      do {
        fields.add(opener.openField(header, streams));
      } while (header.getRemaining() > 0 && fields.size() < MAX_FIELD_COUNT);
    }

    byte[] read() throws CorruptObjectException {
      value.setSize(0);
      int index = 0;
      do {
        if (index >= fields.size() || value.getSize() > remainingBytes) {
          throw layout.newError(
              "field " + index + " is unknown or its value exceeds " + remainingBytes + " bytes");
        }
        fields.get(index).appendPiece(value);
        index = layout.readByte();
      } while (index != 0);
      remainingBytes -= value.getSize();
      return Arrays.copyOf(value.getBuffer(), value.getSize());
    }
  }
}
