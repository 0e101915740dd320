package dev.tallow.remote.full;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.model.FullManifest;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change to a {@link FullState}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface FullChange {
  /** Records the size of a queued full. */
  record SetEstimate(long sourceBytes) implements FullChange {}

  /** Adds the snapshots that were missing. */
  record AddSnapshots(FullRemote.Snapshots snapshots, long time) implements FullChange {}

  /** Appends a durable chunk to a range. */
  record AddChunk(
      String snapshot, int rangeIndex, FullManifest.Chunk chunk, long linkBytes, boolean mismatch)
      implements FullChange {}

  /** Replaces the chunks of a range that {@code index} stands for. */
  record IndexChunks(String snapshot, int rangeIndex, FullManifest.Chunk index)
      implements FullChange {}

  /** Discards the snapshots of {@code tables}, or the whole plan if that is null. */
  record DiscardSnapshots(@Nullable Set<String> tables, long notBefore) implements FullChange {}
}
