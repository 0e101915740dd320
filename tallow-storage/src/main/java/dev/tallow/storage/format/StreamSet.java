package dev.tallow.storage.format;

import dev.tallow.core.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.List;

/**
 * The streams of one block. Each large stream is compressed alone, with statistics of its own. The
 * small ones share a frame, because a frame's entropy tables would outweigh them.
 */
final class StreamSet {
  private static final int MIN_SEPARATE_BYTES = 1024;

  private StreamSet() {}

  /** Hands out the streams that a {@link Reader} returns in the same order. */
  static final class Writer {
    private final List<ByteOutput> streams = new ArrayList<>();

    ByteOutput addStream() {
      return addStream(64);
    }

    ByteOutput addStream(int capacity) {
      ByteOutput stream = new ByteOutput(capacity);
      streams.add(stream);
      return stream;
    }

    void writeTo(ByteOutput block, int zstdLevel) {
      ByteOutput shared = new ByteOutput();
      for (ByteOutput stream : streams) {
        boolean separate = stream.getSize() >= MIN_SEPARATE_BYTES;
        shared.writeUnsigned(separate ? 0 : stream.getSize() + 1);
        shared.writeBytes(stream.getBuffer(), 0, separate ? 0 : stream.getSize());
      }
      StreamCodec.write(block, shared, zstdLevel);
      for (ByteOutput stream : streams) {
        if (stream.getSize() >= MIN_SEPARATE_BYTES) {
          StreamCodec.write(block, stream, zstdLevel);
        }
      }
    }
  }

  /** Decompresses streams one at a time, to at most {@code maxBytes} in all. */
  static final class Reader {
    private final ByteInput block;
    private final ByteInput shared;
    private int remainingBytes;

    Reader(ByteInput block, int maxBytes) throws CorruptObjectException {
      this.block = block;
      this.shared = StreamCodec.read(block, maxBytes);
      this.remainingBytes = maxBytes - shared.getRemaining();
    }

    ByteInput readStream() throws CorruptObjectException {
      int header = shared.readBounded("stream length", Integer.MAX_VALUE);
      if (header > 0) {
        return shared.readSlice(header - 1);
      }
      ByteInput stream = StreamCodec.read(block, remainingBytes);
      remainingBytes -= stream.getRemaining();
      return stream;
    }
  }
}
