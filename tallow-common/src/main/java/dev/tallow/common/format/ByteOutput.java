package dev.tallow.common.format;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable buffer of bytes and variable-length integers; the inverse of {@link ByteInput}. */
public final class ByteOutput {
  private byte[] buffer;
  private int size;

  public ByteOutput() {
    this(64);
  }

  public ByteOutput(int capacity) {
    buffer = new byte[capacity];
  }

  /** Returns the array whose first {@link #getSize} bytes are the content. */
  byte[] getBuffer() {
    return buffer;
  }

  /** Truncates the content, or extends it over bytes written to {@link #getBuffer}. */
  void setSize(int newSize) {
    size = newSize;
  }

  public int getSize() {
    return size;
  }

  public void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  public void writeBytes(byte[] bytes) {
    writeBytes(bytes, 0, bytes.length);
  }

  public void writeBytes(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  public void writeFixedInt(int value) {
    reserve(Integer.BYTES);
    ByteBuffer.wrap(buffer).putInt(size, value);
    size += Integer.BYTES;
  }

  /** Writes an unsigned LEB128 integer. */
  public void writeUnsigned(long value) {
    reserve(10);
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    buffer[size++] = (byte) remainder;
  }

  /** Writes the length and the UTF-8 bytes of {@code text}. */
  public void writeText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeUnsigned(bytes.length);
    writeBytes(bytes);
  }

  /** Writes a zigzag-coded integer. */
  public void writeSigned(long value) {
    writeUnsigned(encodeZigzag(value));
  }

  static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  /** Writes the length of the prefix shared with {@code previous}, then the remaining bytes. */
  public void writePrefixCoded(byte[] previous, byte[] bytes) {
    writePrefixCoded(previous, bytes, this);
  }

  /** Writes the lengths here, and the remaining bytes to {@code suffixes}. */
  void writePrefixCoded(byte[] previous, byte[] bytes, ByteOutput suffixes) {
    int mismatch = Arrays.mismatch(previous, bytes);
    int sharedLength = mismatch < 0 ? bytes.length : mismatch;
    writeUnsigned(sharedLength);
    writeUnsigned(bytes.length - sharedLength);
    suffixes.writeBytes(bytes, sharedLength, bytes.length - sharedLength);
  }

  /** Returns the content, which may share memory with this buffer. */
  public byte[] toArray() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  /** Ensures capacity for {@code length} more bytes. */
  void reserve(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, length), buffer.length * 2));
    }
  }
}
