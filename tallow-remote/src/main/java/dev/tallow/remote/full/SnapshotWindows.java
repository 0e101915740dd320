package dev.tallow.remote.full;

import com.google.common.collect.Sets;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Checks a full's snapshots against the log of the time in which they were taken. */
final class SnapshotWindows {
  private SnapshotWindows() {}

  /** Returns the end of the log's last gap or invalidation; a useful snapshot starts there. */
  static long findLastBreak(CatalogState catalog) {
    long lastBreak = catalog.log().isEmpty() ? 0 : catalog.log().get(0).from();
    for (Segment segment : catalog.log()) {
      if (segment.gap() != null) {
        lastBreak = segment.to();
      }
      for (TimedOperation timed : segment.operations()) {
        if (timed.operation() instanceof Operation.InvalidateTable) {
          lastBreak = timed.commitTime();
        }
      }
    }
    return lastBreak;
  }

  /**
   * Whether the log breaks before the plan's cut. A later break does not restart a full: it would
   * never complete for a tenant whose log breaks more often than its snapshots can be read.
   */
  static boolean isBroken(FullState.Plan plan, CatalogState catalog) {
    return Chains.findReach(catalog, plan.logFrom()) < Math.min(plan.cut(), catalog.logEnd());
  }

  /**
   * Lists the tables that exist at the cut, but that neither a snapshot nor the log creates. A
   * listing misses a table that is being truncated, and a snapshot does not count if its table
   * began to keep more cells in its window. Other DDL needs no new snapshot, because a restore
   * rebuilds a created, truncated or altered table's new content from the log. A table full also
   * lacks the tables that were invalidated after its request.
   */
  static Set<String> listUncoveredTables(
      Backup backup, FullState state, FullState.Plan plan, CatalogState log) {
    Set<String> covered = new HashSet<>();
    state.tables().forEach(table -> covered.add(table.getName()));
    Set<String> changed = new TreeSet<>();
    for (Operation operation : listOperations(log, plan.logFrom(), plan.cut())) {
      if (operation instanceof Operation.CreateTable create) {
        covered.add(create.schema().name());
      } else if (operation instanceof Operation.DropTable drop) {
        covered.add(drop.table());
      } else if (operation instanceof Operation.TruncateTable truncate) {
        changed.add(truncate.table());
      } else if (operation instanceof Operation.AlterTable alter) {
        changed.add(alter.schema().name());
      } else if (operation instanceof Operation.SetTableEnabled set) {
        changed.add(set.table());
      }
    }
    changed.removeAll(covered);
    for (TableProgress table : state.tables()) {
      if (!table.parts().isEmpty() && hasDdl(log, table, table.cut())) {
        changed.add(table.getName());
      }
      for (Operation operation : listOperations(log, table.logFrom(), table.cut())) {
        // A restore would apply the earlier rules to a snapshot that may follow the change.
        if (operation instanceof Operation.UncoverCells uncover
            && uncover.table().equals(table.getName())) {
          changed.add(uncover.table());
        }
      }
    }
    if (plan.tables() != null) {
      changed.retainAll(plan.tables());
      changed.addAll(Sets.difference(listInvalidTables(backup, log, plan.cut()), plan.tables()));
    }
    return changed;
  }

  /**
   * Whether an operation on all of the table's rows lies between its first snapshot's {@code
   * logFrom} and {@code end}.
   */
  static boolean hasDdl(CatalogState log, TableProgress table, long end) {
    return listOperations(log, table.getFirstLogFrom(), end).stream()
        .filter(operation -> operation.findTable().filter(table.getName()::equals).isPresent())
        .anyMatch(operation -> !(operation instanceof Operation.PurgeTombstones));
  }

  /** Lists the tables that a table full must hold to make {@code cut} restorable. */
  static Set<String> listInvalidTables(Backup tableFull, CatalogState catalog, long cut) {
    return Chains.findChain(catalog, tableFull)
        .map(chain -> chain.listInvalidTables(cut))
        .orElse(Set.of());
  }

  static List<Operation> listOperations(CatalogState catalog, long from, long to) {
    return catalog.listSegments(from, to).stream()
        .flatMap(segment -> segment.operations().stream())
        .filter(timed -> timed.commitTime() > from && timed.commitTime() <= to)
        .map(TimedOperation::operation)
        .toList();
  }
}
