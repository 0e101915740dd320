package dev.tallow.storage.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches a byte array eight bytes at a time. */
final class ByteScan {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteScan() {}

  /** Returns the first index of {@code target} in {@code [from, to)}, or -1. */
  static int indexOf(byte[] bytes, byte target, int from, int to) {
    long pattern = (target & 0xFFL) * LOW_BITS;
    int index = from;
    for (; index + Long.BYTES <= to; index += Long.BYTES) {
      long difference = (long) WORDS.get(bytes, index) ^ pattern;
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
