package dev.tallow.remote.revert;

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
import java.util.Set;
import java.util.TreeMap;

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
 * @param isReverted whether reverts, one of them from an earlier time, have undone the whole range
 */
record LaterChanges(
    List<Cell> revertedWrites,
    List<Cell> writes,
    List<Cell> undonePuts,
    List<Cell> repeatedPuts,
    boolean isReverted) {

  /** {@code revertTags} has the tags of the row's WAL entries, by the commit order of a cell. */
  static LaterChanges analyzeLog(
      RowHistory.Column column,
      Map<Cell, RevertTag> revertTags,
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
    for (Map.Entry<Cell, List<Cell>> entry : entries.descendingMap().entrySet()) {
      RevertTag tag = revertTags.get(entry.getKey());
      boolean isUndone = undoneTimes.contains(entry.getKey().commitTime());
      if (tag != null && !isUndone && tag.from() >= range.from()) {
        undoneTimes.add(Range.openClosed(tag.from(), tag.to()));
        isUndone = true;
      }
      if (isUndone) {
        entry.getValue().stream()
            .filter(cell -> cell.type() == CellType.PUT)
            .forEach(undonePuts::add);
      } else {
        if (tag != null && tag.to() >= range.from()) {
          earlierRanges.add(Range.openClosed(tag.from(), tag.to()));
        }
        writes.addAll(entry.getValue());
      }
    }
    undoneTimes.addAll(earlierRanges);
    boolean isReverted =
        !earlierRanges.isEmpty()
            && undoneTimes.encloses(Range.openClosed(range.from(), range.to()));
    // A tombstone masks the puts of its own WAL entry.
    Comparator<Cell> commitOrder = Cell::compareCommitOrder;
    writes.sort(commitOrder.thenComparing(Tombstones::isTombstone));
    return new LaterChanges(revertedWrites, writes, undonePuts, repeatedPuts, isReverted);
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
    // Something caused the reset, so one of these puts was written again with the same value.
    return repeated.size() == entry.size() - 1 ? Set.of() : repeated;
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
