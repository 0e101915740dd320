package dev.tallow.common.format;

import dev.tallow.common.store.CorruptObjectException;

/**
 * Variable-length integers in two streams: first bytes, and all later bytes. The two have very
 * different distributions, so apart they compress better.
 */
final class SplitIntegers {
  private SplitIntegers() {}

  /** Returns the number of significant bits of the encoded {@code value}. */
  static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(ByteOutput.encodeZigzag(value));
  }

  static final class Writer {
    private final ByteOutput firstBytes;
    private final ByteOutput laterBytes;

    Writer(StreamSet.Writer streams) {
      firstBytes = streams.addStream();
      laterBytes = streams.addStream();
    }

    void write(long value) {
      writeUnsigned(ByteOutput.encodeZigzag(value));
    }

    void writeUnsigned(long encoded) {
      long high = encoded >>> 7;
      firstBytes.writeByte((int) (encoded & 0x7F) | (high == 0 ? 0 : 0x80));
      if (high != 0) {
        laterBytes.writeUnsigned(high);
      }
    }
  }

  static final class Reader {
    private final ByteInput firstBytes;
    private final ByteInput laterBytes;

    Reader(StreamSet.Reader streams) throws CorruptObjectException {
      firstBytes = streams.readStream();
      laterBytes = streams.readStream();
    }

    int getRemainingCount() {
      return firstBytes.getRemaining();
    }

    long read() throws CorruptObjectException {
      return ByteInput.decodeZigzag(readUnsigned());
    }

    long readUnsigned() throws CorruptObjectException {
      int first = firstBytes.readByte();
      return first < 0x80 ? first : laterBytes.readUnsigned() << 7 | (first & 0x7F);
    }
  }
}
