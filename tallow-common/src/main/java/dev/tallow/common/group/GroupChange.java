package dev.tallow.common.group;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tallow.common.model.TenantId;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One step of a group log. {@link GroupMachine} lists the legal ones. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface GroupChange {
  /** Starts empty tails, by their ids. */
  record Open(Map<Long, Start> starts) implements GroupChange {}

  /** The start of a tail, at the commit time {@code time}. */
  record Start(TenantId tenant, long term, long time) {}

  /**
   * Extends open tails by one frame each. The maps are by tail id.
   *
   * @param pack holds the frames that lead to {@code ends}; null if there are none
   * @param idleEnds the tails whose frame is idle
   * @param nextSequence the new {@link GroupState#sequence}; null for one more than the old one
   */
  record Append(
      @Nullable Pack pack,
      Map<Long, TailPosition> ends,
      Map<Long, FrameSummary> summaries,
      Map<Long, IdleEnd> idleEnds,
      @Nullable Long nextSequence)
      implements GroupChange {}

  /** All that is kept of an idle frame. */
  record IdleEnd(long time, @Nullable Long clockErrorMillis) {}

  /** Sets {@link Tail#standbyStep} of open tails, by their ids. */
  record SetStandbySteps(Map<Long, byte[]> steps) implements GroupChange {}

  record Close(Set<Long> tailIds) implements GroupChange {}

  /** Removes the frames of {@link GroupState#lastAppend}, and closes their tails. */
  record Revoke() implements GroupChange {}

  /** Closes every tail, and refuses new ones. */
  record Seal() implements GroupChange {}

  /** Replaces the shared packs of a closed tail by one that holds only its frames. */
  record Relocate(Pack pack) implements GroupChange {}

  /**
   * Frees what is folded. Tails that are absent already are ignored.
   *
   * @param firstPacks by tail id; the tail's frames in all earlier packs are folded
   * @param removedTailIds closed tails that no catalog refers to
   */
  record Release(Map<Long, Long> firstPacks, Set<Long> removedTailIds) implements GroupChange {}

  /**
   * Stores a random number. A later commit that finds it is in a copy of the store that has
   * everything written before it, also in other directories.
   */
  record SetMarker(long marker) implements GroupChange {}
}
