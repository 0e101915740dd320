package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Examines the puts of one batch that tombstones mask. The standby keeps every tombstone, so a put
 * that the source masks is masked there too. The converse needs one masking tombstone that the
 * source still has: a logged one that no purge drops, or a stored one above the stale ones.
 */
final class MaskedRows {
  private final StepInput input;
  private final String table;
  private final TableSchema schema;
  private final long maxStaleTimestamp;
  private final List<Cell> indexEntries = new ArrayList<>();
  private final Set<RowChange> undecided = new HashSet<>();

  /** The puts that only stored tombstones mask, by row in key order. */
  private final Map<RowChange, StoredMasks> storedMasks = new LinkedHashMap<>();

  private record StoredMasks(TombstoneIndex tombstones, List<Cell> puts) {}

  MaskedRows(StepInput input, String table, TableSchema schema, long maxStaleTimestamp) {
    this.input = input;
    this.table = table;
    this.schema = schema;
    this.maxStaleTimestamp = maxStaleTimestamp;
  }

  /** Examines the next row; {@code stored} has the standby's tombstones that can mask its puts. */
  void addRow(RowChange change, List<Cell> stored) {
    if (stored.isEmpty() && !change.hasTombstones()) {
      return;
    }
    TombstoneIndex storedTombstones = new TombstoneIndex(stored);
    for (Cell put : change.listPuts()) {
      Cell logged = change.getTombstones().findLastMasking(put);
      // A compaction that drops a later tombstone drops the put too.
      boolean followsTombstones =
          logged == null ? storedTombstones.masks(put) : Cell.compareCommitOrder(logged, put) < 0;
      if (!followsTombstones || RowChange.hasNewVersionBehavior(schema, put)) {
        continue;
      }
      if (logged == null) {
        storedMasks
            .computeIfAbsent(change, key -> new StoredMasks(storedTombstones, new ArrayList<>()))
            .puts()
            .add(put);
      } else {
        addPut(change, put, logged, storedTombstones);
      }
    }
  }

  /**
   * Ends the batch. A delete and a put with the same server timestamp can fall into adjacent steps,
   * so the preceding log is searched for the positions of stored tombstones.
   */
  void searchPrecedingLog() throws IOException {
    Map<RowChange, List<Cell>> preceding =
        input.readPrecedingCells(table, List.copyOf(storedMasks.keySet()));
    storedMasks.forEach(
        (change, masks) -> {
          List<Cell> cells = preceding.getOrDefault(change, List.of());
          RowChange earlier = cells.isEmpty() ? null : new RowChange(cells, schema);
          for (Cell put : masks.puts()) {
            addPut(
                change,
                put,
                earlier == null ? null : findKeptTombstone(earlier, put),
                masks.tombstones());
          }
        });
  }

  /** A reset may show that the source lost a tombstone of its column. */
  private static @Nullable Cell findKeptTombstone(RowChange earlier, Cell put) {
    Cell tombstone = earlier.getTombstones().findLastMasking(put);
    return tombstone == null || earlier.isLostTombstone(tombstone) ? null : tombstone;
  }

  private void addPut(RowChange change, Cell put, @Nullable Cell logged, TombstoneIndex stored) {
    indexEntries.add(MaskedPutIndex.createEntry(put, logged == null ? 0 : logged.sequenceId()));
    if (!input.isLive(table, logged) && !stored.masksFromAbove(put, maxStaleTimestamp)) {
      undecided.add(change);
    }
  }

  /** Whether a put would be masked, and only by tombstones that the source may not have. */
  boolean isUndecided(RowChange change) {
    return !undecided.isEmpty() && undecided.contains(change);
  }

  List<Cell> getIndexEntries() {
    return indexEntries;
  }
}
