package dev.tallow.common.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches and hashes a byte array eight bytes at a time. */
final class ByteScan {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private ByteScan() {}

  /** Returns the little-endian word at {@code offset}. */
  static long getWord(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  static void setWord(byte[] bytes, int offset, long word) {
    WORDS.set(bytes, offset, word);
  }

  static int hashWord(long word) {
    return (int) ((word ^ (word >>> 29)) * MULTIPLIER >>> Integer.SIZE);
  }

  /** Returns a hash of {@code [from, to)} that is never stored. */
  static int hashRange(byte[] bytes, int from, int to) {
    long hash = to - from;
    if (to - from < Long.BYTES) {
      for (int index = from; index < to; index++) {
        hash = (hash << Byte.SIZE) + bytes[index];
      }
      return hashWord(hash);
    }
    for (int index = from; index < to - Long.BYTES; index += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ getWord(bytes, index)) * MULTIPLIER, 31);
    }
    return hashWord(hash ^ getWord(bytes, to - Long.BYTES));
  }

  /** Returns the first index of {@code target} in {@code [from, to)}, or -1. */
  static int indexOf(byte[] bytes, byte target, int from, int to) {
    long pattern = (target & 0xFFL) * LOW_BITS;
    int index = from;
    for (; index + Long.BYTES <= to; index += Long.BYTES) {
      long difference = getWord(bytes, index) ^ pattern;
      long zeroBytes = (difference - LOW_BITS) & ~difference & HIGH_BITS;
      if (zeroBytes != 0) {
        return index + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    for (; index < to; index++) {
      if (bytes[index] == target) {
        return index;
      }
    }
    return -1;
  }
}
