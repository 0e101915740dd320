package dev.tallow.remote.restore;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Window;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A drop or truncation in a tenant's log.
 *
 * @param type {@code drop_table}, {@code truncate_table} or {@code drop_namespace}
 * @param restoreTime the last cut before the operation, or null if that cut is not restorable
 */
public record DestructiveOperation(
    long time, String type, @Nullable String table, @Nullable Long restoreTime) {
  /** Lists the operations of the retained log, oldest first. */
  public static List<DestructiveOperation> listOperations(CatalogState state) {
    List<Window> windows = Chains.listWindows(state);
    List<DestructiveOperation> result = new ArrayList<>();
    for (Segment segment : state.log()) {
      for (TimedOperation timed : segment.operations()) {
        long time = timed.commitTime();
        boolean restorable =
            windows.stream().anyMatch(window -> window.from() < time && time - 1 <= window.to());
        Long restoreTime = restorable ? time - 1 : null;
        if (timed.operation() instanceof Operation.DropTable drop) {
          result.add(new DestructiveOperation(time, "drop_table", drop.table(), restoreTime));
        } else if (timed.operation() instanceof Operation.TruncateTable truncate) {
          result.add(
              new DestructiveOperation(time, "truncate_table", truncate.table(), restoreTime));
        } else if (timed.operation() instanceof Operation.DropNamespace) {
          result.add(new DestructiveOperation(time, "drop_namespace", null, restoreTime));
        }
      }
    }
    return result;
  }
}
