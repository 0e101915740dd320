package dev.tallow.core.standby;

import com.google.common.collect.Lists;
import dev.tallow.core.catalog.CatalogState;
import dev.tallow.core.image.LogRange;
import dev.tallow.core.model.Cell;
import dev.tallow.core.model.CellCursor;
import dev.tallow.core.model.CellCursors;
import dev.tallow.core.model.KeyRange;
import dev.tallow.core.model.Operation;
import dev.tallow.core.model.Segment;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Repairs the rows in which a purge unmasks a put of an earlier step. The source's compaction did
 * not read that put, so it is in the log above the purge's sequence id.
 */
final class UnmaskedPuts {
  /** Bounds the difference between the clock errors of two commit times. */
  private static final long CLOCK_MARGIN_MS = Duration.ofMinutes(5).toMillis();

  private final StandbyContext context;
  private final CatalogState state;
  private final Step step;
  private final Operation.PurgeTombstones purge;

  UnmaskedPuts(
      StandbyContext context, CatalogState state, Step step, Operation.PurgeTombstones purge) {
    this.context = context;
    this.state = state;
    this.step = step;
    this.purge = purge;
  }

  /**
   * Repairs the rows of {@code range}, after the step's cells are applied.
   *
   * @param repaired whether a repair in this step may have removed a tombstone and the puts under
   *     it
   */
  void repairRows(
      TableWriter writer, KeyRange range, TableStep.ImageSource image, BooleanSupplier repaired)
      throws IOException {
    try (LogRange log = openLog(findStartTime(), step.to());
        CellCursor cells = CellCursors.filter(log.read(purge.table(), range), this::isUncovered)) {
      RowBatches batches = new RowBatches(cells, writer.getSchema());
      while (batches.hasNext()) {
        List<RowChange> changes = new ArrayList<>(batches.readBatch());
        changes.removeIf(change -> listCandidates(writer, change).isEmpty());
        Map<RowChange, List<Cell>> stored = writer.readRawCells(changes);
        changes.removeIf(
            change ->
                !hidesAny(
                    stored.getOrDefault(change, List.of()),
                    listCandidates(writer, change),
                    repaired.getAsBoolean()));
        if (!changes.isEmpty()) {
          RowRepair.repairRows(writer, image.open(), changes);
        }
      }
    }
  }

  /** Returns a time that precedes the region's cells above the purge's sequence id. */
  private long findStartTime() throws IOException {
    Long ageMillis = purge.uncoveredAgeMillis();
    long earliest = ageMillis == null ? 0 : step.from() - ageMillis - CLOCK_MARGIN_MS;
    for (Segment segment : Lists.reverse(state.listSegments(earliest, step.from()))) {
      if (segment.gap() != null) {
        return segment.to();
      }
      long time = segment.parts().isEmpty() ? 0 : findLastCoveredTime(segment);
      if (time > 0) {
        return time - 1;
      }
    }
    return earliest;
  }

  /** Returns zero if the segment has no cell of the region up to the purge's sequence id. */
  private long findLastCoveredTime(Segment segment) throws IOException {
    long time = 0;
    try (LogRange log = openLog(segment.from(), Math.min(segment.to(), step.from()));
        CellCursor cells = log.read(purge.table(), purge.range())) {
      for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
        if (cell.sequenceId() <= purge.maxSequenceId()) {
          time = Math.max(time, cell.commitTime());
        }
      }
    }
    return time;
  }

  private LogRange openLog(long from, long to) {
    return new LogRange(context.storage(), context.catalog(), state, from, to);
  }

  private boolean isUncovered(Cell cell) {
    return cell.sequenceId() > purge.maxSequenceId()
        && Arrays.equals(cell.family(), purge.family());
  }

  /** Lists the puts that {@link TableStep} has not decided and that no later tombstone masks. */
  private List<Cell> listCandidates(TableWriter writer, RowChange change) {
    long maxTimestamp = writer.getTombstones().maxTimestamp();
    return change.listPuts().stream()
        .filter(put -> put.commitTime() <= step.from() || change.resetsColumn(put))
        .filter(put -> put.timestamp() <= maxTimestamp)
        .filter(put -> change.getTombstones().listMasking(put).isEmpty())
        .toList();
  }

  private static boolean hidesAny(List<Cell> stored, List<Cell> puts, boolean repaired) {
    TombstoneIndex tombstones = new TombstoneIndex(stored);
    return puts.stream().anyMatch(put -> !tombstones.listMasking(put).isEmpty())
        || (repaired && !TableWriter.toKeySet(stored).containsAll(puts));
  }
}
