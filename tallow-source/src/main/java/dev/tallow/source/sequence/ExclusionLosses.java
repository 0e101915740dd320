package dev.tallow.source.sequence;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.Gap;
import dev.tallow.source.capture.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Bounds what one shard's excluded namespaces cost. Every pass adds a loss for each of them, and at
 * the remote site every standby is one. Not thread-safe.
 */
final class ExclusionLosses {
  /** Each such read takes several calls to the NameNode, and frees no batch. */
  static final int MAX_READ_COUNT = 32;

  /** Losses that are about to be removed are not worth a merge. */
  static final int MIN_MERGED_COUNT = 8;

  private String lastReadNamespace = "";

  /**
   * Returns the namespaces whose queues this collection does not read. Those that are excluded and
   * have only losses take turns.
   */
  Set<String> selectSkipped(Map<String, List<Slice>> slicesByTenant, Predicate<String> isIncluded) {
    NavigableSet<String> idle = new TreeSet<>();
    slicesByTenant.forEach(
        (namespace, slices) -> {
          if (slices.stream().allMatch(ExclusionLosses::isExclusionLoss)
              && !isIncluded.test(namespace)) {
            idle.add(namespace);
          }
        });
    Set<String> skipped = new HashSet<>(idle);
    Iterable<String> order =
        Iterables.concat(
            idle.tailSet(lastReadNamespace, false), idle.headSet(lastReadNamespace, true));
    for (String namespace : Iterables.limit(order, MAX_READ_COUNT)) {
      skipped.remove(namespace);
      lastReadNamespace = namespace;
    }
    return skipped;
  }

  /**
   * Merges the adjacent losses among one namespace's {@code slices}. Those that end by {@code
   * resolvedTime} stay apart from the others, so that the next read of its queue removes them.
   *
   * @param removedIds gets the ids of the merged slices; those that it already has are ignored
   * @return the slices that replace them
   */
  static List<Slice> mergeLosses(List<Slice> slices, long resolvedTime, Set<String> removedIds) {
    List<Slice> losses =
        slices.stream()
            .filter(slice -> isExclusionLoss(slice) && !removedIds.contains(slice.id()))
            .sorted(Comparator.comparingLong(slice -> getRange(slice).lastTime()))
            .toList();
    if (losses.size() < MIN_MERGED_COUNT) {
      return List.of();
    }
    List<Slice> merged = new ArrayList<>();
    for (Slice loss : losses) {
      removedIds.add(loss.id());
      Slice.LostRange next = getRange(loss);
      Slice.LostRange last = merged.isEmpty() ? null : getRange(merged.get(merged.size() - 1));
      if (last != null
          && last.gap().equals(next.gap())
          && next.firstTime() <= last.lastTime() + 1
          && (last.lastTime() > resolvedTime || next.lastTime() <= resolvedTime)) {
        var union =
            new Slice.LostRange(
                Math.min(last.firstTime(), next.firstTime()), next.lastTime(), next.gap());
        merged.set(merged.size() - 1, Slice.merge(List.of(loss), null, union));
      } else {
        merged.add(loss);
      }
    }
    return merged;
  }

  private static boolean isExclusionLoss(Slice slice) {
    Slice.LostRange range = slice.lostRange();
    return range != null
        && range.gap().cause() == Gap.Cause.OPERATOR
        && !range.followsEntries()
        && slice.spans().isEmpty()
        && slice.markers().isEmpty();
  }

  private static Slice.LostRange getRange(Slice slice) {
    return Objects.requireNonNull(slice.lostRange());
  }
}
