package dev.tallow.remote.revert;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.ColumnResets;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one column's log after the reverted range means.
 *
 * <p>Another revert's write is no change of its own if that revert's range starts at or after this
 * one's. It only removes its range from the column's history.
 *
 * @param revertedWrites the range's own log, without the versions that it only repeats
 * @param writes the puts and tombstones that stay, in commit order
 * @param undonePuts the puts of such reverts, and the puts that they undid
 * @param repeatedPuts the versions that the log has again without a write
 * @param undoneTimes the commit times whose changes such reverts have undone
 * @param isReverted whether reverts, one of them from an earlier time, have undone the whole range
 */
record LaterChanges(
    List<Cell> revertedWrites,
    List<Cell> writes,
    List<Cell> undonePuts,
    List<Cell> repeatedPuts,
    RangeSet<Long> undoneTimes,
    boolean isReverted) {

  /**
   * The column's cells in one WAL entry; none for a revert that wrote nothing to the column.
   *
   * @param revertedTimes the commit times that it undoes; empty for a client's write
   */
  private record Change(
      long commitTime, @Nullable RevertTag tag, List<Cell> cells, RangeSet<Long> revertedTimes) {
    Change(long commitTime, @Nullable RevertTag tag, List<Cell> cells) {
      this(commitTime, tag, cells, TreeRangeSet.create());
      if (tag != null) {
        revertedTimes.add(Range.openClosed(tag.from(), tag.to()));
      }
    }
  }

  /** {@code revertTags} has the tags of the row's WAL entries, by the commit order of a cell. */
  static LaterChanges analyzeLog(
      RowHistory.Column column,
      Map<Cell, RevertTag> revertTags,
      List<PreviousRevert> previousReverts,
      RevertTag range,
      boolean newVersionBehavior) {
    List<Cell> repeatedPuts = new ArrayList<>(column.uncovered());
    Map<Long, Set<ByteBuffer>> knownValues = new HashMap<>();
    addValues(column.earlier(), knownValues);
    addValues(column.uncovered(), knownValues);
    List<Cell> revertedWrites =
        groupWrites(column.revertedLog(), knownValues, repeatedPuts, newVersionBehavior)
            .values()
            .stream()
            .flatMap(List::stream)
            .toList();
    NavigableMap<Cell, List<Cell>> entries =
        groupWrites(column.laterLog(), knownValues, repeatedPuts, newVersionBehavior);

    List<Cell> writes = new ArrayList<>();
    List<Cell> undonePuts = new ArrayList<>();
    RangeSet<Long> undoneTimes = TreeRangeSet.create();
    RangeSet<Long> earlierRanges = TreeRangeSet.create();
    for (Change change : Lists.reverse(listChanges(entries, revertTags, previousReverts))) {
      RevertTag tag = change.tag();
      boolean isUndone = undoneTimes.contains(change.commitTime());
      if (tag != null && !isUndone && tag.from() >= range.from()) {
        undoneTimes.addAll(change.revertedTimes());
        isUndone = true;
      }
      if (isUndone) {
        change.cells().stream()
            .filter(cell -> cell.type() == CellType.PUT)
            .forEach(undonePuts::add);
      } else {
        if (tag != null && tag.to() >= range.from()) {
          earlierRanges.add(Range.openClosed(tag.from(), tag.to()));
        }
        writes.addAll(change.cells());
      }
    }
    RangeSet<Long> revertedTimes = TreeRangeSet.create(undoneTimes);
    revertedTimes.addAll(earlierRanges);
    boolean isReverted =
        !earlierRanges.isEmpty()
            && revertedTimes.encloses(Range.openClosed(range.from(), range.to()));
    // A tombstone masks the puts of its own WAL entry.
    Comparator<Cell> commitOrder = Cell::compareCommitOrder;
    writes.sort(commitOrder.thenComparing(Tombstones::isTombstone));
    return new LaterChanges(
        revertedWrites, writes, undonePuts, repeatedPuts, undoneTimes, isReverted);
  }

  /** Returns the column's changes in commit order. */
  private static List<Change> listChanges(
      NavigableMap<Cell, List<Cell>> entries,
      Map<Cell, RevertTag> revertTags,
      List<PreviousRevert> previousReverts) {
    List<Change> changes = new ArrayList<>();
    entries.forEach(
        (key, cells) -> changes.add(new Change(key.commitTime(), revertTags.get(key), cells)));
    for (PreviousRevert revert : previousReverts) {
      if (changes.stream()
          .map(Change::tag)
          .filter(Objects::nonNull)
          .noneMatch(revert.tag()::hasSameJob)) {
        changes.add(new Change(revert.endTime(), revert.tag(), List.of()));
      }
    }
    changes.sort(Comparator.comparingLong(Change::commitTime));
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      if (change.tag() != null && change.cells().isEmpty()) {
        // A repetition has no effect of its own, which would outlast an undo of the first job.
        change.revertedTimes().removeAll(listRevertedTimes(changes.subList(0, index)));
      }
    }
    return changes;
  }

  private static RangeSet<Long> listRevertedTimes(List<Change> changes) {
    RangeSet<Long> times = TreeRangeSet.create();
    for (Change change : Lists.reverse(changes)) {
      if (!times.contains(change.commitTime())) {
        times.addAll(change.revertedTimes());
      }
    }
    return times;
  }

  /** Groups {@code log} by WAL entry, and moves its repetitions to {@code repeatedPuts}. */
  private static NavigableMap<Cell, List<Cell>> groupWrites(
      List<Cell> log,
      Map<Long, Set<ByteBuffer>> knownValues,
      List<Cell> repeatedPuts,
      boolean newVersionBehavior) {
    NavigableMap<Cell, List<Cell>> entries = new TreeMap<>(Cell::compareCommitOrder);
    log.forEach(cell -> entries.computeIfAbsent(cell, key -> new ArrayList<>()).add(cell));
    for (List<Cell> entry : entries.values()) {
      Set<Cell> repeated = findRepeatedPuts(entry, knownValues, newVersionBehavior);
      addValues(entry, knownValues);
      repeatedPuts.addAll(repeated);
      entry.removeIf(cell -> cell.type() == CellType.COLUMN_RESET || repeated.contains(cell));
    }
    return entries;
  }

  /** Returns the puts of {@link #writes} that were not deleted again. */
  List<Cell> listRemainingPuts() {
    NavigableMap<Long, Cell> puts = new TreeMap<>();
    writes.forEach(cell -> applyWrite(cell, puts));
    return List.copyOf(puts.descendingMap().values());
  }

  /**
   * Returns those of {@code earlier} that the writes have not deleted or overwritten, nor moved
   * past {@code maxVersions} at any time.
   */
  List<Cell> listRemainingVersions(List<Cell> earlier, int maxVersions) {
    NavigableMap<Long, Cell> puts = new TreeMap<>();
    earlier.forEach(put -> puts.put(put.timestamp(), put));
    for (Cell cell : writes) {
      applyWrite(cell, puts);
      while (puts.size() > maxVersions) {
        puts.pollFirstEntry();
      }
    }
    return earlier.stream().filter(put -> put.equals(puts.get(put.timestamp()))).toList();
  }

  private static void applyWrite(Cell cell, NavigableMap<Long, Cell> puts) {
    if (cell.type() == CellType.PUT) {
      puts.put(cell.timestamp(), cell);
    } else if (Tombstones.masksOlderVersions(cell)) {
      puts.headMap(cell.timestamp(), true).clear();
    } else {
      puts.remove(cell.timestamp());
    }
  }

  /**
   * A column reset lists the versions before its entry, including excess ones that no other log
   * has. Under NEW_VERSION_BEHAVIOR it lists those after its entry, including new puts.
   */
  private static Set<Cell> findRepeatedPuts(
      List<Cell> entry, Map<Long, Set<ByteBuffer>> knownValues, boolean newVersionBehavior) {
    Cell reset =
        entry.stream().filter(cell -> cell.type() == CellType.COLUMN_RESET).findAny().orElse(null);
    Set<Cell> repeated = new HashSet<>();
    for (Cell put : entry) {
      Set<ByteBuffer> values = knownValues.get(put.timestamp());
      if (reset != null
          && put.type() == CellType.PUT
          && ColumnResets.hasSurvivor(reset, put.timestamp())
          && (values == null
              ? !newVersionBehavior
              : values.contains(ByteBuffer.wrap(put.value())))) {
        repeated.add(put);
      }
    }
    // A write caused such a reset, so one of these puts was written again with the same value.
    return newVersionBehavior && repeated.size() == entry.size() - 1 ? Set.of() : repeated;
  }

  private static void addValues(List<Cell> cells, Map<Long, Set<ByteBuffer>> values) {
    for (Cell cell : cells) {
      if (cell.type() == CellType.PUT) {
        values
            .computeIfAbsent(cell.timestamp(), key -> new HashSet<>())
            .add(ByteBuffer.wrap(cell.value()));
      }
    }
  }
}
