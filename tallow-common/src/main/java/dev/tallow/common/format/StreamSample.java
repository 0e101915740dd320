package dev.tallow.common.format;

import com.google.common.primitives.Ints;

/** The byte frequencies of a sample of one stream, which select its codec. */
final class StreamSample {
  private static final int CHUNK_COUNT = 16;
  private static final int CHUNK_BYTES = 256;
  private static final int MAX_ANCHOR_SLOTS = 1 << 16;

  private final byte[] stream;
  private final int length;
  private final int[] counts = new int[256];
  private final ByteOutput symbols = new ByteOutput();
  private final int sampledBytes;

  /** Samples the first {@code length} bytes of {@code stream}, which must be at least 2. */
  StreamSample(byte[] stream, int length) {
    this.stream = stream;
    this.length = length;
    sampledBytes = Math.min(length, CHUNK_COUNT * CHUNK_BYTES);
    int stride = Math.max(CHUNK_BYTES, length / CHUNK_COUNT);
    for (int chunk = 0; chunk < CHUNK_COUNT; chunk++) {
      int end = Math.min(length, chunk * stride + CHUNK_BYTES);
      for (int index = chunk * stride; index < end; index++) {
        counts[stream[index] & 0xFF]++;
      }
    }
    for (int symbol = 0; symbol < counts.length; symbol++) {
      if (counts[symbol] > 0) {
        symbols.writeByte(symbol);
      }
    }
  }

  /** Returns the distinct bytes of the sample in unsigned order. */
  byte[] getSymbols() {
    return symbols.toArray();
  }

  /**
   * Tests whether entropy coding would save less than its overhead over equal code lengths for all
   * symbols.
   */
  boolean isUniform() {
    long collisions = 0;
    for (int count : counts) {
      collisions += (long) count * (count - 1);
    }
    // Entropy coding saves about 0.72 × skew bits per byte. Its whole-bit codes lose about 0.05,
    // and
    // its table takes half a byte per symbol.
    int symbolCount = symbols.getSize();
    double skew = (double) collisions * symbolCount / sampledBytes / (sampledBytes - 1) - 1;
    return symbolCount > 1 && skew <= Math.min(0.3, 0.07 + (5.0 * symbolCount + 110) / length);
  }

  /**
   * Tests whether over 1% of the eight-byte words that start with the most frequent symbol occur
   * twice. Since the content selects the words, a repeated value is found at any distance and
   * alignment.
   */
  boolean hasRepetition() {
    byte anchor = (byte) Ints.indexOf(counts, Ints.max(counts));
    int expectedCount = length / symbols.getSize();
    long[] words =
        new long[Math.min(MAX_ANCHOR_SLOTS, Integer.highestOneBit(expectedCount + 4) * 4)];
    int end = length - Long.BYTES + 1;
    int remainingRepeats = expectedCount / 100;
    for (int index = ByteScan.indexOf(stream, anchor, 0, end);
        index >= 0 && remainingRepeats >= 0;
        index = ByteScan.indexOf(stream, anchor, index + Long.BYTES, end)) {
      long word = ByteScan.getWord(stream, index);
      int slot = ByteScan.hashWord(word) & (words.length - 1);
      remainingRepeats -= words[slot] == word ? 1 : 0;
      words[slot] = word;
    }
    return remainingRepeats < 0;
  }
}
