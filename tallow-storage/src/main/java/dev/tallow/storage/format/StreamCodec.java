package dev.tallow.storage.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.tallow.core.store.CorruptObjectException;

/** Frames one byte stream with its length and codec id, compressed if that makes it smaller. */
final class StreamCodec {
  private static final int STORED = 0;
  private static final int ZSTD = 1;
  private static final int CODEC_BITS = 3;

  /** Below this length, a zstd frame's own header outweighs the saving. */
  private static final int MIN_COMPRESSED_LENGTH = 32;

  private StreamCodec() {}

  static void write(ByteOutput output, byte[] stream, int zstdLevel) {
    if (stream.length >= MIN_COMPRESSED_LENGTH) {
      byte[] compressed = Zstd.compress(stream, zstdLevel);
      if (compressed.length + 3 < stream.length) {
        output.writeUnsigned((long) stream.length << CODEC_BITS | ZSTD);
        output.writeUnsigned(compressed.length);
        output.writeBytes(compressed);
        return;
      }
    }
    output.writeUnsigned((long) stream.length << CODEC_BITS | STORED);
    output.writeBytes(stream);
  }

  /** Reads one stream; refuses a decoded length over {@code maxLength} before allocating it. */
  static ByteInput read(ByteInput input, int maxLength) throws CorruptObjectException {
    long header = input.readUnsigned();
    if (header >>> CODEC_BITS > maxLength) {
      throw input.newError(
          "a stream declares " + (header >>> CODEC_BITS) + " bytes, over the limit " + maxLength);
    }
    int length = (int) (header >>> CODEC_BITS);
    int codec = (int) header & ((1 << CODEC_BITS) - 1);
    if (codec == STORED) {
      int offset = input.skip(length);
      return new ByteInput(input.getObjectName(), input.getBuffer(), offset, offset + length);
    }
    if (codec != ZSTD) {
      throw input.newError("a stream has the unknown codec id " + codec);
    }
    int storedLength = input.readBounded("compressed length", length);
    int offset = input.skip(storedLength);
    byte[] stream = new byte[length];
    try {
      long decodedLength =
          Zstd.decompressByteArray(stream, 0, length, input.getBuffer(), offset, storedLength);
      if (decodedLength != length) {
        throw input.newError("a stream of " + length + " bytes decodes to " + decodedLength);
      }
    } catch (ZstdException e) {
      throw input.newError("zstd cannot decode a stream: " + e.getMessage());
    }
    return new ByteInput(input.getObjectName(), stream, 0, length);
  }
}
