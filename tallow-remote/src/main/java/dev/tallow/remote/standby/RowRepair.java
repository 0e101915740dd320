package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Makes rows of the standby equal to the repository's image. It serves the rows whose result the
 * standby's own content cannot decide, and is idempotent.
 */
final class RowRepair {
  /** Each row costs a block of every run of the log, so more rows share one merge of those runs. */
  private static final int MAX_SEPARATE_ROW_COUNT = 4;

  private RowRepair() {}

  /** Reads each of the sorted rows from {@code image} separately. */
  static void repairRows(TableWriter writer, TenantImage.TableImage image, List<RowChange> changes)
      throws IOException {
    Map<RowChange, List<Cell>> expected = new HashMap<>();
    for (RowChange change : changes) {
      List<RowChange> row = List.of(change);
      KeyRange span = RowChange.getSpan(changes.size() > MAX_SEPARATE_ROW_COUNT ? changes : row);
      expected.putAll(readExpectedCells(image, row, span));
    }
    writeExpectedCells(writer, changes, expected);
  }

  /** As {@link #repairRows}, with one pass from the first row to the last. */
  static void repairRange(TableWriter writer, TenantImage.TableImage image, List<RowChange> changes)
      throws IOException {
    writeExpectedCells(writer, changes, readExpectedCells(image, changes, KeyRange.ALL));
  }

  private static Map<RowChange, List<Cell>> readExpectedCells(
      TenantImage.TableImage image, List<RowChange> changes, KeyRange span) throws IOException {
    return RowChange.collectCells(
        changes, image.readForStandby(RowChange.getSpan(changes), span, 0));
  }

  private static void writeExpectedCells(
      TableWriter writer, List<RowChange> changes, Map<RowChange, List<Cell>> expected)
      throws IOException {
    purgeStaleTombstones(writer, changes, expected);

    Map<RowChange, List<Cell>> raw = writer.readRawCells(changes);
    Map<RowChange, List<Cell>> visible = writer.readVisibleCells(changes);
    Predicate<Cell> ordered = cell -> RowChange.hasNewVersionBehavior(writer.getSchema(), cell);
    List<Cell> writes = new ArrayList<>();
    List<Cell> rewrites = new ArrayList<>();
    for (RowChange change : changes) {
      List<Cell> expectedCells = expected.getOrDefault(change, List.of());
      List<Cell> visibleCells = visible.getOrDefault(change, List.of());
      List<Cell> stored = raw.getOrDefault(change, List.of());
      List<Cell> unordered = expectedCells.stream().filter(ordered.negate()).toList();
      writer.trackTombstones(unordered);
      expectedCells.forEach(writer::trackTimestamp);
      writes.addAll(change.getDiscards());
      Set<Cell> expectedKeys = TableWriter.toKeySet(expectedCells);
      writes.addAll(
          writer.markLostTombstones(
              stored.stream()
                  .filter(cell -> !expectedKeys.contains(cell) && change.isLostTombstone(cell))
                  .toList()));
      Set<Cell> present = new HashSet<>(visibleCells);
      unordered.stream()
          .filter(cell -> !present.contains(cell.withPosition(0, 0)))
          .forEach(writes::add);
      writes.addAll(
          writer.deleteExtraPuts(
              stored,
              unordered,
              ordered.negate(),
              put -> writer.getSchema().keepsDeletedCells(put.family())));
      OrderedWrites orderedWrites =
          OrderedWrites.computeRepair(
              stored, visibleCells, expectedCells, ordered.and(change::concernsColumn));
      writes.addAll(orderedWrites.changes());
      rewrites.addAll(orderedWrites.rewrites());
    }
    writer.writeCells(writes);
    writer.writeCells(rewrites);
  }

  /** Removes the stored tombstones that the source lacks and that mask a put that it has. */
  private static void purgeStaleTombstones(
      TableWriter writer, List<RowChange> changes, Map<RowChange, List<Cell>> expected)
      throws IOException {
    List<Cell> stale = new ArrayList<>();
    writer
        .readRawCells(changes)
        .forEach(
            (change, stored) -> {
              List<Cell> expectedCells = expected.getOrDefault(change, List.of());
              Set<Cell> expectedKeys = TableWriter.toKeySet(expectedCells);
              TombstoneIndex live = new TombstoneIndex(expectedCells);
              TombstoneIndex tombstones = new TombstoneIndex(stored);
              for (Cell cell : expectedCells) {
                if (cell.type() == CellType.PUT
                    && !RowChange.hasNewVersionBehavior(writer.getSchema(), cell)
                    && (writer.getSchema().keepsDeletedCells(cell.family())
                        ? !live.hasVersionTombstone(cell)
                        : !live.masks(cell))) {
                  tombstones.listMasking(cell).stream()
                      .filter(tombstone -> !expectedKeys.contains(tombstone))
                      .forEach(stale::add);
                }
              }
            });
    writer.purgeTombstones(stale);
  }
}
