package dev.tallow.common.resolve;

import com.google.common.collect.Lists;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives the cells that a {@link KeptDeletesResolver} accepted their canonical form, and passes
 * other families on.
 *
 * <p>Each deleted put gets a column tombstone with the timestamp of the lowest one that masked it.
 * A put that followed a tombstone above it must be written after that tombstone again, so a column
 * has layers, which are written in ascending order. A cell's sequence id is its layer. The last one
 * is zero and holds every visible put. Memory grows with the versions that one column keeps.
 */
public final class LayeredHistory implements CellCursor {
  private final CellCursor input;
  private final TableSchema schema;
  private final OrderedTombstones tombstones = new OrderedTombstones();
  private final Deque<Cell> output = new ArrayDeque<>();
  private @Nullable Cell columnStart;
  private @Nullable Cell nextCell;

  LayeredHistory(CellCursor input, TableSchema schema) {
    this.input = input;
    this.schema = schema;
  }

  public static boolean hasLayers(TableSchema.Family family) {
    return family.newVersionBehavior() && family.keepDeleted() != TableSchema.KeepDeleted.FALSE;
  }

  /** Returns zero for all cells but the canonical ones of an earlier layer. */
  public static long getLayer(Cell cell) {
    return Math.min(0, cell.sequenceId());
  }

  @Override
  public @Nullable Cell next() throws IOException {
    while (output.isEmpty()) {
      Cell cell = nextCell == null ? input.next() : nextCell;
      nextCell = null;
      if (cell == null
          || !schema.findFamily(cell.family()).filter(LayeredHistory::hasLayers).isPresent()) {
        return cell;
      }
      output.addAll(arrangeLayers(readColumn(cell)));
    }
    return output.remove();
  }

  /** Groups a column's puts by the timestamp of their tombstone; the visible puts come last. */
  private List<Group> readColumn(Cell first) throws IOException {
    if (columnStart == null || !isSameStore(columnStart, first)) {
      tombstones.startRow();
    }
    tombstones.startColumn();
    columnStart = first;
    Map<Long, Group> deleted = new TreeMap<>();
    Group visible = new Group(null, new ArrayList<>());
    Cell cell = first;
    for (;
        cell != null
            && isSameStore(first, cell)
            && Arrays.equals(first.qualifier(), cell.qualifier());
        cell = input.next()) {
      if (!tombstones.add(cell)) {
        Cell tombstone = tombstones.findLowestMasking(cell);
        Group group =
            tombstone == null
                ? visible
                : deleted.computeIfAbsent(
                    tombstone.timestamp(),
                    key -> new Group(createTombstone(first, key), new ArrayList<>()));
        group.puts().add(cell);
      }
    }
    nextCell = cell;
    List<Group> groups = new ArrayList<>(deleted.values());
    groups.add(visible);
    return groups;
  }

  /** Puts by descending timestamp, and the tombstone that deleted them. */
  private record Group(@Nullable Cell tombstone, List<Cell> puts) {}

  private static List<Cell> arrangeLayers(List<Group> groups) {
    List<Cell> cells = new ArrayList<>();
    long layer = 0;
    long lowestTimestamp = Long.MAX_VALUE;
    boolean hasPuts = false;
    for (Group group : Lists.reverse(groups)) {
      Cell tombstone = group.tombstone();
      if (tombstone != null) {
        if (hasPuts && tombstone.timestamp() >= lowestTimestamp) {
          layer--;
          lowestTimestamp = Long.MAX_VALUE;
        }
        cells.add(tombstone.withPosition(0, layer));
      }
      for (Cell put : group.puts()) {
        cells.add(put.withPosition(0, layer));
        lowestTimestamp = Math.min(lowestTimestamp, put.timestamp());
        hasPuts = true;
      }
    }
    cells.sort(Cell.ORDER);
    return cells;
  }

  private static Cell createTombstone(Cell column, long timestamp) {
    return new Cell(
        column.row(),
        column.family(),
        column.qualifier(),
        timestamp,
        CellType.DELETE_COLUMN,
        Cell.EMPTY,
        Cell.EMPTY,
        0,
        0);
  }

  private static boolean isSameStore(Cell left, Cell right) {
    return Arrays.equals(left.row(), right.row()) && Arrays.equals(left.family(), right.family());
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
