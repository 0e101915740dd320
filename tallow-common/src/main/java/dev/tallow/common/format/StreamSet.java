package dev.tallow.common.format;

import dev.tallow.common.store.CorruptObjectException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The streams of one block. Each large stream is compressed alone, with statistics of its own. The
 * small ones share a frame, because a frame's entropy tables would outweigh them. Packed streams
 * need no tables, and would spoil the shared ones.
 */
final class StreamSet {
  private static final int MIN_SEPARATE_BYTES = 512;

  /** Text gains more from sharing a frame, since its matches reach across streams. */
  private static final int MIN_SEPARATE_TEXT_BYTES = 4096;

  private StreamSet() {}

  /** Hands out the streams that a {@link Reader} returns in the same order. */
  static final class Writer {
    private final List<ByteOutput> streams = new ArrayList<>();
    private final BitSet textIndexes = new BitSet();

    ByteOutput addTextStream(int capacity) {
      textIndexes.set(streams.size());
      return addStream(capacity);
    }

    ByteOutput addStream() {
      return addStream(64);
    }

    ByteOutput addStream(int capacity) {
      return addStream(new ByteOutput(capacity));
    }

    ByteOutput addStream(ByteOutput stream) {
      streams.add(stream);
      return stream;
    }

    /** Returns the shared frame, then the frames of all other streams. */
    List<ByteOutput> encodeFrames(int zstdLevel) {
      ByteOutput shared = new ByteOutput();
      List<ByteOutput> frames = new ArrayList<>(List.of(new ByteOutput()));
      for (int index = 0; index < streams.size(); index++) {
        ByteOutput stream = streams.get(index);
        ByteOutput frame = new ByteOutput(0);
        if (!StreamCodec.tryWritePacked(frame, stream)) {
          if (stream.getSize()
              < (textIndexes.get(index) ? MIN_SEPARATE_TEXT_BYTES : MIN_SEPARATE_BYTES)) {
            shared.writeUnsigned(stream.getSize() + 1);
            shared.writeBytes(stream.getBuffer(), 0, stream.getSize());
            continue;
          }
          StreamCodec.write(frame, stream, zstdLevel);
        }
        shared.writeUnsigned(0);
        frames.add(frame);
      }
      StreamCodec.write(frames.get(0), shared, zstdLevel);
      return frames;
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
