package dev.tallow.common.format;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.google.common.io.ByteStreams;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.work.ObjectPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;

/** Frames one byte stream with its length and codec id, compressed if that makes it smaller. */
final class StreamCodec {
  private static final int STORED = 0;
  private static final int ZSTD = 1;
  private static final int PACKED = 2;
  private static final int CODEC_BITS = 3;

  private static final byte[] ZSTD_MAGIC = {0x28, (byte) 0xB5, 0x2F, (byte) 0xFD};

  /** A stream that declares more than both of these is decoded once before it is allocated. */
  private static final int MAX_UNCHECKED_BYTES = 8 << 20;

  private static final int MAX_UNCHECKED_RATIO = 16;

  /** Below this length, a zstd frame's own header outweighs the saving. */
  private static final int MIN_COMPRESSED_LENGTH = 24;

  /** Below this length, a sample says too little about a stream. */
  private static final int MIN_SAMPLED_LENGTH = 96;

  /** A longer stream is probed for repetition before a slow level runs on it. */
  private static final int PROBE_BYTES = 16 << 10;

  private static final int PROBE_LEVEL = 3;

  /** Longer than the matches that random hex or Base64 text has by chance. */
  private static final int LONG_MATCH_LENGTH = 7;

  /** Contexts hold native memory and take longer to create than a small stream takes to encode. */
  private static final ObjectPool<ZstdCompressCtx> COMPRESSORS =
      new ObjectPool<>(() -> new ZstdCompressCtx().setMagicless(true).setContentSize(false));

  private static final ObjectPool<ZstdDecompressCtx> DECOMPRESSORS =
      new ObjectPool<>(() -> new ZstdDecompressCtx().setMagicless(true));

  private StreamCodec() {}

  /** Writes {@code stream} and returns true if it is random symbols of a small alphabet. */
  static boolean tryWritePacked(ByteOutput output, ByteOutput stream) {
    int length = stream.getSize();
    if (length < MIN_SAMPLED_LENGTH) {
      return false;
    }
    StreamSample sample = new StreamSample(stream.getBuffer(), length);
    byte[] symbols = sample.getSymbols();
    if (symbols.length > AlphabetPacker.MAX_SYMBOL_COUNT
        || !sample.isUniform()
        || sample.hasRepetition()) {
      return false;
    }
    int start = output.getSize();
    output.writeUnsigned((long) length << CODEC_BITS | PACKED);
    boolean packed =
        new AlphabetPacker(symbols).pack(stream.getBuffer(), length, output)
            && output.getSize() - start < length;
    if (!packed) {
      output.setSize(start);
    }
    return packed;
  }

  /** Writes {@code stream} with zstd, if that makes it smaller. */
  static void write(ByteOutput output, ByteOutput stream, int zstdLevel) {
    int length = stream.getSize();
    if (length >= MIN_COMPRESSED_LENGTH) {
      byte[] compressed = new byte[length + (length >> 7) + 128];
      int compressedLength = compress(stream.getBuffer(), length, zstdLevel, compressed);
      if (compressedLength + 3 < length) {
        output.writeUnsigned((long) length << CODEC_BITS | ZSTD);
        output.writeUnsigned(compressedLength);
        output.writeBytes(compressed, 0, compressedLength);
        return;
      }
    }
    output.writeUnsigned((long) length << CODEC_BITS | STORED);
    output.writeBytes(stream.getBuffer(), 0, length);
  }

  /**
   * Where matches save nothing over coding single bytes, as in hashes and random text, a search for
   * them costs time and the chance matches cost bytes.
   */
  private static int compress(byte[] stream, int length, int level, byte[] target) {
    ZstdCompressCtx context = COMPRESSORS.acquire();
    try {
      boolean repetitive = true;
      if (level > PROBE_LEVEL && length >= 2 * PROBE_BYTES) {
        int offset = (length - PROBE_BYTES) / 2;
        int probedLength =
            context
                .setLevel(PROBE_LEVEL)
                .setMinMatch(0)
                .compressByteArray(target, 0, target.length, stream, offset, PROBE_BYTES);
        repetitive = probedLength < 0.97 * estimateEntropyBytes(stream, offset, PROBE_BYTES);
      }
      context.setLevel(repetitive ? level : 1).setMinMatch(repetitive ? 0 : LONG_MATCH_LENGTH);
      // Level 1 still finds whole values that repeat, if its window spans the block.
      context.setWindowLog(repetitive ? 0 : 22).setHashLog(repetitive ? 0 : 16);
      return context.compressByteArray(target, 0, target.length, stream, 0, length);
    } finally {
      COMPRESSORS.release(context);
    }
  }

  private static double estimateEntropyBytes(byte[] bytes, int offset, int length) {
    int[] counts = new int[256];
    for (int index = offset; index < offset + length; index++) {
      counts[bytes[index] & 0xFF]++;
    }
    double nats = 0;
    for (int count : counts) {
      nats += count == 0 ? 0 : count * Math.log((double) length / count);
    }
    return nats / Math.log(256);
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
      return input.readSlice(length);
    }
    if (codec == PACKED) {
      return new ByteInput(input.getObjectName(), AlphabetPacker.unpack(input, length), 0, length);
    }
    if (codec != ZSTD) {
      throw input.newError("a stream has the unknown codec id " + codec);
    }
    int storedLength = input.readBounded("compressed length", length);
    int offset = input.skip(storedLength);
    if (length > MAX_UNCHECKED_BYTES && length / MAX_UNCHECKED_RATIO > storedLength) {
      checkDecodedLength(input, offset, storedLength, length);
    }
    byte[] stream = new byte[length];
    ZstdDecompressCtx context = DECOMPRESSORS.acquire();
    try {
      int decodedLength =
          context.decompressByteArray(stream, 0, length, input.getBuffer(), offset, storedLength);
      if (decodedLength != length) {
        throw input.newError("a stream of " + length + " bytes decodes to " + decodedLength);
      }
    } catch (ZstdException e) {
      throw input.newError("zstd cannot decode a stream: " + e.getMessage());
    } finally {
      DECOMPRESSORS.release(context);
    }
    return new ByteInput(input.getObjectName(), stream, 0, length);
  }

  /** Decodes a frame without keeping the result, so that a false length allocates nothing. */
  private static void checkDecodedLength(ByteInput input, int offset, int storedLength, int length)
      throws CorruptObjectException {
    long decodedLength;
    try (InputStream frame =
        new ZstdInputStreamNoFinalizer(
            new SequenceInputStream(
                new ByteArrayInputStream(ZSTD_MAGIC),
                new ByteArrayInputStream(input.getBuffer(), offset, storedLength)))) {
      decodedLength = ByteStreams.exhaust(ByteStreams.limit(frame, length + 1L));
    } catch (IOException e) {
      throw input.newError("zstd cannot decode a stream: " + e.getMessage());
    }
    if (decodedLength != length) {
      throw input.newError("a stream of " + length + " bytes decodes to another length");
    }
  }
}
