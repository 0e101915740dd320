package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.Purge;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's handle on a tenant's namespace at the standby. After an {@link IOException} a write
 * may still be in flight, so the handle must be closed and a new epoch claimed. Every change is
 * idempotent. The methods that read, write and purge cells are thread-safe.
 */
public interface StandbyReplica extends Closeable {
  /** Key order, except that each column's discards precede its other cells. */
  Comparator<Cell> WRITE_ORDER =
      Comparator.comparing(Cell::row, Arrays::compareUnsigned)
          .thenComparing(TombstoneIndex.BY_COLUMN)
          .thenComparing(cell -> !cell.type().isDiscard())
          .thenComparing(Cell::compareKeys);

  /** The bound for {@link #promote} if no closer one is known. Each region then finds its own. */
  long UNKNOWN_STALE_TIMESTAMP = Long.MAX_VALUE;

  /** Returns what lets another server join this epoch. No client of the standby may learn it. */
  String getSecret();

  /** Refuses a tenant with grants, if every client of the cluster could read its standby. */
  void requireProtection(NamespaceSettings settings) throws IOException;

  /** Applies the properties and grants. Quotas would throttle the applier, so they wait. */
  void applySettings(NamespaceSettings settings) throws IOException;

  /** Replaces any table of that name with an empty, enabled one. */
  void createTable(TableSchema schema, List<byte[]> splitKeys) throws IOException;

  void alterTable(TableSchema schema) throws IOException;

  /** Empties a table and leaves it enabled. */
  void truncateTable(String table) throws IOException;

  void dropTable(String table) throws IOException;

  void setTableEnabled(String table, boolean enabled) throws IOException;

  /** Returns the table's schema, or empty if the table does not exist. */
  Optional<TableSchema> findSchema(String table) throws IOException;

  /** Lists the start keys of the table's regions. */
  List<byte[]> listStartKeys(String table) throws IOException;

  Set<String> listTables() throws IOException;

  /** Whether {@link #replaceTable} supports a table of this name. */
  boolean canReplaceTable(String table);

  /** As {@link #createTable}, for a table that will replace another. */
  void createStagingTable(TableSchema schema, List<byte[]> splitKeys) throws IOException;

  /**
   * Gives a table the content of {@code stagingTable}, which stays and accepts no more writes. The
   * table is missing for a moment, and never has part of the content.
   */
  void replaceTable(TableSchema schema, String stagingTable) throws IOException;

  void dropNamespace() throws IOException;

  /**
   * Durably writes sorted cells with distinct keys, each row atomically. A discard removes only the
   * puts that were stored before.
   */
  void writeCells(String table, List<Cell> cells) throws IOException;

  /** As {@link #writeCells}, as HFiles. Closes {@code cells}, which are in {@link #WRITE_ORDER}. */
  void loadCells(String table, CellCursor cells) throws IOException;

  /** Reads the stored puts and tombstones of the sorted {@code rows}, masked puts included. */
  CellCursor readRawCells(String table, List<byte[]> rows) throws IOException;

  /** Returns the table's index, which is emptied when the table is dropped or truncated. */
  MaskedPutIndex getMaskedPuts(String table);

  /** As {@link #readRawCells}, for one family in {@code range}. */
  CellCursor scanRawCells(String table, byte[] family, KeyRange range) throws IOException;

  /** Reads every visible version in the sorted {@code rows}. */
  CellCursor readVisibleCells(String table, List<byte[]> rows) throws IOException;

  /**
   * Removes the sorted {@code tombstones}, with the puts that they mask, by a major compaction. The
   * standby removes no other tombstone before its TTL ends.
   */
  void purgeTombstones(String table, List<Cell> tombstones) throws IOException;

  /**
   * Durably records {@code purges}, in commit order. The standby keeps their tombstones, but lets
   * them mask no client's write after a promotion.
   */
  void recordPurges(String table, List<Purge> purges) throws IOException;

  /** Returns a copy that, once written, makes every stored tombstone with its key a stale one. */
  static Cell markForRemoval(Cell tombstone) {
    return tombstone.withValue("tallow.standby.purge".getBytes(StandardCharsets.UTF_8));
  }

  /** Durably replaces the last target. It must precede the changes that it covers. */
  void recordTarget(StandbyCluster.Target target) throws IOException;

  /**
   * Stores {@code time} in the standby, where a return to an older state loses it with the cells.
   *
   * @throws IOException if the standby's greatest mark is below {@code expectedTime}
   */
  void advanceMark(long expectedTime, long time) throws IOException;

  /**
   * Makes the namespace writable, with {@code settings}, or else those that were applied last.
   *
   * @param maxStaleTimestamp bounds the stale tombstones, which must mask no client's write;
   *     negative if the promotion leaves no stale tombstone
   */
  void promote(@Nullable NamespaceSettings settings, long maxStaleTimestamp) throws IOException;
}
