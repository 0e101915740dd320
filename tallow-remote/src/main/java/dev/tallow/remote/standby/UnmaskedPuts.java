package dev.tallow.remote.standby;

import com.google.common.collect.Lists;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.image.LogRange;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Repairs the rows in which a purge unmasks a put of an earlier step. The source's compaction did
 * not read that put, so it is in the log above the purge's sequence id, or in the full if it
 * precedes the log.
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
    Start start = findStart();
    try (LogRange log = openLog(start.time(), step.to());
        CellCursor cells =
            CellCursors.filter(
                CellCursors.merge(
                    List.of(
                        start.truncated() ? readMaskedCells(image, range) : () -> null,
                        log.read(purge.table(), range))),
                this::isUncovered)) {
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

  /**
   * A standby that follows a log whose full has expired must not need a baseline for each purge.
   */
  private CellCursor readMaskedCells(TableStep.ImageSource image, KeyRange range)
      throws IOException {
    try {
      return image.open().readMaskedCells(purge, range);
    } catch (PinnedImage.UnavailableException e) {
      return () -> null;
    }
  }

  /**
   * A time that precedes the region's logged cells above the purge's sequence id.
   *
   * @param truncated whether such cells may also lie in a gap or before the log
   */
  private record Start(long time, boolean truncated) {}

  private Start findStart() throws IOException {
    Long ageMillis = purge.uncoveredAgeMillis();
    long earliest = ageMillis == null ? 0 : step.from() - ageMillis - CLOCK_MARGIN_MS;
    for (Segment segment : Lists.reverse(state.listSegments(earliest, step.from()))) {
      if (segment.gap() != null) {
        return new Start(segment.to(), true);
      }
      long time = segment.parts().isEmpty() ? 0 : findLastCoveredTime(segment);
      if (time > 0) {
        return new Start(time - 1, false);
      }
    }
    return new Start(earliest, state.log().get(0).from() > earliest);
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
