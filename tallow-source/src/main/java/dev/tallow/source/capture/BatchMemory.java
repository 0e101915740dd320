package dev.tallow.source.capture;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;

/**
 * The bytes of held batches. They live for several seconds, which would fill the old generation and
 * cause full collections, so they are in recycled buffers outside the heap. Thread-safe.
 */
final class BatchMemory {
  private static final int CHUNK_BYTES = 64 << 10;

  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** Stands for a chunk that no slice needs any more. A reader's block may still span it. */
  private final ByteBuffer freedChunk = ByteBuffer.allocate(CHUNK_BYTES);

  private final Map<String, List<ByteBuffer>> chunksByBatch = new HashMap<>();
  private final Deque<ByteBuffer> idleChunks = new ArrayDeque<>();
  private volatile long usedBytes;

  long getUsedBytes() {
    return usedBytes;
  }

  /** Copies {@code pieces}, unless the used bytes would then exceed {@code limitBytes}. */
  boolean tryAdd(String name, List<byte[]> pieces, long limitBytes) {
    int length = pieces.stream().mapToInt(piece -> piece.length).sum();
    int chunkCount = IntMath.divide(length, CHUNK_BYTES, RoundingMode.CEILING);
    Optional<List<ByteBuffer>> chunks = takeChunks(chunkCount, limitBytes);
    if (chunks.isEmpty()) {
      return false;
    }
    int position = 0;
    for (byte[] piece : pieces) {
      copyBytes(chunks.get(), position, piece, ByteBuffer::put);
      position += piece.length;
    }
    lock.writeLock().lock();
    try {
      Optional.ofNullable(chunksByBatch.put(name, chunks.get())).ifPresent(this::recycleChunks);
    } finally {
      lock.writeLock().unlock();
    }
    return true;
  }

  private Optional<List<ByteBuffer>> takeChunks(int chunkCount, long limitBytes) {
    lock.writeLock().lock();
    try {
      if (usedBytes + (long) chunkCount * CHUNK_BYTES > limitBytes) {
        return Optional.empty();
      }
      while (idleChunks.size() < chunkCount) {
        idleChunks.push(ByteBuffer.allocateDirect(CHUNK_BYTES));
      }
      List<ByteBuffer> chunks = new ArrayList<>();
      while (chunks.size() < chunkCount) {
        chunks.add(idleChunks.pop());
      }
      usedBytes += (long) chunkCount * CHUNK_BYTES;
      return Optional.of(chunks);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void recycleChunks(List<ByteBuffer> chunks) {
    chunks.forEach(this::recycleChunk);
  }

  private void recycleChunk(ByteBuffer chunk) {
    if (chunk.isDirect()) {
      idleChunks.push(chunk);
      usedBytes -= CHUNK_BYTES;
    }
  }

  /** A bulk transfer between a buffer, at an absolute index, and an array. */
  private interface Transfer {
    void apply(ByteBuffer chunk, int chunkOffset, byte[] array, int arrayOffset, int length);
  }

  private static void copyBytes(
      List<ByteBuffer> chunks, int batchOffset, byte[] array, Transfer transfer) {
    int copied = 0;
    while (copied < array.length) {
      int position = batchOffset + copied;
      int length = Math.min(array.length - copied, CHUNK_BYTES - position % CHUNK_BYTES);
      transfer.apply(
          chunks.get(position / CHUNK_BYTES), position % CHUNK_BYTES, array, copied, length);
      copied += length;
    }
  }

  /** Returns empty if the batch is not here, or lacks the range. */
  Optional<byte[]> readRange(String name, int offset, int length) {
    lock.readLock().lock();
    try {
      List<ByteBuffer> chunks = chunksByBatch.get(name);
      if (chunks == null || (long) offset + length > (long) chunks.size() * CHUNK_BYTES) {
        return Optional.empty();
      }
      byte[] content = new byte[length];
      copyBytes(chunks, offset, content, ByteBuffer::get);
      return Optional.of(content);
    } finally {
      lock.readLock().unlock();
    }
  }

  boolean hasBatch(String name) {
    return readRange(name, 0, 0).isPresent();
  }

  /**
   * Frees the chunks of a batch that none of {@code extents} overlaps, so that a stalled tenant
   * does not keep the others' cells in memory. Removes the batch if an extent needs a freed chunk,
   * as after a rollback of the spool.
   */
  void retainExtents(String name, List<Slice.Extent> extents) {
    BitSet needed = new BitSet();
    for (Slice.Extent extent : extents) {
      needed.set(
          extent.offset() / CHUNK_BYTES,
          IntMath.divide(extent.offset() + extent.length(), CHUNK_BYTES, RoundingMode.CEILING));
    }
    lock.writeLock().lock();
    try {
      List<ByteBuffer> chunks = chunksByBatch.getOrDefault(name, List.of());
      boolean isIncomplete = false;
      for (int index = 0; index < chunks.size(); index++) {
        if (needed.get(index)) {
          isIncomplete |= !chunks.get(index).isDirect();
        } else {
          recycleChunk(chunks.set(index, freedChunk));
        }
      }
      if (isIncomplete) {
        removeBatches(name::equals);
      }
    } finally {
      lock.writeLock().unlock();
    }
  }

  void removeBatches(Predicate<String> isUnused) {
    lock.writeLock().lock();
    try {
      for (String name : chunksByBatch.keySet().stream().filter(isUnused).toList()) {
        Optional.ofNullable(chunksByBatch.remove(name)).ifPresent(this::recycleChunks);
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
