package dev.tallow.remote.revert;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the repository knows of the columns of one row that the reverted range changed.
 *
 * @param revertTags the tags of the later WAL entries that reverts wrote, by commit order
 */
public record RowHistory(byte[] row, List<Column> columns, Map<Cell, RevertTag> revertTags) {
  /**
   * One column. Its logs include the tombstones of its family. For each later delete of the row
   * while that family was dropped, {@code laterLog} has the tombstone of another family.
   *
   * @param earlier the versions that were visible before the range, whether or not they have
   *     expired since
   * @param uncovered the old cells that a raised limit logged again, which neither log includes
   * @param isOversized whether the lists lack the column's cells, because they exceed a slice
   */
  public record Column(
      byte[] family,
      byte[] qualifier,
      List<Cell> earlier,
      List<Cell> revertedLog,
      List<Cell> laterLog,
      List<Cell> uncovered,
      boolean isOversized) {
    /** Whether the range wrote a put, or deleted or masked one that it did not write. */
    private boolean isChanged(Set<byte[]> clearedFamilies, LongFunction<TableSchema> schemas) {
      boolean hasWrites = hasRevertedWrites(schemas);
      if (!earlier.isEmpty() || isOversized || !hasWrites) {
        return hasWrites
            || (clearedFamilies.contains(family) && (!earlier.isEmpty() || isOversized));
      }
      List<Cell> tombstones = Tombstones.listTombstones(revertedLog);
      return revertedLog.stream().anyMatch(cell -> cell.type() == CellType.PUT)
          || laterLog.stream()
              .anyMatch(
                  cell ->
                      cell.type() == CellType.PUT
                          && Tombstones.isMasked(cell.timestamp(), tombstones));
    }

    /** Under the default rules, a reset without a tombstone follows a flush or compaction. */
    private boolean hasRevertedWrites(LongFunction<TableSchema> schemas) {
      Set<Cell> resets = new TreeSet<>(Cell::compareCommitOrder);
      if (!isOversized) {
        revertedLog.stream()
            .filter(cell -> cell.type() == CellType.COLUMN_RESET)
            .filter(
                cell ->
                    schemas
                        .apply(cell.commitTime())
                        .findFamily(family)
                        .filter(TableSchema.Family::newVersionBehavior)
                        .isEmpty())
            .forEach(resets::add);
      }
      return revertedLog.stream()
          .anyMatch(cell -> Tombstones.isTombstone(cell) || !resets.contains(cell));
    }
  }

  /** Only a bulk load writes the empty row key; HBase's client can neither get nor change it. */
  public boolean isWritable() {
    return row.length > 0;
  }

  /**
   * Selects the changed columns; a drop or truncation has emptied {@code clearedFamilies}. {@code
   * schemas} returns the schema at a commit time.
   */
  static RowHistory of(
      RowSlice slice,
      LongFunction<TableSchema> schemas,
      Set<byte[]> clearedFamilies,
      Predicate<Cell> isUncovered) {
    List<Cell> earlier = slice.earlier.list;
    // An oversized column's first cell shows that the range changed it.
    List<Cell> revertedLog = new ArrayList<>(slice.reverted.list);
    revertedLog.addAll(slice.reverted.oversizedColumns);
    List<Cell> laterLog = slice.later.list;
    Set<Cell> oversizedColumns = slice.listOversizedColumns();
    ColumnIndex earlierCells = new ColumnIndex(earlier);
    ColumnIndex revertedCells =
        new ColumnIndex(revertedLog.stream().filter(isUncovered.negate()).toList());
    ColumnIndex laterCells =
        new ColumnIndex(laterLog.stream().filter(isUncovered.negate()).toList());
    ColumnIndex uncoveredCells =
        new ColumnIndex(
            Stream.concat(revertedLog.stream(), laterLog.stream()).filter(isUncovered).toList());
    Set<Cell> keys = new TreeSet<>(ColumnIndex.COLUMN_ORDER);
    Stream.of(earlier, revertedLog, laterLog, oversizedColumns).forEach(keys::addAll);
    List<Column> columns = new ArrayList<>();
    List<Cell> rowDeletes =
        listRowDeletes(Iterables.concat(laterLog, slice.laterFamilyDeletes), schemas);
    for (Cell key : keys) {
      List<Cell> columnLog = new ArrayList<>(laterCells.listCells(key.family(), key.qualifier()));
      rowDeletes.stream()
          .filter(cell -> schemas.apply(cell.commitTime()).findFamily(key.family()).isEmpty())
          .filter(
              cell -> columnLog.stream().noneMatch(own -> Cell.compareCommitOrder(own, cell) == 0))
          .forEach(columnLog::add);
      Column column =
          new Column(
              key.family(),
              key.qualifier(),
              earlierCells.listCells(key.family(), key.qualifier()),
              revertedCells.listCells(key.family(), key.qualifier()),
              columnLog,
              uncoveredCells.listCells(key.family(), key.qualifier()),
              oversizedColumns.contains(key));
      if (column.isChanged(clearedFamilies, schemas)) {
        columns.add(column);
      }
    }
    Map<Cell, RevertTag> revertTags = new TreeMap<>(Cell::compareCommitOrder);
    laterLog.stream()
        .filter(isUncovered.negate())
        .forEach(cell -> RevertTag.findTag(cell).ifPresent(tag -> revertTags.put(cell, tag)));
    return new RowHistory(slice.row, columns, revertTags);
  }

  /** Returns one tombstone of each WAL entry that deletes every family that the table had then. */
  private static List<Cell> listRowDeletes(Iterable<Cell> log, LongFunction<TableSchema> schemas) {
    Map<Cell, Set<ByteBuffer>> familiesByEntry = new TreeMap<>(Cell::compareCommitOrder);
    for (Cell cell : log) {
      if (cell.type() == CellType.DELETE_FAMILY) {
        familiesByEntry
            .computeIfAbsent(cell, key -> new HashSet<>())
            .add(ByteBuffer.wrap(cell.family()));
      }
    }
    return familiesByEntry.entrySet().stream()
        .filter(
            entry ->
                schemas.apply(entry.getKey().commitTime()).families().stream()
                    .allMatch(family -> entry.getValue().contains(ByteBuffer.wrap(family.name()))))
        .map(Map.Entry::getKey)
        .toList();
  }
}
