package dev.tallow.remote.standby;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.resolve.Purge;
import dev.tallow.common.store.TaskPipeline;
import dev.tallow.common.work.LogStage;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the log of one key range in a step into writes that give the standby the source's visible
 * content.
 *
 * <p>Only rows with a put at or below the bound of their stored tombstones, a column reset or an
 * ordered tombstone are read from the standby, and only those that remain undecided are read from
 * the repository.
 */
final class TableStep {
  /** A repair may cost a major compaction, so its rows are collected across batches. */
  private static final int REPAIR_BYTES = 16 << 20;

  private static final int INDEX_BATCH_SIZE = 4000;

  private final StandbyReplica replica;
  private final StepInput input;
  private final TableRange range;
  private final Attempt attempt;
  private final RepairListener repairListener;
  private final TableWriter writer;
  private final TableSchema schema;
  private final long maxStaleTimestamp;

  /** Bounds the tombstones that the standby had before this step. */
  private final long maxStoredTimestamp;

  /**
   * Bounds the stored tombstones that the applier invented, which {@link RowTombstoneBounds} lacks.
   */
  private final long maxStoredStaleTimestamp;

  private final List<RowChange> undecided = new ArrayList<>();
  private final List<Cell> indexEntries = new ArrayList<>();
  private long undecidedBytes;
  private byte @Nullable [] lastUndecidedRow;
  private boolean repairing;

  /** Opens the table's image at the end of the step. */
  @FunctionalInterface
  interface ImageSource {
    TenantImage.TableImage open() throws IOException;
  }

  /** Durably records that rows of the range are about to be repaired. */
  @FunctionalInterface
  interface RepairListener {
    void recordRepair() throws IOException;
  }

  TableStep(
      StandbyReplica replica,
      StepInput input,
      TableRange range,
      StandbyState.Tombstones tombstones,
      Attempt attempt,
      RepairListener repairListener)
      throws IOException {
    this.replica = replica;
    this.input = input;
    this.range = range;
    this.attempt = attempt;
    this.repairListener = repairListener;
    this.schema =
        replica
            .findSchema(range.destination())
            .orElseThrow(() -> new IOException("the standby lacks table " + range.destination()));
    this.writer =
        new TableWriter(replica, schema, tombstones, input.getStep().to(), input.getRowBounds());
    this.maxStaleTimestamp =
        input.getStep().purgesTombstones(range.table())
            ? Long.MAX_VALUE
            : tombstones.maxStaleTimestamp();
    this.maxStoredTimestamp = tombstones.getMaxStoredTimestamp();
    this.maxStoredStaleTimestamp = tombstones.maxStaleTimestamp();
    this.repairing = attempt == Attempt.REPLAY_AFTER_REPAIR;
  }

  /** Applies the cells and then the purges, and returns the bounds of the range's tombstones. */
  StandbyState.Tombstones applyRange(UnindexedPuts unindexedPuts) throws IOException {
    try (var unused = input.reserveLogHeap(range);
        CellCursor cells = input.getLog().read(range.table(), range.rows())) {
      writeBatches(new RowBatches(cells, schema));
    }
    repairUndecidedRows();
    writeIndexEntries();
    List<Purge> purges = input.listPurges(range);
    if (!purges.isEmpty()) {
      replica.recordPurges(range.destination(), purges);
    }
    Step step = input.getStep();
    UnmaskedPuts unmasked = new UnmaskedPuts(writer, this::openImage, () -> repairing);
    for (var purge : step.listOperations(Operation.PurgeTombstones.class, range.table())) {
      if (purge.range().overlaps(range.rows()) && writer.getTombstones().maxTimestamp() >= 0) {
        KeyRange rows = purge.range().intersect(range.rows());
        long startNanos = System.nanoTime();
        unindexedPuts.repairRows(unmasked, step, purge, rows);
        unmasked.repairIndexedRows(step, purge, rows);
        LogStage.STEP_PURGE.recordSince(startNanos);
      }
    }
    return step.purgesTombstones(range.table())
        ? writer.getTombstones().markStale()
        : writer.getTombstones();
  }

  /** Reconciles the stores whose limits the step raises, once every range has its cells. */
  StandbyState.Tombstones reconcileStores(InstantSource clock) throws IOException {
    new StoreReconciler(writer, this::openImage, clock)
        .reconcileRange(
            input.getStep().listOperations(Operation.UncoverCells.class, range.table()),
            range.rows());
    return writer.getTombstones().markStale();
  }

  private TenantImage.TableImage openImage() throws IOException {
    if (!repairing) {
      repairListener.recordRepair();
      repairing = true;
    }
    return input.openImage(range.table());
  }

  private void writeBatches(RowBatches batches) throws IOException {
    if (range.method() == TableRange.WriteMethod.MUTATIONS) {
      // No two batches have a row in common.
      TaskPipeline writes = input.openWritePipeline();
      writes.runProducer(
          () -> {
            while (batches.hasNext()) {
              List<Cell> batch = prepareBatch(batches);
              if (batches.hasNext()) {
                writes.submitTask(() -> writeBatch(batch));
              } else {
                writeBatch(batch);
              }
            }
          });
    } else if (batches.hasNext()) {
      Deque<Cell> batch = new ArrayDeque<>();
      replica.loadCells(
          schema.name(),
          () -> {
            while (batch.isEmpty() && batches.hasNext()) {
              batch.addAll(prepareBatch(batches));
            }
            return batch.poll();
          });
    }
  }

  private void writeBatch(List<Cell> batch) throws IOException {
    long startNanos = System.nanoTime();
    replica.writeCells(schema.name(), batch);
    LogStage.STEP_WRITE.recordSince(startNanos);
  }

  /** Returns the sorted cells that complete the next rows, after writing what must precede them. */
  private List<Cell> prepareBatch(RowBatches batches) throws IOException {
    if (undecidedBytes >= REPAIR_BYTES) {
      repairUndecidedRows();
    }
    if (indexEntries.size() >= INDEX_BATCH_SIZE) {
      writeIndexEntries();
    }
    List<Cell> batch = decideRows(batches.readBatch());
    if (!batches.isFragment()) {
      return batch;
    }
    // The next fragment repeats tombstones, and may remove them with the puts that they mask.
    writer.writeCells(batch);
    repairUndecidedRows();
    return List.of();
  }

  private List<Cell> decideRows(List<RowChange> changes) throws IOException {
    Map<RowChange, List<Cell>> raw =
        writer.readRawCells(changes.stream().filter(this::needsRawCells).toList());
    Map<RowChange, List<Cell>> visible =
        writer.readVisibleCells(
            changes.stream().filter(change -> !change.getOrderedCells().isEmpty()).toList());
    MaskedRows masked = new MaskedRows(input, range.table(), schema, maxStaleTimestamp);
    changes.forEach(change -> masked.addRow(change, raw.getOrDefault(change, List.of())));
    masked.searchPrecedingLog();
    indexEntries.addAll(masked.getIndexEntries());

    List<Cell> firstWrites = new ArrayList<>();
    List<Cell> batch = new ArrayList<>();
    for (RowChange change : changes) {
      List<Cell> stored = raw.get(change);
      List<Cell> visibleCells = visible.get(change);
      // An earlier attempt may have written tombstones that a repair omits.
      writer.trackTombstones(change.getUnorderedCells());
      change.getOrderedCells().forEach(writer::trackTimestamp);
      if (masked.isUndecided(change) || needsRepair(change, stored)) {
        undecided.add(change);
        undecidedBytes += change.getRawBytes();
        lastUndecidedRow = change.getRow();
        continue;
      }

      if (stored == null) {
        addRow(omitSupersededCells(change.getUnorderedCells()), change.getDiscards(), batch);
        continue;
      }
      List<Cell> row = listUnorderedWrites(change, stored);
      List<Cell> discards = change.getDiscards();
      if (visibleCells != null) {
        OrderedWrites ordered =
            OrderedWrites.compute(
                stored, visibleCells, resolveOrderedCells(change, visibleCells), change::isOrdered);
        row.addAll(ordered.changes());
        if (!ordered.rewrites().isEmpty()) {
          firstWrites.addAll(row);
          firstWrites.addAll(discards);
          discards = List.of();
          row = ordered.rewrites();
        }
      }
      addRow(omitSupersededCells(List.copyOf(TableWriter.toKeySet(row))), discards, batch);
    }
    writer.writeCells(firstWrites);
    return batch;
  }

  private static void addRow(List<Cell> cells, List<Cell> discards, List<Cell> batch) {
    int start = batch.size();
    batch.addAll(cells);
    if (!discards.isEmpty()) {
      batch.addAll(discards);
      batch.subList(start, batch.size()).sort(StandbyReplica.WRITE_ORDER);
    }
  }

  private boolean needsRawCells(RowChange change) {
    return change.hasResets()
        || !change.getOrderedCells().isEmpty()
        || (hasPutUpTo(change, maxStoredTimestamp)
            && hasPutUpTo(
                change,
                Math.max(maxStoredStaleTimestamp, input.getRowBounds().getBound(change.getRow()))));
  }

  private boolean hasPutUpTo(RowChange change, long maxTimestamp) {
    for (Cell cell : change.getUnorderedCells()) {
      if (cell.timestamp() <= maxTimestamp && isUnorderedPut(cell)) {
        return true;
      }
    }
    return false;
  }

  private boolean needsRepair(RowChange change, @Nullable List<Cell> stored) {
    if (Arrays.equals(change.getRow(), lastUndecidedRow)) {
      return true;
    }
    // Resolving ordered tombstones twice could push a version over the limit.
    if (!change.getOrderedCells().isEmpty()
        && (attempt != Attempt.FIRST || change.changesLayers(schema))) {
      return true;
    }
    return stored != null
        && (change.hasLostTombstone(stored)
            || (attempt == Attempt.REPLAY_AFTER_REPAIR
                && hasPutUpTo(change, Math.min(maxStaleTimestamp, maxStoredTimestamp))));
  }

  /**
   * Omits from one row's sorted cells those that a baseline would omit: masked puts, tombstones
   * that a later one covers, and versions over the limit. A hot row thus costs the standby a few
   * cells per step.
   */
  private List<Cell> omitSupersededCells(List<Cell> row) throws IOException {
    boolean reducible = false;
    for (int index = 1; index < row.size() && !reducible; index++) {
      Cell previous = row.get(index - 1);
      reducible =
          previous.type().isFamilyTombstone()
              || Arrays.equals(previous.qualifier(), row.get(index).qualifier());
    }
    if (!reducible || !followsDefaultRules(row)) {
      return row;
    }
    List<Cell> canonical = new ArrayList<>();
    try (CellCursor cells = CellResolver.resolve(CellCursor.of(row), schema, 0)) {
      for (Cell cell = cells.next(); cell != null; cell = cells.next()) {
        if (cell.type() == CellType.PUT) {
          canonical.add(cell);
        }
      }
    }
    canonical.addAll(TombstoneIndex.listLastingTombstones(row));
    canonical.sort(Cell::compareKeys);
    return canonical;
  }

  /** A tag can hide a version, later or from some readers, and so uncover an older one. */
  private boolean followsDefaultRules(List<Cell> row) {
    byte[] family = Cell.EMPTY;
    for (Cell cell : row) {
      if (cell.tags().length > 0
          || (!Arrays.equals(family, cell.family())
              && (schema.keepsDeletedCells(cell.family())
                  || RowChange.hasNewVersionBehavior(schema, cell)))) {
        return false;
      }
      family = cell.family();
    }
    return true;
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

  private boolean isUnorderedPut(Cell cell) {
    return cell.type() == CellType.PUT && !RowChange.hasNewVersionBehavior(schema, cell);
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
      long startNanos = System.nanoTime();
      RowRepair.repairRows(writer, openImage(), undecided);
      LogStage.STEP_REPAIR.recordSince(startNanos);
      undecided.clear();
      undecidedBytes = 0;
    }
  }

  private void writeIndexEntries() throws IOException {
    if (!indexEntries.isEmpty()) {
      writer.getMaskedPuts().addEntries(List.copyOf(indexEntries));
      indexEntries.clear();
    }
  }
}
