package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Turns one table's log of a step into writes that give the standby the source's visible content.
 *
 * <p>The standby keeps every tombstone, so a put that the source masks is masked there too. The
 * converse can fail only for a put at or below the newest stale tombstone. Only rows with a put at
 * or below the newest tombstone, a column reset or an ordered tombstone are read from the standby,
 * and only those that remain undecided are read from the repository.
 */
final class TableStep {

  /** A repair may cost a major compaction, so its rows are collected across batches. */
  private static final int REPAIR_BYTES = 16 << 20;

  private final TableWriter writer;
  private final TableSchema schema;
  private final RowBatches batches;
  private final Options options;
  private final long maxStaleTimestamp;

  /** Bounds the tombstones that the standby had before this step. */
  private final long maxStoredTimestamp;

  /** Bounds the tombstones that an interrupted repair may have removed; negative if none. */
  private final long maxRemovedTimestamp;

  private final List<RowChange> undecided = new ArrayList<>();
  private long undecidedBytes;

  /** Opens the table's image at the end of the step. */
  @FunctionalInterface
  interface ImageSource {
    TenantImage.TableImage open() throws IOException;
  }

  /**
   * The circumstances of a step.
   *
   * @param replay whether an earlier attempt may have applied part of it
   * @param repairing whether that attempt may have removed tombstones
   * @param purge whether the source purged tombstones of this table during it
   */
  record Options(boolean replay, boolean repairing, boolean purge, ImageSource image) {}

  TableStep(TableWriter writer, CellCursor log, Options options) throws IOException {
    this.writer = writer;
    this.schema = writer.getSchema();
    this.batches = new RowBatches(log, schema);
    this.options = options;
    this.maxStaleTimestamp =
        options.purge() ? Long.MAX_VALUE : writer.getTombstones().maxStaleTimestamp();
    StandbyState.Tombstones stored = writer.getTombstones();
    this.maxStoredTimestamp = Math.max(stored.maxTimestamp(), stored.maxStaleTimestamp());
    this.maxRemovedTimestamp = options.repairing() ? maxStoredTimestamp : -1;
  }

  /** Applies the step as mutations. */
  void writeMutations(StandbyReplica replica) throws IOException {
    while (batches.hasNext()) {
      replica.writeCells(schema.name(), prepareBatch());
    }
    repairUndecidedRows();
  }

  /** Applies the step as HFiles. */
  void loadFiles(StandbyReplica replica) throws IOException {
    Deque<Cell> batch = new ArrayDeque<>();
    replica.loadCells(
        schema.name(),
        () -> {
          while (batch.isEmpty() && batches.hasNext()) {
            batch.addAll(prepareBatch());
          }
          return batch.poll();
        });
    repairUndecidedRows();
  }

  /** Returns the sorted cells that complete the next rows, after writing what must precede them. */
  private List<Cell> prepareBatch() throws IOException {
    if (undecidedBytes >= REPAIR_BYTES) {
      repairUndecidedRows();
    }
    List<RowChange> changes = batches.readBatch();
    Map<RowChange, List<Cell>> raw =
        writer.readRawCells(changes.stream().filter(this::needsRawCells).toList());
    Map<RowChange, List<Cell>> visible =
        writer.readVisibleCells(
            changes.stream().filter(change -> !change.getOrderedCells().isEmpty()).toList());
    List<Cell> firstWrites = new ArrayList<>();
    List<Cell> batch = new ArrayList<>();
    for (RowChange change : changes) {
      List<Cell> stored = raw.get(change);
      List<Cell> visibleCells = visible.get(change);
      // Resolving ordered tombstones twice could push a version over the limit.
      if ((visibleCells != null && (options.replay() || change.changesLayers(schema)))
          || (stored != null && (change.hasLostTombstone(stored) || isUndecided(change, stored)))) {
        undecided.add(change);
        undecidedBytes += change.getRawBytes();
        continue;
      }
      writer.trackTombstones(change.getUnorderedCells());
      if (stored == null) {
        batch.addAll(change.getUnorderedCells());
        continue;
      }
      List<Cell> row = listUnorderedWrites(change, stored);
      if (visibleCells != null) {
        OrderedWrites ordered =
            OrderedWrites.compute(
                stored, visibleCells, resolveOrderedCells(change, visibleCells), change::isOrdered);
        row.addAll(ordered.changes());
        if (!ordered.rewrites().isEmpty()) {
          firstWrites.addAll(row);
          row = ordered.rewrites();
        }
      }
      batch.addAll(TableWriter.toKeySet(row));
    }
    writer.writeCells(firstWrites);
    return batch;
  }

  /**
   * Omits the puts that a stored version tombstone masks. A flush does not see that tombstone, so
   * it would count them and drop a visible version.
   */
  private List<Cell> listUnorderedWrites(RowChange change, List<Cell> stored) {
    TombstoneIndex tombstones = new TombstoneIndex(stored);
    List<Cell> writes = new ArrayList<>(change.getUnorderedCells());
    writes.addAll(change.listKeptDeletedPuts(stored));
    writes.removeIf(cell -> isUnorderedPut(cell) && tombstones.hasVersionTombstone(cell));
    writes.addAll(
        writer.deleteExtraPuts(
            stored, change.getUnorderedCells(), change::resetsColumn, put -> false));
    return writes;
  }

  private boolean needsRawCells(RowChange change) {
    return change.hasResets()
        || !change.getOrderedCells().isEmpty()
        || change.getUnorderedCells().stream().anyMatch(cell -> mayBeMasked(change, cell));
  }

  /** A purge makes every tombstone stale, but a put that none can mask needs no read. */
  private boolean mayBeMasked(RowChange change, Cell cell) {
    return cell.timestamp() <= maxStoredTimestamp
        ? isUnorderedPut(cell)
        : isBackdatedPut(cell) && !change.getTombstones().listMasking(cell).isEmpty();
  }

  private boolean isBackdatedPut(Cell cell) {
    return cell.timestamp() <= maxStaleTimestamp && isUnorderedPut(cell);
  }

  private boolean isUnorderedPut(Cell cell) {
    return cell.type() == CellType.PUT && !RowChange.hasNewVersionBehavior(schema, cell);
  }

  /** Whether a put would be masked, and only by tombstones that the source may not have. */
  private boolean isUndecided(RowChange change, List<Cell> stored) {
    TombstoneIndex storedTombstones = new TombstoneIndex(stored);
    for (Cell put : change.getUnorderedCells()) {
      if (!isBackdatedPut(put)) {
        continue;
      }
      if (put.timestamp() <= maxRemovedTimestamp) {
        return true;
      }
      List<Cell> logged = change.getTombstones().listMasking(put);
      List<Cell> older = storedTombstones.listMasking(put);
      boolean maskedAtSource =
          logged.stream()
                  .anyMatch(
                      tombstone -> !options.purge() || Cell.compareCommitOrder(tombstone, put) >= 0)
              || older.stream().anyMatch(tombstone -> tombstone.timestamp() > maxStaleTimestamp);
      if (!maskedAtSource && !(logged.isEmpty() && older.isEmpty())) {
        return true;
      }
    }
    return false;
  }

  private List<Cell> resolveOrderedCells(RowChange change, List<Cell> visibleCells)
      throws IOException {
    List<Cell> cells =
        Stream.concat(
                visibleCells.stream().filter(change::isOrdered), change.getOrderedCells().stream())
            .sorted(Cell.ORDER)
            .toList();
    return RowChange.collectCells(
            List.of(change), CellResolver.resolve(CellCursor.of(cells), schema, 0))
        .getOrDefault(change, List.of());
  }

  private void repairUndecidedRows() throws IOException {
    if (!undecided.isEmpty()) {
      RowRepair.repairRows(writer, options.image().open(), undecided);
      undecided.clear();
      undecidedBytes = 0;
    }
  }
}
