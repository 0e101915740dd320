package dev.tallow.remote.standby;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Applies one table's log to a private copy of its standby, by the applier's rules.
 *
 * @param state pinned, with the whole log that is applied
 * @param replica holds the copy, under the name {@code table}
 */
public record LogReplay(
    StandbyContext context, CatalogState state, StandbyReplica replica, String table) {
  /** Lists the operations on {@code table} in {@code (from, to]}. */
  public static List<Operation> listOperations(
      CatalogState state, String table, long from, long to) {
    return Step.listOperations(state, from, to)
        .map(TimedOperation::operation)
        .filter(operation -> operation.findTable().equals(Optional.of(table)))
        .toList();
  }

  /**
   * Advances a copy that holds the log up to {@code from}, and any part of {@code (from, to]}, to
   * {@code cut}. The table must have no operations in that log but purges. Returns the bounds of
   * the copy's tombstones, which {@code tombstones} has for {@code to}.
   */
  public StandbyState.Tombstones applyLog(
      long from, long to, long cut, StandbyState.Tombstones tombstones) throws IOException {
    // The index of masked puts is the standby's, and has changed since.
    UnindexedPuts unindexedPuts = new UnindexedPuts(context, from);
    StandbyState.Tombstones replayed =
        applyStep(from, to, Attempt.REPLAY_AFTER_REPAIR, tombstones, unindexedPuts);
    return applyStep(to, cut, Attempt.FIRST, replayed, unindexedPuts);
  }

  private StandbyState.Tombstones applyStep(
      long from,
      long to,
      Attempt attempt,
      StandbyState.Tombstones tombstones,
      UnindexedPuts unindexedPuts)
      throws IOException {
    if (to <= from) {
      return tombstones;
    }
    Step step = new Step(from, to, listOperations(state, table, from, to));
    StandbyState.Replica content = StandbyState.Replica.NONE.withTables(Map.of(table, true));
    try (StepInput input = new StepInput(context, state, step)) {
      return new StepApplier(context, replica, input, attempt, () -> {})
          .applyCells(
              FollowedTable.listChanged(content, step, input.getLog()), tombstones, unindexedPuts);
    }
  }
}
