package dev.tallow.source.sequence;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.source.capture.HeldBatch;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Reads the cells of slices. Small slices go through a block cache, so that the tenants of one
 * agent, which are adjacent in a batch and are sealed in that order, share a few reads of it.
 * Thread-safe.
 */
final class SliceReader {
  private static final int MAX_BLOCK_BYTES = 256 << 10;
  private static final int MIN_BLOCK_BYTES = 8 << 10;

  /** A tenant with larger slices is sealed at times of its own, so it would share no block. */
  private static final int MIN_SLICES_PER_BLOCK = 4;

  /** The tenants that are being sealed span about this many blocks of each batch. */
  private static final int ACTIVE_BLOCKS_PER_BATCH = 2;

  private static final long CACHE_BYTES = 96L << 20;

  private final Shards shards;
  private final Executor readers;

  /** Holds running reads too, so that a slice which waits for another's block needs no thread. */
  private final Cache<Block, CompletableFuture<byte[]>> blocks;

  private record Block(String batch, int offset, int length) {}

  SliceReader(Shards shards, Executor readers, InstantSource clock) {
    this.shards = shards;
    this.readers = readers;
    this.blocks =
        CacheBuilder.newBuilder()
            .maximumWeight(CACHE_BYTES)
            .weigher((Block block, CompletableFuture<byte[]> content) -> block.length() + 256)
            // An agent seals its tenants together, and the garbage collector copies what outlives
            // that.
            .expireAfterAccess(Duration.ofSeconds(3))
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return TimeUnit.MILLISECONDS.toNanos(clock.millis());
                  }
                })
            .build();
  }

  /**
   * Returns a block size at which the cache holds the active blocks of all stored batches. With a
   * larger one, each tenant of a backlog would read a whole block for each of its slices.
   */
  static int selectBlockBytes(int storedBatchCount) {
    long fittingBytes = CACHE_BYTES / ACTIVE_BLOCKS_PER_BATCH / Math.max(1, storedBatchCount);
    return Ints.constrainToRange(
        Integer.highestOneBit((int) fittingBytes), MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
  }

  /** Starts to read the verified content of {@code extent}. */
  CompletableFuture<byte[]> startRead(Slice.Extent extent) {
    int blockBytes =
        HeldBatch.isHeld(extent)
            ? MAX_BLOCK_BYTES
            : selectBlockBytes(shards.getView().countStoredBatches());
    if (extent.length() > blockBytes / MIN_SLICES_PER_BLOCK) {
      return startUncachedRead(extent);
    }
    int start = extent.offset() % blockBytes;
    int blockOffset = extent.offset() - start;
    int firstLength = Math.min(extent.length(), blockBytes - start);
    CompletableFuture<byte[]> content =
        startBlockRead(extent, blockOffset, blockBytes)
            .thenApply(block -> Arrays.copyOfRange(block, start, start + firstLength));
    if (firstLength < extent.length()) {
      content =
          content.thenCombine(
              startBlockRead(extent, blockOffset + blockBytes, blockBytes),
              (head, block) ->
                  Bytes.concat(head, Arrays.copyOf(block, extent.length() - firstLength)));
    }
    return content.thenCompose(
        bytes ->
            Checksums.compute(bytes) == extent.checksum()
                ? CompletableFuture.completedFuture(bytes)
                : startUncachedRead(extent));
  }

  private CompletableFuture<byte[]> startUncachedRead(Slice.Extent extent) {
    return IoFutures.call(() -> readUncached(shards, extent), readers);
  }

  private CompletableFuture<byte[]> startBlockRead(
      Slice.Extent extent, int offset, int blockBytes) {
    Block block =
        new Block(extent.batch(), offset, Math.min(blockBytes, extent.batchSize() - offset));
    CompletableFuture<byte[]> read = new CompletableFuture<>();
    CompletableFuture<byte[]> cached = blocks.asMap().putIfAbsent(block, read);
    if (cached != null) {
      return cached;
    }
    // Unlike a direct call, this stage also turns the executor's refusal into a failed read.
    CompletableFuture.completedFuture(block)
        .thenCompose(
            range ->
                IoFutures.call(
                    () -> shards.readBatch(extent, range.offset(), range.length()), readers))
        .whenComplete(
            (content, failure) -> {
              if (failure == null) {
                read.complete(content);
              } else {
                blocks.asMap().remove(block, read);
                read.completeExceptionally(failure);
              }
            });
    return read;
  }

  static byte[] readUncached(Shards shards, Slice.Extent extent) throws IOException {
    byte[] content = shards.readBatch(extent, extent.offset(), extent.length());
    if (Checksums.compute(content) != extent.checksum()) {
      throw new CorruptObjectException(
          extent.batch(), "the slice at offset " + extent.offset() + " fails its checksum");
    }
    return content;
  }

  /** Whether reading again cannot succeed. */
  static boolean isPermanent(IOException e) {
    return e instanceof CorruptObjectException
        || e instanceof FileNotFoundException
        || e instanceof EOFException;
  }
}
