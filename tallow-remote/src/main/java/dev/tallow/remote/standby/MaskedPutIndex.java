package dev.tallow.remote.standby;

import com.google.common.primitives.Longs;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.List;

/**
 * One table's puts that were committed after every tombstone that masks them. Only these can become
 * visible when the source purges tombstones. An entry is the put, with its position, whose value is
 * the greatest known sequence id of those tombstones. Implementations are thread-safe.
 */
public interface MaskedPutIndex {
  /** Durably adds entries. */
  void addEntries(List<Cell> entries) throws IOException;

  /** Returns the entries of {@code family} in {@code range}, in any order. */
  CellCursor scanEntries(byte[] family, KeyRange range) throws IOException;

  /** Removes entries, unless a later epoch has added them again. */
  void removeEntries(List<Cell> entries) throws IOException;

  static Cell createEntry(Cell put, long tombstoneSequenceId) {
    return new Cell(
        put.row(),
        put.family(),
        put.qualifier(),
        put.timestamp(),
        CellType.PUT,
        Longs.toByteArray(tombstoneSequenceId),
        Cell.EMPTY,
        put.commitTime(),
        put.sequenceId());
  }

  static long getTombstoneSequenceId(Cell entry) {
    return Longs.fromByteArray(entry.value());
  }
}
