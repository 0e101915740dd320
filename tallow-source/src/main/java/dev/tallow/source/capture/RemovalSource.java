package dev.tallow.source.capture;

import java.util.Optional;

/** Adds the removal of sealed slices to the commits of one shard's passes. */
public interface RemovalSource {
  RemovalSource NONE = base -> Optional.empty();

  /** Returns a change that is valid directly after {@code base}. Does not block. */
  Optional<ShardChange.Replace> pollRemoval(ShardState base);

  /** The pass of the last {@link #pollRemoval} is committed, and has led to {@code state}. */
  default void recordCommit(ShardState state) {}
}
