package dev.tallow.remote.standby;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.LogRange;
import dev.tallow.remote.image.TenantImage;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Applies one step to the standby: its operations, then each table's cells. */
final class StepApplier implements Closeable {
  /** Each region costs an HFile, so beyond this many, the bulk-load threshold grows with them. */
  private static final int REGIONS_PER_THRESHOLD = 8;

  private static final long MIN_FILE_RANGE_BYTES = 16_000_000;
  private static final long RECONCILED_RANGE_BYTES = 64L << 20;

  private final StandbyContext context;
  private final StandbyReplica replica;
  private final CatalogState state;
  private final Step step;
  private final @Nullable PartialTable partialTable;
  private final long epoch;
  private final RepairListener repairListener;
  private final Map<String, Boolean> tables;
  private final Map<String, Long> staleTables;
  private StandbyState.Tombstones tombstones;
  private @Nullable PinnedImage image;

  /** Durably records that the step is about to repair rows. */
  @FunctionalInterface
  interface RepairListener {
    void recordRepair() throws IOException;
  }

  /** {@code state} is the catalog before this attempt committed the step's target. */
  StepApplier(
      StandbyContext context,
      StandbyReplica replica,
      long epoch,
      CatalogState state,
      Step step,
      @Nullable PartialTable partialTable,
      RepairListener repairListener) {
    this.partialTable = partialTable;
    this.repairListener = repairListener;
    this.context = context;
    this.replica = replica;
    this.epoch = epoch;
    this.state = state;
    this.step = step;
    this.tables = new TreeMap<>(state.standby().replica().tables());
    this.staleTables = new TreeMap<>(state.standby().replica().staleTables());
    this.tombstones = state.standby().replica().tombstones();
  }

  /** Returns what the standby holds once it has acknowledged the whole step. */
  StandbyState.Replica applyStep() throws IOException {
    for (Operation operation : step.operations()) {
      if (operation instanceof Operation.InvalidateTable invalidation) {
        staleTables.putIfAbsent(invalidation.table(), step.from());
      } else if (operation.findTable().filter(staleTables::containsKey).isEmpty()) {
        applyOperation(operation);
      }
    }
    try (LogRange log =
        new LogRange(context.storage(), context.catalog(), state, step.from(), step.to())) {
      for (String table : tables.keySet()) {
        if (takesLog(table) && (log.getRawBytes(table) > 0 || needsRepair(table))) {
          updateTable(table, log);
        }
      }
    }
    if (tables.keySet().stream().anyMatch(step::purgesTombstones)) {
      long maxTimestamp = Math.max(tombstones.maxTimestamp(), tombstones.maxStaleTimestamp());
      tombstones = new StandbyState.Tombstones(maxTimestamp, maxTimestamp);
    }
    replica.advanceMark(state.standby().replica().mark(), step.to());
    return new StandbyState.Replica(epoch, tables, tombstones, false, step.to(), staleTables);
  }

  private boolean takesLog(String table) {
    return !staleTables.containsKey(table)
        || (partialTable != null && partialTable.name().equals(table));
  }

  /** Omits the rows that a later batch of the table's load will include. */
  private KeyRange getLoadedRows(String table) {
    return partialTable != null && partialTable.name().equals(table)
        ? partialTable.loadedRows()
        : KeyRange.ALL;
  }

  private void applyOperation(Operation operation) throws IOException {
    if (operation instanceof Operation.DefineNamespace define) {
      replica.applySettings(define.settings());
    } else if (operation instanceof Operation.CreateTable create) {
      replica.createTable(create.schema(), create.splitKeys());
      tables.put(create.schema().name(), true);
    } else if (operation instanceof Operation.AlterTable alter) {
      replica.alterTable(alter.schema());
    } else if (operation instanceof Operation.SetTableEnabled set) {
      replica.setTableEnabled(set.table(), set.enabled());
      tables.replace(set.table(), set.enabled());
    } else if (operation instanceof Operation.TruncateTable truncate) {
      replica.truncateTable(truncate.table());
      tables.replace(truncate.table(), true);
    } else if (operation instanceof Operation.DropTable drop) {
      replica.dropTable(drop.table());
      tables.remove(drop.table());
    } else if (!Step.changesOneStore(operation)) {
      throw new IllegalArgumentException("operation " + operation + " cannot be part of a step");
    }
  }

  private boolean needsRepair(String table) {
    return (tombstones.maxTimestamp() >= 0 && step.purgesTombstones(table))
        || !step.listOperations(Operation.UncoverCells.class, table).isEmpty();
  }

  private void updateTable(String table, LogRange log) throws IOException {
    TableSchema schema =
        replica
            .findSchema(table)
            .orElseThrow(() -> new IOException("the standby lacks table " + table));
    // A table's last cells can have later commit times than the operation that disabled it.
    boolean disabled = !tables.getOrDefault(table, true);
    if (disabled) {
      replica.setTableEnabled(table, true);
    }
    if (log.getRawBytes(table) > 0) {
      applyCells(schema, log);
    }
    if (needsRepair(table)) {
      repairUnmaskedPuts(schema);
      reconcileStores(schema);
    }
    if (disabled) {
      replica.setTableEnabled(table, false);
    }
  }

  private void applyCells(TableSchema schema, LogRange log) throws IOException {
    String table = schema.name();
    Settings settings = context.settings().get();
    long rawBytes = log.getRawBytes(table);
    long thresholdBytes = settings.get(StandbySettings.BULK_LOAD_THRESHOLD);
    boolean asFiles =
        rawBytes >= thresholdBytes
            && rawBytes / log.countRegions(table, replica.listStartKeys(table))
                >= thresholdBytes / REGIONS_PER_THRESHOLD;
    // Each range adds an HFile to every store that it touches, so those ranges are larger.
    long minRangeBytes = Math.min(thresholdBytes / 2, MIN_FILE_RANGE_BYTES) / (asFiles ? 1 : 4);
    long rangeBytes =
        Math.max(minRangeBytes, rawBytes / settings.get(StandbySettings.LOAD_THREADS) + 1);
    List<Callable<StandbyState.Tombstones>> calls = new ArrayList<>();
    for (KeyRange range : log.divideTable(table, rangeBytes)) {
      calls.add(() -> applyRange(schema, log.read(table, range), asFiles));
    }
    runRanges(calls);
  }

  private void runRanges(List<Callable<StandbyState.Tombstones>> calls) throws IOException {
    for (StandbyState.Tombstones bounds : IoFutures.callAll(calls, context.loadExecutor())) {
      tombstones =
          new StandbyState.Tombstones(
              Math.max(tombstones.maxTimestamp(), bounds.maxTimestamp()),
              Math.max(tombstones.maxStaleTimestamp(), bounds.maxStaleTimestamp()));
    }
  }

  private void reconcileStores(TableSchema schema) throws IOException {
    List<Operation.UncoverCells> stores =
        step.listOperations(Operation.UncoverCells.class, schema.name());
    if (stores.isEmpty()) {
      return;
    }
    List<Callable<StandbyState.Tombstones>> calls = new ArrayList<>();
    for (KeyRange range : openImage(schema.name()).divide(RECONCILED_RANGE_BYTES)) {
      calls.add(
          () -> {
            TableWriter writer = new TableWriter(replica, schema, tombstones);
            new StoreReconciler(writer, () -> openImage(schema.name()), context.clock())
                .reconcileRange(stores, range);
            return writer.getTombstones();
          });
    }
    runRanges(calls);
  }

  private void repairUnmaskedPuts(TableSchema schema) throws IOException {
    String table = schema.name();
    KeyRange loadedRows = getLoadedRows(table);
    TableWriter writer = new TableWriter(replica, schema, tombstones);
    for (var purge : step.listOperations(Operation.PurgeTombstones.class, table)) {
      if (purge.range().overlaps(loadedRows)) {
        new UnmaskedPuts(context, state, step, purge)
            .repairRows(
                writer,
                purge.range().intersect(loadedRows),
                () -> openImage(table),
                () -> image != null || state.standby().replica().repairing());
      }
    }
    tombstones = writer.getTombstones();
  }

  /** Ranges have no row in common, so they run in parallel. Closes {@code cells}. */
  private StandbyState.Tombstones applyRange(TableSchema schema, CellCursor cells, boolean asFiles)
      throws IOException {
    TableWriter writer = new TableWriter(replica, schema, tombstones);
    TableStep.Options options =
        new TableStep.Options(
            state.standby().hasPendingStep(),
            state.standby().replica().repairing(),
            step.purgesTombstones(schema.name()),
            () -> openImage(schema.name()));
    try (cells) {
      KeyRange loadedRows = getLoadedRows(schema.name());
      TableStep tableStep =
          new TableStep(
              writer, CellCursors.filter(cells, cell -> loadedRows.contains(cell.row())), options);
      if (asFiles) {
        tableStep.loadFiles(replica);
      } else {
        tableStep.writeMutations(replica);
      }
    }
    return writer.getTombstones();
  }

  private synchronized TenantImage.TableImage openImage(String table) throws IOException {
    if (image == null) {
      repairListener.recordRepair();
      image = new PinnedImage(context, epoch, step.to(), this::takesLog);
    }
    image.renewPin();
    return image
        .getImage()
        .findTable(table)
        .orElseThrow(
            () ->
                new PinnedImage.UnavailableException(
                    new RefusedException(
                        "the repository has no table " + table + " at " + step.to())));
  }

  @Override
  public void close() throws IOException {
    if (image != null) {
      image.close();
    }
  }
}
