package dev.tallow.remote.standby;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.TableSchema;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Marks the tombstones of one key range that the standby has and the source lacks. Their removal
 * changes no scan: the puts that they mask are removed with them.
 */
final class StaleTombstones {
  private static final int BATCH_BYTES = 4 << 20;

  private final StandbyReplica replica;
  private final TableSchema schema;
  private final ExpectedCells expectedCells;
  private final String table;
  private final List<Cell> staleTombstones = new ArrayList<>();

  /** The source's tombstones that a step omitted, because a stale one covers them. */
  private final List<Cell> omittedTombstones = new ArrayList<>();

  private final List<Cell> samples = new ArrayList<>();
  private long batchBytes;

  /** Reads cells among which are the tombstones that must stay. */
  @FunctionalInterface
  private interface ExpectedCells {
    CellCursor readRange(KeyRange range) throws IOException;
  }

  /** Reads a cursor by rows. */
  private static final class RowReader {
    private final CellCursor cursor;
    private @Nullable Cell nextCell;

    RowReader(CellCursor cursor) throws IOException {
      this.cursor = cursor;
      this.nextCell = cursor.next();
    }

    /** Skips the rows before {@code row}. */
    List<Cell> readRow(byte[] row) throws IOException {
      List<Cell> cells = new ArrayList<>();
      while (nextCell != null && Arrays.compareUnsigned(nextCell.row(), row) <= 0) {
        if (Arrays.equals(nextCell.row(), row)) {
          cells.add(nextCell);
        }
        nextCell = cursor.next();
      }
      return cells;
    }
  }

  private StaleTombstones(StandbyReplica replica, TableSchema schema, ExpectedCells expectedCells) {
    this.replica = replica;
    this.schema = schema;
    this.expectedCells = expectedCells;
    this.table = schema.name();
  }

  static StaleTombstones ofImage(StandbyReplica replica, TenantImage.TableImage image) {
    return new StaleTombstones(replica, image.getSchema(), range -> image.read(range, range, 0));
  }

  /**
   * Without an image, every tombstone up to {@code maxStaleTimestamp} counts as stale. The source
   * could have purged the live ones at any time, but never gets a purged one back. Under
   * KEEP_DELETED_CELLS it purges none.
   */
  static StaleTombstones ofBound(
      StandbyReplica replica, TableSchema schema, long maxStaleTimestamp) {
    return new StaleTombstones(
        replica,
        schema,
        range ->
            CellCursors.filter(
                replica.scanTombstones(schema.name(), range),
                cell ->
                    cell.timestamp() > maxStaleTimestamp
                        || schema.keepsDeletedCells(cell.family())));
  }

  /** Returns the samples of {@link StandbyReplica#beginPurge}. */
  List<Cell> markRange(KeyRange range) throws IOException {
    try (Closer cursors = Closer.create()) {
      RowReader stored =
          new RowReader(cursors.register(selectMasking(replica.scanTombstones(table, range))));
      if (stored.nextCell != null) {
        RowReader expected =
            new RowReader(cursors.register(selectMasking(expectedCells.readRange(range))));
        while (stored.nextCell != null) {
          byte[] row = stored.nextCell.row();
          compareRow(stored.readRow(row), expected.readRow(row));
          if (batchBytes >= BATCH_BYTES) {
            writeBatch();
          }
        }
      }
    }
    writeBatch();
    return samples;
  }

  /** Selects the tombstones that can mask a later put. */
  private CellCursor selectMasking(CellCursor cells) {
    return CellCursors.filter(
        cells,
        cell -> TombstoneIndex.isTombstone(cell) && !RowChange.hasNewVersionBehavior(schema, cell));
  }

  private void compareRow(List<Cell> stored, List<Cell> expected) {
    TombstoneIndex expectedIndex = new TombstoneIndex(expected);
    List<Cell> stale = stored.stream().filter(cell -> !expectedIndex.covers(cell)).toList();
    TombstoneIndex staleIndex = new TombstoneIndex(stale);
    Set<Cell> storedKeys = TableWriter.toKeySet(stored);
    staleTombstones.addAll(stale);
    batchBytes += stale.stream().mapToLong(Cell::rawSize).sum();
    for (Cell tombstone : expected) {
      if (staleIndex.covers(tombstone) && !storedKeys.contains(tombstone)) {
        omittedTombstones.add(tombstone);
        batchBytes += tombstone.rawSize();
      }
    }
  }

  private void writeBatch() throws IOException {
    if (!staleTombstones.isEmpty()) {
      replica.writeCells(table, List.copyOf(omittedTombstones));
      samples.addAll(replica.beginPurge(table, List.copyOf(staleTombstones)));
    }
    staleTombstones.clear();
    omittedTombstones.clear();
    batchBytes = 0;
  }
}
