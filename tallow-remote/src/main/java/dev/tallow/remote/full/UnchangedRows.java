package dev.tallow.remote.full;

import dev.tallow.common.full.TableSnapshot;
import dev.tallow.common.model.FullManifest.Chunk;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.SourceFile;
import dev.tallow.remote.image.TableChunks;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a snapshot whose store files an earlier full has proven. A re-baseline shares their
 * chunks without reading the snapshot.
 */
record UnchangedRows(List<KeyRange> ranges) {
  static final UnchangedRows NONE = new UnchangedRows(List.of());

  /** Bounds the duration of one request. */
  private static final int MAX_CHUNK_COUNT = 8;

  /**
   * The first rows of a request.
   *
   * @param chunks null if the agent must read the rows
   */
  record Prefix(KeyRange keys, @Nullable ChunkBatch chunks) {}

  static UnchangedRows of(TenantImage.TableImage image, TableSnapshot snapshot) {
    List<SourceFile> after = snapshot.files();
    return after == null
        ? NONE
        : image
            .findSourceFiles()
            .map(before -> new UnchangedRows(SourceFile.listUnchangedRanges(before, after)))
            .orElse(NONE);
  }

  /** Shares the unchanged rows at the start of {@code keys}, or returns the changed ones there. */
  Prefix sharePrefix(KeyRange keys, ChunkSharer sharer) throws IOException {
    KeyRange unchanged =
        ranges.stream().filter(keys::overlaps).map(keys::intersect).findFirst().orElse(null);
    if (unchanged == null) {
      return new Prefix(keys, null);
    }
    if (!unchanged.contains(keys.start())) {
      return new Prefix(new KeyRange(keys.start(), unchanged.start()), null);
    }
    KeyRange prefix = limitRows(unchanged, sharer.base());
    return new Prefix(prefix, sharer.verifyAndShareChunks(prefix).orElse(null));
  }

  private static KeyRange limitRows(KeyRange keys, TableChunks chunks) throws IOException {
    int chunkCount = 0;
    for (Chunk entry : chunks.listEntries(keys)) {
      for (Chunk chunk : chunks.expandEntry(entry)) {
        if (chunk.range().overlaps(keys) && ++chunkCount == MAX_CHUNK_COUNT) {
          return keys.intersect(new KeyRange(keys.start(), chunk.range().end()));
        }
      }
    }
    return keys;
  }
}
