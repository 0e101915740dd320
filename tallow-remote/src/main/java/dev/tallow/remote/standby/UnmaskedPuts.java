package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Repairs the rows in which a purge unmasks a put: the source's compaction read the tombstones and
 * not the put. It runs after the step's cells are applied.
 *
 * @param repaired whether a repair in this step may have removed a tombstone and the puts under it
 */
record UnmaskedPuts(TableWriter writer, TableStep.ImageSource image, BooleanSupplier repaired) {
  private static final int PAGE_SIZE = 4000;

  /**
   * Reads the {@link MaskedPutIndex} of {@code rows}, and removes the entries that the purge
   * covers.
   */
  void repairIndexedRows(Step step, Operation.PurgeTombstones purge, KeyRange rows)
      throws IOException {
    MaskedPutIndex index = writer.getMaskedPuts();
    try (CellCursor entries = index.scanEntries(purge.family(), rows)) {
      Cell entry = entries.next();
      while (entry != null) {
        List<Cell> candidates = new ArrayList<>();
        List<Cell> covered = new ArrayList<>();
        for (;
            entry != null && candidates.size() + covered.size() < PAGE_SIZE;
            entry = entries.next()) {
          if (entry.sequenceId() > purge.maxSequenceId()) {
            if (MaskedPutIndex.getTombstoneSequenceId(entry) <= purge.maxSequenceId()) {
              candidates.add(entry);
            }
          } else if (entry.commitTime() <= step.from()) {
            // A put of this step may follow the purge, with a sequence id that a crash has freed.
            covered.add(entry);
          }
        }
        candidates.sort(Cell.ORDER);
        repairHiddenPuts(CellCursor.of(candidates), step.to());
        if (!covered.isEmpty()) {
          index.removeEntries(covered);
        }
      }
    }
  }

  /**
   * Repairs the rows in which the standby hides a put of {@code cells} that was committed up to
   * {@code maxCommitTime} and that no tombstone of {@code cells} masks.
   */
  void repairHiddenPuts(CellCursor cells, long maxCommitTime) throws IOException {
    RowBatches batches = new RowBatches(cells, writer.getSchema());
    while (batches.hasNext()) {
      List<RowChange> changes = new ArrayList<>(batches.readBatch());
      changes.removeIf(change -> listCandidates(change, maxCommitTime).isEmpty());
      Map<RowChange, List<Cell>> stored = writer.readRawCells(changes);
      changes.removeIf(
          change ->
              !hidesAny(
                  stored.getOrDefault(change, List.of()), listCandidates(change, maxCommitTime)));
      if (!changes.isEmpty()) {
        RowRepair.repairRows(writer, image.open(), changes);
      }
    }
  }

  private List<Cell> listCandidates(RowChange change, long maxCommitTime) {
    long maxTimestamp = writer.getTombstones().maxTimestamp();
    return change.listPuts().stream()
        .filter(put -> put.commitTime() <= maxCommitTime && put.timestamp() <= maxTimestamp)
        .filter(put -> !change.getTombstones().masks(put))
        .toList();
  }

  private boolean hidesAny(List<Cell> stored, List<Cell> puts) {
    return puts.stream().anyMatch(new TombstoneIndex(stored)::masks)
        || (repaired.getAsBoolean() && !TableWriter.toKeySet(stored).containsAll(puts));
  }
}
