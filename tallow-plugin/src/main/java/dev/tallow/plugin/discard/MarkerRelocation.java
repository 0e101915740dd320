package dev.tallow.plugin.discard;

import dev.tallow.plugin.ForwardingScanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;

/**
 * Gives the {@link DiscardMarkers} of a flush their timestamps for a store file.
 *
 * <p>In the MemStore, which only the plugin reads, most markers are adjacent to the puts that they
 * remove. A read of a column therefore ends before the markers of its earlier writes. A file needs
 * reserved timestamps, except under FIFO compaction, which would never delete such a file. There a
 * marker gets the least timestamp above its puts that the flushed column lacks.
 *
 * <p>A version marker stays at its timestamp. It gets a copy at a reserved one, because the file's
 * greatest timestamp tells the next opening that the store has markers.
 */
public final class MarkerRelocation extends ForwardingScanner {
  private final CellComparator comparator;
  private final boolean usesAdjacentTimestamps;

  /** The cells of the unfinished column. They stay valid until the flush has committed. */
  private final List<Cell> column = new ArrayList<>();

  public MarkerRelocation(InternalScanner input, HStore store, Consumer<Throwable> failureHandler) {
    super(input, failureHandler);
    this.comparator = store.getComparator();
    this.usesAdjacentTimestamps = usesAdjacentTimestamps(store);
  }

  /** Whether the markers in the files of {@code store} have no reserved timestamps. */
  public static boolean usesAdjacentTimestamps(HStore store) {
    return store.getStoreEngine().getCompactionPolicy() instanceof FIFOCompactionPolicy;
  }

  @Override
  protected void processCells(List<Cell> cells, boolean hasMore) {
    List<Cell> input = List.copyOf(cells);
    cells.clear();
    int index = 0;
    try {
      for (; index < input.size(); index++) {
        if (!column.isEmpty() && !CellUtil.matchingRowColumn(column.get(0), input.get(index))) {
          endColumn(cells);
        }
        column.add(input.get(index));
      }
      if (!hasMore) {
        endColumn(cells);
      }
    } catch (RuntimeException | Error e) {
      // The flush goes on without this scanner, and must lose no cell.
      cells.addAll(column);
      cells.addAll(input.subList(index, input.size()));
      throw e;
    }
  }

  private void endColumn(List<Cell> output) {
    // Most columns have one cell, for which a stream costs a sixth of the flush.
    if (column.size() == 1 && !DiscardMarkers.isMarker(column.get(0))) {
      output.add(column.get(0));
    } else {
      output.addAll(
          column.stream().anyMatch(DiscardMarkers::isMarker) ? relocateMarkers() : column);
    }
    column.clear();
  }

  /** Merges the markers of each sequence id, because they would get the same reserved timestamp. */
  private List<Cell> relocateMarkers() {
    List<Cell> cells = new ArrayList<>();
    Map<Long, Set<DiscardScope>> scopesBySequenceId = new HashMap<>();
    for (Cell cell : column) {
      boolean isVersionMarker = DiscardMarkers.isVersionMarker(cell);
      if (isVersionMarker || !DiscardMarkers.isMarker(cell)) {
        cells.add(cell);
      }
      if (isVersionMarker ? !usesAdjacentTimestamps : DiscardMarkers.isMarker(cell)) {
        scopesBySequenceId
            .computeIfAbsent(cell.getSequenceId(), id -> new LinkedHashSet<>())
            .addAll(DiscardMarkers.listScopes(cell));
      }
    }
    Set<Long> usedTimestamps = new HashSet<>();
    if (usesAdjacentTimestamps) {
      cells.forEach(cell -> usedTimestamps.add(cell.getTimestamp()));
    }
    scopesBySequenceId.forEach(
        (sequenceId, scopes) ->
            cells.add(createMarker(sequenceId, List.copyOf(scopes), usedTimestamps)));
    cells.sort(comparator);
    return cells;
  }

  private Cell createMarker(long sequenceId, List<DiscardScope> scopes, Set<Long> usedTimestamps) {
    long timestamp =
        usesAdjacentTimestamps
            ? findUnusedTimestamp(DiscardMarkers.computeAdjacentTimestamp(scopes), usedTimestamps)
            : DiscardMarkers.computeReservedTimestamp(scopes, sequenceId);
    return DiscardMarkers.createStoredMarker(column.get(0), timestamp, scopes, sequenceId);
  }

  /** A reader without the plugin takes a marker for a tombstone of the puts at its timestamp. */
  private static long findUnusedTimestamp(long minTimestamp, Set<Long> usedTimestamps) {
    long timestamp = minTimestamp;
    while (timestamp < DiscardMarkers.MIN_RESERVED_TIMESTAMP && !usedTimestamps.add(timestamp)) {
      timestamp++;
    }
    return timestamp;
  }
}
