package dev.tallow.workload.history;

import com.google.common.collect.Sets;
import dev.tallow.workload.history.RequestEffect.PutCell;
import dev.tallow.workload.history.RequestEffect.Tombstone;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Decides from one row's writes whether a flush or compaction can have changed a column. */
final class SourceChangeClassifier {
  private final Set<String> observedCells = new HashSet<>();
  private final Set<Tombstone> tombstones = new HashSet<>();

  /** The puts that no read has shown: masked ones, and excess versions. */
  private final List<PutCell> hiddenPuts = new ArrayList<>();

  /** Records an applied request, and the cells that the next read added. */
  void recordWrite(RequestEffect effect, Collection<String> addedCells) {
    tombstones.addAll(effect.tombstones());
    observedCells.addAll(addedCells);
    effect.puts().stream()
        .filter(put -> addedCells.stream().noneMatch(put::matches))
        .forEach(hiddenPuts::add);
  }

  /** Classifies each cell that is in only one of two successive states of {@code column}. */
  Map<String, SourceChange> classifyChanges(String column, Set<String> before, Set<String> after) {
    int maxVersions = RandomMutation.getMaxVersions(column);
    Map<String, SourceChange> changes = new TreeMap<>();
    long newestDropped = Long.MIN_VALUE;
    for (String cell : Sets.difference(before, after)) {
      long timestamp = CellText.parseTimestamp(cell);
      if (countNewerVersions(after, column, timestamp) >= maxVersions) {
        changes.put(cell, SourceChange.DISPLACED_VERSION);
      } else if (mayCountAsExcess(column, timestamp, maxVersions)) {
        changes.put(cell, SourceChange.DROPPED_VERSION);
        newestDropped = Math.max(newestDropped, timestamp);
      } else {
        changes.put(cell, SourceChange.UNEXPLAINED);
      }
    }
    for (String cell : Sets.difference(after, before)) {
      boolean observed = !observedCells.add(cell);
      boolean hidden = !observed && hiddenPuts.stream().anyMatch(put -> put.matches(cell));
      if ((observed || hidden) && CellText.parseTimestamp(cell) <= newestDropped) {
        changes.put(cell, SourceChange.UNCOVERED_VERSION);
      } else if (hidden && tombstones.stream().anyMatch(tombstone -> tombstone.appliesTo(column))) {
        changes.put(cell, SourceChange.UNMASKED_PUT);
      } else {
        changes.put(cell, SourceChange.UNEXPLAINED);
      }
    }
    return changes;
  }

  /**
   * A flush or compaction whose input lacks a version tombstone counts the put under it. Any other
   * tombstone of a newer put would also have masked {@code timestamp}.
   */
  private boolean mayCountAsExcess(String column, long timestamp, int maxVersions) {
    long hiddenCount =
        hiddenPuts.stream()
            .filter(put -> put.column().equals(column))
            .filter(put -> put.timestamp() == null || put.timestamp() > timestamp)
            .count();
    return countNewerVersions(observedCells, column, timestamp) + hiddenCount >= maxVersions
        && tombstones.stream()
            .anyMatch(
                tombstone ->
                    tombstone.singleVersion()
                        && tombstone.appliesTo(column)
                        && tombstone.timestamp() > timestamp);
  }

  private static long countNewerVersions(Set<String> cells, String column, long timestamp) {
    return cells.stream()
        .filter(cell -> cell.startsWith(column))
        .mapToLong(CellText::parseTimestamp)
        .filter(other -> other > timestamp)
        .distinct()
        .count();
  }
}
