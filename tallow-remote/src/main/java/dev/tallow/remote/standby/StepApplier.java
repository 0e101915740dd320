package dev.tallow.remote.standby;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.LogRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/** Applies one step to the standby: its operations, then each table's cells. */
final class StepApplier {
  /** Each region costs an HFile, so beyond this many, the bulk-load threshold grows with them. */
  private static final int REGIONS_PER_THRESHOLD = 8;

  private static final long MIN_FILE_RANGE_BYTES = 16_000_000;
  private static final long RECONCILED_RANGE_BYTES = 64L << 20;

  private final StandbyContext context;
  private final StandbyReplica replica;
  private final StepInput input;
  private final Step step;
  private final StandbyState.Replica before;
  private final Attempt attempt;
  private final @Nullable PartialTable partialTable;
  private final TableStep.RepairListener repairListener;
  private final Map<String, Boolean> tables;
  private final Map<String, Long> staleTables;
  private StandbyState.Tombstones tombstones;

  StepApplier(
      StandbyContext context,
      StandbyReplica replica,
      StepInput input,
      StandbyState.Replica before,
      Attempt attempt,
      @Nullable PartialTable partialTable,
      TableStep.RepairListener repairListener) {
    this.partialTable = partialTable;
    this.repairListener = repairListener;
    this.context = context;
    this.replica = replica;
    this.input = input;
    this.step = input.getStep();
    this.before = before;
    this.attempt = attempt;
    this.tables = new TreeMap<>(before.tables());
    this.staleTables = new TreeMap<>(before.staleTables());
    this.tombstones = before.tombstones();
  }

  /** Returns what the standby holds once it has acknowledged the whole step. */
  StandbyState.Replica applyStep(UnindexedPuts unindexedPuts) throws IOException {
    for (Operation operation : step.operations()) {
      if (operation instanceof Operation.InvalidateTable invalidation) {
        staleTables.putIfAbsent(invalidation.table(), step.from());
      } else if (operation.findTable().filter(staleTables::containsKey).isEmpty()) {
        applyOperation(operation);
      }
    }
    List<String> changedTables = new ArrayList<>();
    for (String table : tables.keySet()) {
      if (takesLog(table)
          && (input.getLog().getRawBytes(table) > 0 || step.purgesTombstones(table))) {
        changedTables.add(table);
      }
    }
    // A table's last cells can have later commit times than the operation that disabled it.
    List<String> disabledTables =
        changedTables.stream().filter(table -> !tables.getOrDefault(table, true)).toList();
    for (String table : disabledTables) {
      replica.setTableEnabled(table, true);
    }
    List<Callable<StandbyState.Tombstones>> calls = new ArrayList<>();
    for (String table : changedTables) {
      for (TableRange range : divideTable(table)) {
        calls.add(() -> openRange(range).applyRange(unindexedPuts));
      }
    }
    runRanges(calls);
    for (String table : changedTables) {
      reconcileStores(table);
    }
    for (String table : disabledTables) {
      replica.setTableEnabled(table, false);
    }
    replica.advanceMark(before.mark(), step.to());
    return new StandbyState.Replica(
        before.fencedEpoch(),
        tables,
        tombstones,
        false,
        step.to(),
        staleTables,
        unindexedPuts.getIndexedFrom());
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

  private TableStep openRange(TableRange range) throws IOException {
    return new TableStep(replica, input, range, tombstones, attempt, repairListener);
  }

  /** Ranges have no row in common, so they run in parallel. */
  private List<TableRange> divideTable(String table) throws IOException {
    LogRange log = input.getLog();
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
    KeyRange loadedRows = getLoadedRows(table);
    TableRange.WriteMethod method =
        asFiles ? TableRange.WriteMethod.FILES : TableRange.WriteMethod.MUTATIONS;
    return log.divideTable(table, rangeBytes).stream()
        .filter(loadedRows::overlaps)
        .map(rows -> new TableRange(table, table, rows.intersect(loadedRows), method))
        .toList();
  }

  private void runRanges(List<Callable<StandbyState.Tombstones>> calls) throws IOException {
    for (StandbyState.Tombstones bounds : IoFutures.callAll(calls, context.loadExecutor())) {
      tombstones =
          new StandbyState.Tombstones(
              Math.max(tombstones.maxTimestamp(), bounds.maxTimestamp()),
              Math.max(tombstones.maxStaleTimestamp(), bounds.maxStaleTimestamp()));
    }
  }

  private void reconcileStores(String table) throws IOException {
    if (step.listOperations(Operation.UncoverCells.class, table).isEmpty()) {
      return;
    }
    List<Callable<StandbyState.Tombstones>> calls = new ArrayList<>();
    for (KeyRange rows : input.openImage(table).divide(RECONCILED_RANGE_BYTES)) {
      TableRange range = new TableRange(table, table, rows, TableRange.WriteMethod.MUTATIONS);
      calls.add(() -> openRange(range).reconcileStores(context.clock()));
    }
    runRanges(calls);
  }
}
