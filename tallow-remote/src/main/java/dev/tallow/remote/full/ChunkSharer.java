package dev.tallow.remote.full;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.KeyRanges;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.Sharing;
import dev.tallow.remote.image.TableChunks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refers a new full to the runs of an earlier one. A chunk may use part of a run, so the stored
 * boundaries stay as they are wherever an agent divides the rows.
 *
 * @param base the earlier full's chunks
 * @param baseId the earlier full, or the new one for the chunks of a discarded snapshot
 * @param backupId the new full
 */
record ChunkSharer(
    TableChunks base, Listing listing, String baseId, String backupId, long packBytes) {
  /** Where the base lists its chunks. */
  enum Listing {
    MANIFEST,
    /**
     * In the progress of an attempt. A server may still pack and delete its unindexed runs, and the
     * catalog does not record its references to other fulls, so neither kind is shared.
     */
    PROGRESS;

    boolean allowsSharing(Chunk entry, Chunk chunk) {
      return this == MANIFEST
          || (entry.index() != null && chunk.resolveExtent().backupId() == null);
    }
  }

  /** Beyond this many small objects in one index, their rows are stored again, in packs. */
  private static final int MAX_SMALL_OBJECT_COUNT = 8;

  /**
   * Returns chunks that cover {@code keys}; empty if the rows should be stored again.
   *
   * @param cells what {@code base} has in {@code keys}
   */
  Optional<ChunkBatch> shareChunks(KeyRange keys, List<Cell> cells) throws IOException {
    ChunkSizes sizes = new ChunkSizes(base, keys);
    cells.forEach(sizes::addCell);
    return shareMeasuredChunks(keys, sizes::getRawBytes);
  }

  /**
   * As {@link #shareChunks}, for rows that the caller has not read. It also shares sparse and small
   * objects, because the agent would have to read all of {@code keys} to store their rows again.
   */
  Optional<ChunkBatch> verifyAndShareChunks(KeyRange keys) throws IOException {
    return buildSharedBatch(keys, chunk -> base.verifyCells(chunk, keys), /* repack= */ false);
  }

  /** {@code measure} returns the raw bytes that each chunk, in order, has in {@code keys}. */
  Optional<ChunkBatch> shareMeasuredChunks(KeyRange keys, IoFutures.Mapper<Chunk, Long> measure)
      throws IOException {
    return buildSharedBatch(keys, measure, /* repack= */ true);
  }

  private Optional<ChunkBatch> buildSharedBatch(
      KeyRange keys, IoFutures.Mapper<Chunk, Long> measure, boolean repack) throws IOException {
    List<Chunk> shared = new ArrayList<>();
    Set<String> holders = new TreeSet<>();

    for (Chunk entry : base.listEntries(keys)) {
      List<Chunk> siblings = base.expandEntry(entry);
      for (Chunk chunk : siblings) {
        long rawBytes = chunk.range().overlaps(keys) ? measure.apply(chunk) : 0;
        if (rawBytes == 0) {
          continue;
        }
        if (chunk.runs().size() != 1
            || !listing.allowsSharing(entry, chunk)
            || (repack && (isSparse(chunk) || isFragmented(chunk, siblings)))) {
          return Optional.empty();
        }
        FullManifest.Extent extent = chunk.resolveExtent();
        String holder = Objects.requireNonNullElse(extent.backupId(), baseId);
        holders.add(holder);
        shared.add(
            new Chunk(
                chunk.range().intersect(keys),
                chunk.runs(),
                null,
                extent.withCells(holder.equals(backupId) ? null : holder, rawBytes)));
      }
    }
    KeyRanges.subtractRanges(keys, shared.stream().map(Chunk::range).toList())
        .forEach(empty -> shared.add(new Chunk(empty, List.of())));
    shared.sort(Comparator.comparing(Chunk::range, KeyRanges.BY_START));
    holders.remove(backupId);
    return Optional.of(new ChunkBatch(shared, new Sharing(Set.of(baseId), holders), 0, List.of()));
  }

  /** Whether the base uses less than half of the chunk's object, which sharing would keep whole. */
  private boolean isSparse(Chunk chunk) throws IOException {
    FullManifest.Extent extent = chunk.resolveExtent();
    long usedBytes = 0;
    for (Chunk entry : base.listEntries(extent.objectRange())) {
      usedBytes +=
          base.expandEntry(entry).stream()
              .filter(
                  other -> !other.isEmpty() && getObjectName(other).equals(getObjectName(chunk)))
              .mapToLong(Chunk::getRawBytes)
              .sum();
    }
    return usedBytes * 2 < extent.objectRawBytes();
  }

  private boolean isFragmented(Chunk chunk, List<Chunk> siblings) {
    return hasSmallObject(chunk)
        && siblings.stream()
                .filter(this::hasSmallObject)
                .map(ChunkSharer::getObjectName)
                .distinct()
                .count()
            > MAX_SMALL_OBJECT_COUNT;
  }

  private boolean hasSmallObject(Chunk chunk) {
    return chunk.runs().size() == 1 && chunk.resolveExtent().objectRawBytes() < packBytes / 2;
  }

  private static String getObjectName(Chunk chunk) {
    return chunk.runs().get(0).name();
  }
}
