package dev.tallow.remote.catalog;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import java.util.ArrayList;
import java.util.List;

/**
 * The cuts in {@code [from, to)} at which one table of a chain is not restorable.
 *
 * @param to the cut of the table full that ends the gap; {@link Long#MAX_VALUE} until there is one
 */
public record TableGap(String table, long from, long to, String cause) {
  /** The cause of the gap of a full's incomplete table. */
  public static final String UNREADABLE_CAUSE = "the source could not read some of its rows";

  public boolean contains(long cut) {
    return from <= cut && cut < to;
  }

  /** Lists the gaps of a stored full's chain that begin by {@code to}. */
  public static List<TableGap> listGaps(CatalogState state, Backup anchor, long to) {
    long from = anchor.findStored().orElseThrow().logFrom();
    List<Backup> tableFulls = state.listTableFulls(anchor.id());
    List<TableGap> gaps = new ArrayList<>();
    for (String table : anchor.listIncompleteTables()) {
      gaps.add(new TableGap(table, from, findEnd(table, from, tableFulls), UNREADABLE_CAUSE));
    }
    gaps.addAll(listGaps(state, from, to, tableFulls));
    return gaps;
  }

  /**
   * Lists the gaps that begin in {@code (from, to]}, by their start. Only a table full ends a gap:
   * the log's own drop or creation of an invalidated table may have rolled back.
   *
   * @param tableFulls ordered by cut
   */
  static List<TableGap> listGaps(CatalogState state, long from, long to, List<Backup> tableFulls) {
    List<TableGap> gaps = new ArrayList<>();
    for (Segment segment : state.log()) {
      for (TimedOperation timed : segment.operations()) {
        long time = timed.commitTime();
        if (timed.operation() instanceof Operation.InvalidateTable invalidation
            && time > from
            && time <= to) {
          long end = findEnd(invalidation.table(), time, tableFulls);
          gaps.add(new TableGap(invalidation.table(), time, end, invalidation.cause()));
        }
      }
    }
    return gaps;
  }

  private static long findEnd(String table, long time, List<Backup> tableFulls) {
    return tableFulls.stream()
        .flatMap(full -> full.findStored().stream())
        .filter(stored -> stored.logFrom() >= time && stored.covers(table))
        .filter(stored -> !stored.incompleteTables().contains(table))
        .mapToLong(Backup.Stored::cut)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
