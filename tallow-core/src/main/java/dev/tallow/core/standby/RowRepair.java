package dev.tallow.core.standby;

import dev.tallow.core.image.TenantImage;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellType;
import dev.tallow.core.model.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Makes rows of the standby equal to the repository's image. It serves the rows whose result the
 * standby's own content cannot decide, and is idempotent.
 */
final class RowRepair {
  private RowRepair() {}

  static void repairRows(TableWriter writer, TenantImage.TableImage image, List<RowChange> changes)
      throws IOException {
    Map<RowChange, List<Cell>> expected = new HashMap<>();
    for (RowChange change : changes) {
      byte[] row = change.getRow();
      KeyRange range = new KeyRange(row, Arrays.copyOf(row, row.length + 1));
      expected.putAll(RowChange.collectCells(List.of(change), image.read(range, 0)));
    }
    purgeStaleTombstones(writer, changes, expected);

    Map<RowChange, List<Cell>> raw = writer.readRawCells(changes);
    Map<RowChange, List<Cell>> visible = writer.readVisibleCells(changes);
    Predicate<Cell> ordered = cell -> RowChange.hasNewVersionBehavior(writer.getSchema(), cell);
    List<Cell> firstWrites = new ArrayList<>();
    List<Cell> secondWrites = new ArrayList<>();
    for (RowChange change : changes) {
      List<Cell> expectedCells = expected.getOrDefault(change, List.of());
      List<Cell> visibleCells = visible.getOrDefault(change, List.of());
      writer.trackTombstones(expectedCells);
      List<Cell> stored = raw.getOrDefault(change, List.of());
      List<Cell> deletes = writer.deleteExtraPuts(stored, expectedCells, ordered);
      firstWrites.addAll(deletes);
      secondWrites.addAll(TableWriter.listMissing(visibleCells, expectedCells, deletes));
      secondWrites.addAll(writer.deleteExtraPuts(stored, expectedCells, ordered.negate()));
    }
    writer.writeCells(firstWrites);
    writer.writeCells(secondWrites);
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
              TombstoneIndex live = new TombstoneIndex(expectedCells);
              TombstoneIndex tombstones = new TombstoneIndex(stored);
              for (Cell cell : expectedCells) {
                if (cell.type() == CellType.PUT
                    && !RowChange.hasNewVersionBehavior(writer.getSchema(), cell)
                    && live.listMasking(cell).isEmpty()) {
                  stale.addAll(tombstones.listMasking(cell));
                }
              }
            });
    writer.purgeTombstones(stale);
  }
}
