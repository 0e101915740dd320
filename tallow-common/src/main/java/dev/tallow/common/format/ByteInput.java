package dev.tallow.common.format;

import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.NewerFormatException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link ByteOutput} wrote. Every read is bounds-checked. */
public final class ByteInput {
  private final String objectName;
  private final byte[] buffer;
  private final int limit;
  private int position;

  public ByteInput(String objectName, byte[] buffer, int offset, int limit) {
    this.objectName = objectName;
    this.buffer = buffer;
    this.position = offset;
    this.limit = limit;
  }

  public int getRemaining() {
    return limit - position;
  }

  public int getPosition() {
    return position;
  }

  public byte[] getBuffer() {
    return buffer;
  }

  String getObjectName() {
    return objectName;
  }

  /** Returns an input at the same position that advances on its own. */
  ByteInput duplicate() {
    return new ByteInput(objectName, buffer, position, limit);
  }

  /** Returns the next {@code length} bytes as an input that shares this one's memory. */
  ByteInput readSlice(int length) throws CorruptObjectException {
    int offset = skip(length);
    return new ByteInput(objectName, buffer, offset, offset + length);
  }

  public int readByte() throws CorruptObjectException {
    return buffer[skip(1)] & 0xFF;
  }

  public byte[] readBytes(int length) throws CorruptObjectException {
    int offset = skip(length);
    return length == 0 ? Cell.EMPTY : Arrays.copyOfRange(buffer, offset, offset + length);
  }

  public String readText() throws CorruptObjectException {
    return new String(readBytes(readBounded("text length", limit)), StandardCharsets.UTF_8);
  }

  /** Advances by {@code length} bytes and returns the offset of the first. */
  public int skip(int length) throws CorruptObjectException {
    if (length > limit - position) {
      throw newError("a field of " + length + " bytes exceeds the remaining " + getRemaining());
    }
    position += length;
    return position - length;
  }

  /** Returns the number of bytes before the next zero byte. */
  int findTerminator() throws CorruptObjectException {
    int end = ByteScan.indexOf(buffer, (byte) 0, position, limit);
    if (end < 0) {
      throw newError("a field has no terminator");
    }
    return end - position;
  }

  public long readUnsigned() throws CorruptObjectException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw newError("an integer is longer than 10 bytes");
  }

  public long readSigned() throws CorruptObjectException {
    return decodeZigzag(readUnsigned());
  }

  static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads an integer in {@code [0, maximum]}; {@code field} appears in the error message. */
  public int readBounded(String field, int maximum) throws CorruptObjectException {
    long value = readUnsigned();
    if (value < 0 || value > maximum) {
      throw newError(field + " is " + Long.toUnsignedString(value) + ", over the limit " + maximum);
    }
    return (int) value;
  }

  /** Reads a prefix-coded key of at most {@code maxLength} bytes. */
  public byte[] readPrefixCoded(byte[] previous, int maxLength) throws CorruptObjectException {
    return readPrefixCoded(previous, maxLength, this);
  }

  /** Reads the lengths here, and the remaining bytes from {@code suffixes}. */
  byte[] readPrefixCoded(byte[] previous, int maxLength, ByteInput suffixes)
      throws CorruptObjectException {
    int sharedLength = readBounded("shared prefix length", Math.min(previous.length, maxLength));
    int suffixLength = readBounded("key suffix length", maxLength - sharedLength);
    if (suffixLength == 0 && sharedLength == previous.length) {
      return previous;
    }
    int offset = suffixes.skip(suffixLength);
    byte[] bytes = Arrays.copyOf(previous, sharedLength + suffixLength);
    System.arraycopy(suffixes.buffer, offset, bytes, sharedLength, suffixLength);
    return bytes;
  }

  /**
   * Consumes a two-byte magic number and a format version, from 1 to that in {@code expected}. The
   * caller has verified their checksum, so a higher version is not damage.
   */
  void expectHeader(byte[] expected, String formatName)
      throws CorruptObjectException, NewerFormatException {
    if (getRemaining() < expected.length
        || readByte() != expected[0]
        || readByte() != expected[1]) {
      throw newError("it does not have the magic number of a " + formatName);
    }
    int version = readByte();
    if (version == 0) {
      throw newError("its " + formatName + " format version is 0");
    }
    if (version > expected[2]) {
      throw new NewerFormatException(objectName, formatName, version, expected[2]);
    }
  }

  public CorruptObjectException newError(String problem) {
    return new CorruptObjectException(objectName, problem);
  }
}
