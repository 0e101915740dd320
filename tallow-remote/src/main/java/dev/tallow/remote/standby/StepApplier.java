package dev.tallow.remote.standby;

import dev.tallow.common.config.Settings;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.PartialTable;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.image.LogRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;

/**
 * Applies one step on this server: its operations, then the key ranges of all tables in parallel.
 */
final class StepApplier {
  private static final long MIN_FILE_RANGE_BYTES = 16_000_000;
  private static final long RECONCILED_RANGE_BYTES = 64L << 20;

  private final StandbyContext context;
  private final StandbyReplica replica;
  private final StepInput input;
  private final Step step;
  private final Attempt attempt;
  private final TableStep.RepairListener repairListener;

  StepApplier(
      StandbyContext context,
      StandbyReplica replica,
      StepInput input,
      Attempt attempt,
      TableStep.RepairListener repairListener) {
    this.context = context;
    this.replica = replica;
    this.input = input;
    this.step = input.getStep();
    this.attempt = attempt;
    this.repairListener = repairListener;
  }

  /** Returns what the standby holds once it has acknowledged the whole step. */
  StandbyState.Replica applyStep(StandbyState.Replica before, UnindexedPuts unindexedPuts)
      throws IOException {
    StandbyState.Replica content = applyOperations(before);
    List<FollowedTable> tables = FollowedTable.listChanged(content, step, input.getLog());
    // A table's last cells can have later commit times than the operation that disabled it.
    List<FollowedTable> disabledTables = tables.stream().filter(table -> !table.enabled()).toList();
    for (FollowedTable table : disabledTables) {
      replica.setTableEnabled(table.destination(), true);
    }
    StandbyState.Tombstones tombstones =
        reconcileStores(tables, applyCells(tables, content.tombstones(), unindexedPuts));
    for (FollowedTable table : disabledTables) {
      replica.setTableEnabled(table.destination(), false);
    }
    replica.advanceMark(before.mark(), step.to());
    return content.withCompletedWrites(tombstones, step.to(), unindexedPuts.getIndexedFrom());
  }

  private StandbyState.Replica applyOperations(StandbyState.Replica before) throws IOException {
    Map<String, Boolean> tables = new TreeMap<>(before.tables());
    Map<String, Long> staleTables = new TreeMap<>(before.staleTables());
    for (Operation operation : step.operations()) {
      if (operation instanceof Operation.InvalidateTable invalidation) {
        staleTables.putIfAbsent(invalidation.table(), step.from());
      } else if (!staleTables.isEmpty() && removesRows(operation, tables)) {
        // At the held sync point, the table has those rows. It may be the origin of a stale clone.
        staleTables.putIfAbsent(operation.findTable().orElseThrow(), step.from());
      } else if (operation.findTable().filter(staleTables::containsKey).isEmpty()) {
        applyOperation(operation, tables);
      }
    }
    PartialTable partial = before.partialTable();
    return before
        .withTables(tables)
        .withStaleTables(staleTables)
        .withPartialTable(partial != null && step.keepsLoadedRows(partial.name()) ? partial : null);
  }

  /**
   * Whether {@code operation} drops or truncates one of {@code tables}, or drops a family of it.
   */
  private boolean removesRows(Operation operation, Map<String, Boolean> tables) throws IOException {
    if (operation.findTable().filter(tables::containsKey).isEmpty()) {
      return false;
    }
    if (operation instanceof Operation.AlterTable alter) {
      return replica.findSchema(alter.schema().name()).stream()
          .flatMap(schema -> schema.families().stream())
          .anyMatch(family -> alter.schema().findFamily(family.name()).isEmpty());
    }
    return operation instanceof Operation.DropTable || operation instanceof Operation.TruncateTable;
  }

  private void applyOperation(Operation operation, Map<String, Boolean> tables) throws IOException {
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
    } else if (!Step.changesOneStore(operation) && !(operation instanceof Operation.StartMaster)) {
      throw new IllegalArgumentException("operation " + operation + " cannot be part of a step");
    }
  }

  StandbyState.Tombstones applyCells(
      List<FollowedTable> tables, StandbyState.Tombstones before, UnindexedPuts unindexedPuts)
      throws IOException {
    Settings settings = context.settings().get();
    LogRange log = input.getLog();
    long minFileRangeBytes =
        Math.min(settings.get(StandbySettings.BULK_LOAD_THRESHOLD) / 2, MIN_FILE_RANGE_BYTES);
    List<Callable<StandbyState.Tombstones>> calls = new ArrayList<>();
    for (FollowedTable table : tables) {
      TableRange.WriteMethod method = table.selectMethod(settings, replica, log, 1);
      // Each range adds an HFile to every store that it touches, so those ranges are larger.
      long rangeBytes =
          Math.max(
              minFileRangeBytes / (method == TableRange.WriteMethod.FILES ? 1 : 16),
              log.getRawBytes(table.name()) / settings.get(StandbySettings.LOAD_THREADS) + 1);
      // Each range decodes a block of every part, and the only block of a frame spans all rows.
      rangeBytes = Math.max(rangeBytes, log.sumLargestBlocks(table.name()));
      for (TableRange range : table.divideLog(log, rangeBytes, method)) {
        calls.add(() -> openRange(range, before).applyRange(unindexedPuts));
      }
    }
    return runRanges(calls, before);
  }

  private StandbyState.Tombstones reconcileStores(
      List<FollowedTable> tables, StandbyState.Tombstones before) throws IOException {
    List<Callable<StandbyState.Tombstones>> calls = new ArrayList<>();
    for (FollowedTable table : tables) {
      if (!step.listOperations(Operation.UncoverCells.class, table.name()).isEmpty()) {
        for (KeyRange rows : input.openImage(table.name()).divide(RECONCILED_RANGE_BYTES)) {
          TableRange range =
              new TableRange(
                  table.name(), table.destination(), rows, TableRange.WriteMethod.MUTATIONS);
          calls.add(() -> openRange(range, before).reconcileStores(context.clock()));
        }
      }
    }
    return runRanges(calls, before);
  }

  private TableStep openRange(TableRange range, StandbyState.Tombstones tombstones)
      throws IOException {
    return new TableStep(replica, input, range, tombstones, attempt, repairListener);
  }

  private StandbyState.Tombstones runRanges(
      List<Callable<StandbyState.Tombstones>> calls, StandbyState.Tombstones before)
      throws IOException {
    return IoFutures.callAll(calls, context.stepExecutor()).stream()
        .reduce(before, StandbyState.Tombstones::merge);
  }
}
