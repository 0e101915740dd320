package dev.tallow.remote.standby;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.StandbyState;
import java.util.Optional;

/** Decides whether a promotion enables a stale table, to which the standby applies no operation. */
final class StaleTableState {
  private StaleTableState() {}

  /**
   * Returns false only if the log shows that the source kept {@code table} disabled up to {@code
   * cut}. HBase also disables a table before it drops, truncates or restores it.
   */
  static boolean isEnabled(
      CatalogState state, StandbyState.Replica content, String table, long cut) {
    long staleTime = content.staleTables().getOrDefault(table, 0L);
    if (staleTime == 0 || Chains.findContiguousEnd(state, staleTime) < cut) {
      return true;
    }
    boolean enabled = content.tables().getOrDefault(table, true);
    for (TimedOperation timed : Step.listOperations(state, staleTime, cut).toList()) {
      Operation operation = timed.operation();
      if (operation.findTable().equals(Optional.of(table))) {
        enabled =
            operation instanceof Operation.SetTableEnabled set
                ? set.enabled()
                : enabled
                    || operation instanceof Operation.DropTable
                    || operation instanceof Operation.TruncateTable;
      }
    }
    return enabled;
  }
}
