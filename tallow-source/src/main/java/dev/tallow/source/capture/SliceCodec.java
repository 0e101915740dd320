package dev.tallow.source.capture;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.work.HeapBudget;
import dev.tallow.common.work.ObjectPool;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the cells of a slice in arrival order, with the fastest entropy-coding zstd level.
 *
 * <p>The content is a series of records, so contents can be concatenated. A record starts with a
 * tag. Tag 1 is an epoch key: length and UTF-8. Tag 2 is an entry of the last epoch: time, sequence
 * id, cell count, and the cells as in {@link CellCodec}. Tag 3, added in version 2, is a frame: the
 * raw length, the compressed length, and records with the other tags as a zstd frame. Tag 4, added
 * in version 3, replaces tag 2 for an entry with a discard. Another version of the format uses
 * other tags.
 */
public final class SliceCodec {
  private static final byte EPOCH = 1;
  private static final byte ENTRY = 2;
  private static final byte FRAME = 3;
  private static final byte ENTRY_WITH_DISCARDS = 4;
  private static final int FRAME_HEADER_BYTES = 9;
  private static final int FRAME_BYTES = 192 << 10;

  /** A longer frame is decoded into a growing buffer, so that a false length allocates nothing. */
  private static final int MAX_PREALLOCATED_BYTES = 8 << 20;

  private static final int ENTRY_HEADER_BYTES = 21;

  /** Long matches and a small table skip the chance matches of hashes and tokens. */
  private static final ObjectPool<ZstdCompressCtx> COMPRESSORS =
      new ObjectPool<>(() -> new ZstdCompressCtx().setLevel(1).setMinMatch(7).setHashLog(10));

  private static final ObjectPool<byte[]> FRAME_BUFFERS =
      new ObjectPool<>(() -> new byte[2 * FRAME_BYTES]);
  private static final ObjectPool<ZstdDecompressCtx> DECOMPRESSORS =
      new ObjectPool<>(ZstdDecompressCtx::new);

  private final List<byte[]> frames = new ArrayList<>();

  private final boolean compresses;
  private long framedRawBytes;
  private ByteBuffer buffer = ByteBuffer.allocate(256);
  private String lastEpochKey = "";

  /** Receives decoded cells. */
  public interface Visitor {
    /** Starts an epoch's entries; returns the least final time of the epoch. */
    long beginEpoch(String epochKey, String table);

    /** Whether the cells with this final time are to be visited. */
    boolean includesTime(long time);

    void visitCell(Cell cell) throws IOException;
  }

  SliceCodec(boolean compresses) {
    this.compresses = compresses;
  }

  void append(String epochKey, long time, long sequenceId, List<Cell> cells) {
    if (buffer.position() == 0 || !epochKey.equals(lastEpochKey)) {
      byte[] key = epochKey.getBytes(StandardCharsets.UTF_8);
      reserve(5 + key.length);
      buffer.put(EPOCH).putInt(key.length).put(key);
      lastEpochKey = epochKey;
    }
    int maxBytes = ENTRY_HEADER_BYTES;
    boolean hasDiscards = false;
    for (Cell cell : cells) {
      hasDiscards |= cell.type().isDiscard();
      maxBytes = Math.addExact(maxBytes, CellCodec.computeMaxBytes(cell));
    }
    reserve(maxBytes);
    buffer
        .put(hasDiscards ? ENTRY_WITH_DISCARDS : ENTRY)
        .putLong(time)
        .putLong(sequenceId)
        .putInt(cells.size());
    Cell previous = null;
    for (Cell cell : cells) {

      CellCodec.writeCell(buffer, cell, previous);
      previous = cell;
    }
    if (buffer.position() >= FRAME_BYTES) {
      closeFrame();
    }
  }

  /** Compresses the entries since the last frame, or keeps them as they are if that is smaller. */
  void closeFrame() {
    int rawLength = buffer.position();
    if (rawLength == 0) {
      return;
    }
    byte[] frame = compresses ? compressBuffer() : null;
    frames.add(frame != null ? frame : Arrays.copyOf(buffer.array(), rawLength));
    framedRawBytes += rawLength;
    buffer = rawLength > 2 * FRAME_BYTES ? ByteBuffer.allocate(0) : buffer.clear();
  }

  /** Returns null if the frame would not be smaller than its records. */
  private byte @Nullable [] compressBuffer() {
    int rawLength = buffer.position();
    int bound = (int) Zstd.compressBound(rawLength);
    byte[] pooled = FRAME_BUFFERS.acquire();
    ZstdCompressCtx context = COMPRESSORS.acquire();

    try {
      byte[] frame =
          FRAME_HEADER_BYTES + bound <= pooled.length
              ? pooled
              : new byte[FRAME_HEADER_BYTES + bound];
      int length =
          context.compressByteArray(frame, FRAME_HEADER_BYTES, bound, buffer.array(), 0, rawLength);
      ByteBuffer.wrap(frame).put(FRAME).putInt(rawLength).putInt(length);
      return FRAME_HEADER_BYTES + length < rawLength
          ? Arrays.copyOf(frame, FRAME_HEADER_BYTES + length)
          : null;
    } finally {
      COMPRESSORS.release(context);
      FRAME_BUFFERS.release(pooled);
    }
  }

  long getRawBytes() {
    return framedRawBytes + buffer.position();
  }

  /** Returns the size of the closed frames. */
  long getStoredBytes() {
    return frames.stream().mapToLong(frame -> frame.length).sum();
  }

  List<byte[]> listFrames() {
    return frames;
  }

  private void reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(buffer.capacity() * 2, buffer.position() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
  }

  /** Decodes verified content. Each cell carries its final time. */
  public static void decode(byte[] content, Visitor visitor) throws IOException {
    try {
      decodeRecords(ByteBuffer.wrap(content), visitor, true);
    } catch (BufferUnderflowException | CellCodec.UnknownTypeException | ZstdException e) {
      throw createError("a record is malformed: " + e);
    }
  }

  private static void decodeRecords(ByteBuffer input, Visitor visitor, boolean allowFrames)
      throws IOException {
    long floor = 0;
    while (input.hasRemaining()) {
      byte tag = input.get();
      if (tag == EPOCH) {
        String key = new String(CellCodec.readField(input, Cell.EMPTY), StandardCharsets.UTF_8);
        int separator = key.indexOf('/');
        floor = visitor.beginEpoch(key, separator < 0 ? key : key.substring(0, separator));
      } else if (tag == ENTRY || tag == ENTRY_WITH_DISCARDS) {
        decodeEntry(input, floor, visitor);
      } else if (tag == FRAME && allowFrames) {
        decodeFrame(input, visitor);
      } else {
        throw new IOException(
            "a capture batch has the unknown record tag " + tag + "; upgrade this agent");
      }
    }
  }

  private static void decodeFrame(ByteBuffer input, Visitor visitor) throws IOException {
    int rawLength = input.getInt();
    // A growing buffer ends with a copy of itself.
    long heapBytes = rawLength > MAX_PREALLOCATED_BYTES ? 2L * rawLength : 0;
    try (var unused = HeapBudget.SEALED_FRAMES.reserveBytes(heapBytes)) {
      decodeRecords(decompressFrame(input, rawLength), visitor, false);
    }
  }

  private static ByteBuffer decompressFrame(ByteBuffer input, int rawLength) throws IOException {
    int length = input.getInt();
    int offset = CellCodec.skipBytes(input, length);
    byte[] records;
    if (rawLength >= 0 && rawLength <= MAX_PREALLOCATED_BYTES) {
      records = new byte[rawLength];
      ZstdDecompressCtx context = DECOMPRESSORS.acquire();
      try {
        context.decompressByteArray(records, 0, rawLength, input.array(), offset, length);
      } finally {
        DECOMPRESSORS.release(context);
      }
    } else {
      try (InputStream frame =
          new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(input.array(), offset, length))) {
        records = frame.readNBytes(Math.max(0, rawLength));
      }
    }
    if (records.length != rawLength) {
      throw createError("a frame of " + rawLength + " bytes decodes to " + records.length);
    }
    return ByteBuffer.wrap(records);
  }

  private static CorruptObjectException createError(String problem) {
    return new CorruptObjectException("a capture batch", problem);
  }

  private static void decodeEntry(ByteBuffer input, long floor, Visitor visitor)
      throws IOException {
    long time = Math.max(input.getLong(), floor);
    long sequenceId = input.getLong();
    boolean included = visitor.includesTime(time);
    Cell cell = null;
    for (int remaining = input.getInt(); remaining > 0; remaining--) {
      if (included) {
        cell = CellCodec.readCell(input, cell, time, sequenceId);
        visitor.visitCell(cell);
      } else {
        CellCodec.skipCell(input);
      }
    }
  }
}
