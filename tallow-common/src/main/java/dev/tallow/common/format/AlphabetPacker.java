package dev.tallow.common.format;

import dev.tallow.common.store.CorruptObjectException;
import java.util.Arrays;

/**
 * Packs bytes that are uniformly distributed over a small alphabet, such as hashes and tokens, as
 * digits of a number in the alphabet's base. That needs no Huffman table, wastes no fraction of a
 * bit per symbol, and is several times faster than zstd.
 */
final class AlphabetPacker {
  static final int MAX_SYMBOL_COUNT = 128;
  private static final int MAX_GROUP_BITS = 48;

  /** Leaves 8 bits below a group's, which absorb the rounding of a double. */
  private static final int FRACTION_BITS = 56;

  /**
   * A tile's groups take their digits in turn, so the inner loops are long and their iterations
   * independent.
   */
  private static final int TILE_GROUP_COUNT = 512;

  private final byte[] symbols;
  private int groupLength = 1;
  private int groupBits = Byte.SIZE;

  /** The number of distinct groups. */
  private long groupRange;

  /** Takes 2 to {@link #MAX_SYMBOL_COUNT} distinct symbols in unsigned order. */
  AlphabetPacker(byte[] symbols) {
    this.symbols = symbols;
    long range = symbols.length;
    for (int length = 1; range <= 1L << MAX_GROUP_BITS; length++, range *= symbols.length) {
      int bits = Long.SIZE - Long.numberOfLeadingZeros(range - 1);
      if (bits * groupLength <= groupBits * length) {
        groupLength = length;
        groupBits = bits;
        groupRange = range;
      }
    }
  }

  private int countGroups(int length) {
    return (length + groupLength - 1) / groupLength;
  }

  private int countPackedBytes(int length) {
    return (int) (((long) countGroups(length) * groupBits + 7) / Byte.SIZE);
  }

  /**
   * Writes the alphabet and the packed {@code stream}. Returns false, leaving {@code output} in an
   * undefined state, if a byte of {@code stream} is not in the alphabet.
   */
  boolean pack(byte[] stream, int length, ByteOutput output) {
    writeAlphabet(output);
    byte[] digits = new byte[256];
    Arrays.fill(digits, (byte) -1);
    for (int digit = 0; digit < symbols.length; digit++) {
      digits[symbols[digit] & 0xFF] = (byte) digit;
    }
    int packedBytes = countPackedBytes(length);
    output.reserve(packedBytes + Long.BYTES);
    byte[] target = output.getBuffer();
    int offset = output.getSize();
    long[] groups = new long[Math.min(TILE_GROUP_COUNT, countGroups(length))];
    long pending = 0;
    int pendingBits = 0;
    for (int start = 0; start < length; start += groups.length * groupLength) {
      int groupCount = Math.min(groups.length, countGroups(length - start));
      Arrays.fill(groups, 0);
      for (int position = 0; position < groupLength; position++) {
        int first = start + position * groupCount;
        if (!appendDigits(groups, Math.min(groupCount, length - first), stream, first, digits)) {
          return false;
        }
      }
      for (int index = 0; index < groupCount; index++) {
        pending |= groups[index] << pendingBits;
        pendingBits += groupBits;
        ByteScan.setWord(target, offset, pending);
        offset += pendingBits >>> 3;
        pending >>>= pendingBits & ~7;
        pendingBits &= 7;
      }
    }
    output.setSize(output.getSize() + packedBytes);
    return true;
  }

  /** Appends a digit to each of the first {@code count} groups, and a zero to the others. */
  private boolean appendDigits(long[] groups, int count, byte[] stream, int first, byte[] digits) {
    int base = symbols.length;
    int allDigits = 0;
    for (int index = 0; index < count; index++) {
      int digit = digits[stream[first + index] & 0xFF];
      allDigits |= digit;
      groups[index] = groups[index] * base + digit;
    }
    for (int index = Math.max(0, count); index < groups.length; index++) {
      groups[index] *= base;
    }
    return allDigits >= 0;
  }

  /** Writes each range of consecutive symbols as its length and its first symbol, then a zero. */
  private void writeAlphabet(ByteOutput output) {
    int start = 0;
    for (int end = 1; end <= symbols.length; end++) {
      if (end == symbols.length || symbols[end] != (byte) (symbols[end - 1] + 1)) {
        output.writeByte(end - start);
        output.writeByte(symbols[start]);
        start = end;
      }
    }
    output.writeByte(0);
  }

  /** Reads the {@code length} bytes that {@link #pack} wrote. */
  static byte[] unpack(ByteInput input, int length) throws CorruptObjectException {
    ByteOutput symbols = new ByteOutput();
    for (int count = input.readByte();
        count > 0 && symbols.getSize() <= MAX_SYMBOL_COUNT;
        count = input.readByte()) {
      int first = input.readByte();
      for (int index = 0; index < count; index++) {
        symbols.writeByte(first + index);
      }
    }
    if (symbols.getSize() < 2 || symbols.getSize() > MAX_SYMBOL_COUNT) {
      throw input.newError(
          "an alphabet has " + symbols.getSize() + " symbols; expected 2 to " + MAX_SYMBOL_COUNT);
    }
    return new AlphabetPacker(symbols.toArray()).unpackGroups(input, length);
  }

  /** Scales each group to a fraction, whose digits come from multiplications, not divisions. */
  private byte[] unpackGroups(ByteInput input, int length) throws CorruptObjectException {
    int packedBytes = countPackedBytes(length);
    int offset = input.skip(packedBytes);
    byte[] packed =
        Arrays.copyOfRange(input.getBuffer(), offset, offset + packedBytes + Long.BYTES);
    byte[] alphabet = Arrays.copyOf(symbols, 256);
    byte[] stream = new byte[length];
    double scale = (double) (1L << FRACTION_BITS) / groupRange;
    long[] fractions = new long[Math.min(TILE_GROUP_COUNT, countGroups(length))];
    long bitOffset = 0;
    for (int start = 0; start < length; start += fractions.length * groupLength) {
      int groupCount = Math.min(fractions.length, countGroups(length - start));
      for (int index = 0; index < groupCount; index++, bitOffset += groupBits) {
        long group =
            (ByteScan.getWord(packed, (int) (bitOffset >>> 3)) >>> (bitOffset & 7))
                & ((1L << groupBits) - 1);
        if (group >= groupRange) {
          throw input.newError("the packed group " + group + " is not below " + groupRange);
        }
        fractions[index] = (long) ((group + 0.5) * scale);
      }
      for (int position = 0; position < groupLength; position++) {
        int first = start + position * groupCount;
        extractDigits(fractions, Math.min(groupCount, length - first), stream, first, alphabet);
      }
    }
    return stream;
  }

  private void extractDigits(
      long[] fractions, int count, byte[] stream, int first, byte[] alphabet) {
    int base = symbols.length;
    for (int index = 0; index < count; index++) {
      long product = fractions[index] * base;
      stream[first + index] = alphabet[(int) (product >>> FRACTION_BITS)];
      fractions[index] = product & ((1L << FRACTION_BITS) - 1);
    }
  }
}
