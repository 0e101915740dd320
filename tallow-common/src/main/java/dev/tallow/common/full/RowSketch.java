package dev.tallow.common.full;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.primitives.Longs;
import dev.tallow.common.store.CorruptObjectException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An endless sequence of symbols for a set of row ids: a rateless invertible Bloom lookup table
 * (Yang, Gilad and Alizadeh, 2024). The XOR of two sets' sequences is the sequence of their
 * symmetric difference, and about 1.4 symbols per differing id decode it, whatever the size of the
 * sets.
 *
 * <p>A symbol is the XOR of elements, each a 40-bit id with a 24-bit check. Symbol {@code i} holds
 * an element with probability {@code 1 / (1 + i / 2)}. A collision can only make a chunk's digest
 * differ, and the chunk is then sent whole.
 */
public final class RowSketch {
  private static final int CHECK_BITS = 24;
  private static final int ID_BYTES = 5;

  private final long[] elements;
  private final int[] nextIndexes;
  private int symbolCount;

  public RowSketch(long[] ids) {
    elements = Arrays.stream(ids).map(RowSketch::toElement).toArray();
    nextIndexes = new int[ids.length];
  }

  static long toId(long hash) {
    return hash >>> CHECK_BITS;
  }

  public int getSymbolCount() {
    return symbolCount;
  }

  /** Returns the next {@code count} symbols. */
  public long[] nextSymbols(int count) {
    long[] symbols = new long[count];
    int end = symbolCount + count;
    for (int i = 0; i < elements.length; i++) {
      int index = nextIndexes[i];
      for (; index < end; index = getNextIndex(elements[i], index)) {
        symbols[index - symbolCount] ^= elements[i];
      }
      nextIndexes[i] = index;
    }
    symbolCount = end;
    return symbols;
  }

  /** Returns the set whose sequence starts with {@code prefix}; empty if that is too short. */
  static Optional<Set<Long>> decode(long[] prefix) {
    long[] symbols = prefix.clone();
    Set<Long> ids = new HashSet<>();
    Deque<Integer> pending = new ArrayDeque<>();
    IntStream.range(0, symbols.length).filter(i -> isPure(symbols[i], i)).forEach(pending::push);
    while (!pending.isEmpty()) {
      int pureIndex = pending.pop();
      long element = symbols[pureIndex];
      if (isPure(element, pureIndex) && ids.add(toId(element))) {
        for (int index = 0; index < symbols.length; index = getNextIndex(element, index)) {
          symbols[index] ^= element;
          if (isPure(symbols[index], index)) {
            pending.push(index);
          }
        }
      }
    }
    return Arrays.stream(symbols).allMatch(symbol -> symbol == 0)
        ? Optional.of(ids)
        : Optional.empty();
  }

  public static byte[] packSymbols(long[] symbols) {
    ByteBuffer buffer = ByteBuffer.allocate(symbols.length * Long.BYTES);
    buffer.asLongBuffer().put(symbols);
    return buffer.array();
  }

  public static long[] unpackSymbols(byte[] packed) {
    long[] symbols = new long[packed.length / Long.BYTES];
    ByteBuffer.wrap(packed).asLongBuffer().get(symbols);
    return symbols;
  }

  static byte[] packIds(Collection<Long> ids) {
    ByteBuffer buffer = ByteBuffer.allocate(ids.size() * ID_BYTES);
    ids.forEach(id -> buffer.put(Longs.toByteArray(id), Long.BYTES - ID_BYTES, ID_BYTES));
    return buffer.array();
  }

  public static Set<Long> unpackIds(byte[] packed) throws CorruptObjectException {
    if (packed.length % ID_BYTES != 0) {
      throw new CorruptObjectException(
          "a list of row ids", "its " + packed.length + " bytes are no multiple of " + ID_BYTES);
    }
    Set<Long> ids = new HashSet<>();
    for (ByteBuffer buffer = ByteBuffer.wrap(packed); buffer.hasRemaining(); ) {
      ids.add(Byte.toUnsignedLong(buffer.get()) << 32 | Integer.toUnsignedLong(buffer.getInt()));
    }
    return ids;
  }

  /** Whether the symbol at {@code symbolIndex} holds exactly one element. */
  private static boolean isPure(long symbol, int symbolIndex) {
    if (symbol == 0 || toElement(toId(symbol)) != symbol) {
      return false;
    }
    int index = 0;
    while (index < symbolIndex) {
      index = getNextIndex(symbol, index);
    }
    return index == symbolIndex;
  }

  private static long toElement(long id) {
    return id << CHECK_BITS | Hashing.xxh3_64().hashLongToLong(id) >>> (Long.SIZE - CHECK_BITS);
  }

  /** Returns the first symbol after {@code index} that holds {@code element}. */
  private static int getNextIndex(long element, int index) {
    double uniform = ((Hashing.xxh3_64().hashLongLongToLong(element, index) >>> 11) + 1) * 0x1p-53;
    double step = Math.ceil((index + 1.5) * (1 / Math.sqrt(uniform) - 1));
    return (int) Math.min(Integer.MAX_VALUE, index + Math.max(1, step));
  }

  /** Returns the length of a sketch that decodes even if every row differs on both sides. */
  public static int getMaxSymbols(int rowCount) {
    return 4 * rowCount + 64;
  }
}
