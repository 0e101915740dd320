package dev.tallow.storage.format;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A growable buffer of bytes and variable-length integers; the inverse of {@link ByteInput}. */
final class ByteOutput {
  private byte[] buffer;
  private int size;

  ByteOutput() {
    this(64);
  }

  ByteOutput(int capacity) {
    buffer = new byte[capacity];
  }

  int getSize() {
    return size;
  }

  void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  void writeBytes(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  void writeFixedInt(int value) {
    reserve(Integer.BYTES);
    ByteBuffer.wrap(buffer).putInt(size, value);
    size += Integer.BYTES;
  }

  /** Writes an unsigned LEB128 integer. */
  void writeUnsigned(long value) {
    reserve(10);
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    buffer[size++] = (byte) remainder;
  }

  /** Writes a zigzag-coded integer. */
  void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** Writes the length of the prefix shared with {@code previous}, then the remaining bytes. */
  void writePrefixCoded(byte[] previous, byte[] bytes) {
    int mismatch = Arrays.mismatch(previous, bytes);
    int sharedLength = mismatch < 0 ? bytes.length : mismatch;
    writeUnsigned(sharedLength);
    writeUnsigned(bytes.length - sharedLength);
    writeBytes(bytes, sharedLength, bytes.length - sharedLength);
  }

  /** Returns the content, which may share memory with this buffer. */
  byte[] toArray() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  private void reserve(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, length), buffer.length * 2));
    }
  }
}
