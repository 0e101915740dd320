package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes stores of the standby equal to the repository's image after their family began to keep
 * more. The standby flushes and compacts at other times than the source, so it uncovers other
 * cells.
 */
final class StoreReconciler {
  private final TableWriter writer;
  private final TableStep.ImageSource image;
  private final InstantSource clock;

  StoreReconciler(TableWriter writer, TableStep.ImageSource image, InstantSource clock) {
    this.writer = writer;
    this.image = image;
    this.clock = clock;
  }

  /** Repairs the rows of {@code stores} that lie in {@code range}. */
  void reconcileRange(List<Operation.UncoverCells> stores, KeyRange range) throws IOException {
    for (Operation.UncoverCells store : stores) {
      Optional<TableSchema.Family> family = writer.getSchema().findFamily(store.after().name());
      if (family.isPresent() && store.range().overlaps(range)) {
        reconcileFamily(family.get(), store.range().intersect(range));
      }
    }
  }

  private void reconcileFamily(TableSchema.Family family, KeyRange range) throws IOException {
    long now = clock.millis();
    try (CellCursor expected =
            CellCursors.filter(
                image.open().read(range, now),
                cell -> Arrays.equals(cell.family(), family.name()));
        CellCursor stored =
            CellResolver.resolve(
                writer.scanRawCells(family.name(), range), TableSchema.ofFamily(family), now)) {
      RowBatches batches = new RowBatches(new Differences(expected, stored), writer.getSchema());
      while (batches.hasNext()) {
        RowRepair.repairRange(writer, image.open(), batches.readBatch());
      }
    }
  }

  /** The expected cells that are not stored, and the stored puts that are not expected. */
  private static final class Differences implements CellCursor {
    private final CellCursor expectedCells;
    private final CellCursor storedCells;
    private @Nullable Cell nextExpected;
    private @Nullable Cell nextStored;

    Differences(CellCursor expectedCells, CellCursor storedCells) throws IOException {
      this.expectedCells = expectedCells;
      this.storedCells = storedCells;
      this.nextExpected = expectedCells.next();
      this.nextStored = storedCells.next();
    }

    @Override
    public @Nullable Cell next() throws IOException {
      while (true) {
        Cell expected = nextExpected;
        Cell stored = nextStored;
        int order = stored == null ? -1 : expected == null ? 1 : Cell.compareKeys(expected, stored);
        if (order <= 0 && expected != null) {
          nextExpected = expectedCells.next();
        }
        if (order < 0 || stored == null) {
          return expected;
        }
        nextStored = storedCells.next();
        if (stored.type() == CellType.PUT
            && (order > 0
                || expected == null
                || !Arrays.equals(expected.value(), stored.value()))) {
          return stored;
        }
      }
    }
  }
}
