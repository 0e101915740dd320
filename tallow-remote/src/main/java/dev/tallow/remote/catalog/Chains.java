package dev.tallow.remote.catalog;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.TimedOperation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Computes what is restorable from a catalog's completed fulls and contiguous log. Nothing here is
 * stored, and only cuts order backups: start times never do.
 */
public final class Chains {
  private Chains() {}

  /**
   * A full whose content is intact and which a completed backup needs.
   *
   * @param window from the oldest completed backup on this anchor to the end of its contiguous log
   * @param tableGaps the parts of {@code window} in which a table is not restorable, by their start
   * @param netSegments the segments of the chain's log that restore only their ends
   */
  public record Chain(
      Backup anchor,
      long logFrom,
      Window window,
      List<TableGap> tableGaps,
      List<Segment> netSegments) {
    /** Lists the tables that are not restorable at {@code cut}. */
    public Set<String> listInvalidTables(long cut) {
      return tableGaps.stream()
          .filter(gap -> gap.contains(cut))
          .map(TableGap::table)
          .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Whether the chain restores the tables that {@code selection} accepts at {@code cut}. */
    public boolean restores(long cut, Predicate<String> selection) {
      return window.from() <= cut
          && cut <= window.to()
          && netSegments.stream().noneMatch(segment -> NetSegments.blocksCut(segment, cut))
          && listInvalidTables(cut).stream().noneMatch(selection);
    }

    /**
     * Whether the chain certainly restores each of its complete backups, without reading a page.
     */
    boolean restoresEveryBackup(CatalogState state) {
      return tableGaps.isEmpty()
          && netSegments.isEmpty()
          && Incrementals.findNewestBackup(state, anchor.id()).requireCut() <= window.to();
    }

    /** Whether the cuts at the end of {@code window} await a net segment's proof or backfill. */
    public boolean lacksProof() {
      return netSegments.stream().anyMatch(Segment::lacksProof);
    }

    /**
     * Lists the ranges of cuts at which the tables that {@code selection} accepts are restorable.
     */
    private List<Window> listWindows(Predicate<String> selection) {
      List<Window> windows = new ArrayList<>();
      long from = window.from();
      for (TableGap gap :
          tableGaps.stream().filter(other -> selection.test(other.table())).toList()) {
        if (from < gap.from()) {
          windows.add(new Window(from, gap.from() - 1));
        }
        from = Math.max(from, gap.to());
      }
      if (from <= window.to()) {
        windows.add(new Window(from, window.to()));
      }
      return NetSegments.removeOmittedCuts(windows, netSegments);
    }
  }

  /** Lists the chains, ordered by their anchors' cuts. */
  public static List<Chain> listChains(CatalogState catalog) {
    Map<String, Long> oldestCuts = new HashMap<>();
    catalog
        .backupPages()
        .forEach(page -> oldestCuts.merge(page.anchor(), page.firstCut(), Math::min));
    for (Backup backup : catalog.backups()) {
      if (backup.state() == Backup.State.COMPLETE) {
        oldestCuts.merge(backup.anchor(), backup.requireCut(), Math::min);
      }
    }
    CatalogState state =
        catalog.withEntries(
            condenseLog(catalog.log()), catalog.backups().stream().filter(Backup::isFull).toList());
    CatalogState tableFulls =
        state.withEntries(
            state.log(), state.backups().stream().filter(Backup::isUsableTableFull).toList());
    List<Chain> chains = new ArrayList<>();
    for (Backup backup : state.backups()) {
      Backup.Full full = backup.full();
      Long oldestCut = oldestCuts.get(backup.id());
      if (full != null && full.stored() != null && !full.damaged() && oldestCut != null) {
        long logFrom = full.stored().logFrom();
        long end =
            Math.min(findContiguousEnd(state, logFrom), Suspects.findProvenEnd(state, backup));
        if (end >= oldestCut) {
          List<TableGap> gaps = TableGap.listGaps(tableFulls, backup, end);
          chains.add(
              new Chain(
                  backup,
                  logFrom,
                  new Window(oldestCut, end),
                  gaps,
                  NetSegments.listNet(state, logFrom, end)));
        }
      }
    }
    chains.sort(Comparator.comparingLong(chain -> chain.anchor().requireCut()));
    return chains;
  }

  /** Joins the neighbours that limit no chain, so that each chain scans few entries. */
  private static List<Segment> condenseLog(List<Segment> log) {
    List<Segment> condensed = new ArrayList<>();
    int runStart = 0;
    for (int index = 0; index < log.size(); index++) {
      Segment segment = log.get(index);
      if (limitsChains(segment)) {
        condensed.add(segment);
        runStart = index + 1;
      } else if (index + 1 == log.size()
          || limitsChains(log.get(index + 1))
          || log.get(index + 1).from() != segment.to()) {
        condensed.add(Segment.ofIdle(log.get(runStart).from(), segment.to()));
        runStart = index + 1;
      }
    }
    return condensed;
  }

  private static boolean limitsChains(Segment segment) {
    boolean limits = segment.gap() != null || segment.isNet();
    for (TimedOperation timed : segment.operations()) {
      limits |= timed.operation() instanceof Operation.InvalidateTable;
    }
    return limits;
  }

  /** Returns the chain that a backup belongs to. */
  public static Optional<Chain> findChain(CatalogState state, Backup backup) {
    return listChains(state).stream()
        .filter(chain -> chain.anchor().id().equals(backup.anchor()))
        .findAny();
  }

  /** Lists the disjoint ranges of cuts at which every table is restorable, oldest first. */
  public static List<Window> listWindows(CatalogState state) {
    return mergeWindows(listChains(state));
  }

  private static List<Window> mergeWindows(List<Chain> chains) {
    List<Window> windows = new ArrayList<>();
    for (Window window :
        chains.stream()
            .flatMap(chain -> chain.listWindows(table -> true).stream())
            .sorted(Comparator.comparingLong(Window::from))
            .toList()) {
      int last = windows.size() - 1;
      if (last >= 0 && window.from() <= windows.get(last).to()) {
        windows.set(
            last,
            new Window(windows.get(last).from(), Math.max(window.to(), windows.get(last).to())));
      } else {
        windows.add(window);
      }
    }
    return windows;
  }

  /** Returns the window that ends at the recovery point. */
  public static Optional<Window> findNewestWindow(CatalogState state) {
    return findNewestWindow(listChains(state));
  }

  public static Optional<Window> findNewestWindow(List<Chain> chains) {
    return mergeWindows(chains).stream().reduce((older, newer) -> newer);
  }

  /**
   * Returns the newest chain that reaches the end of the log. Without one, a baseline is needed. It
   * may have table gaps there.
   */
  public static Optional<Chain> findLiveChain(CatalogState state) {
    return findLiveChain(listChains(state), state.logEnd());
  }

  public static Optional<Chain> findLiveChain(List<Chain> chains, long logEnd) {
    return chains.stream()
        .filter(chain -> chain.window().to() == logEnd)
        .reduce((older, newer) -> newer);
  }

  /**
   * Returns the chain that incrementals extend: the live chain, or an older one while only that has
   * no table gap at the end of the log. A table full that ran beside the live chain's anchor has
   * repaired only the older chain.
   */
  public static Optional<Chain> findCurrentChain(CatalogState state) {
    return findCurrentChain(listChains(state), state.logEnd());
  }

  public static Optional<Chain> findCurrentChain(List<Chain> chains, long logEnd) {
    List<Chain> intact =
        chains.stream().filter(chain -> chain.listInvalidTables(logEnd).isEmpty()).toList();
    return findLiveChain(intact, logEnd).or(() -> findLiveChain(chains, logEnd));
  }

  /**
   * Returns the greatest time up to which the log after {@code from} is contiguous and reproduces
   * every change. A result below {@link CatalogState#logEnd} is final.
   */
  public static long findReach(CatalogState state, long from) {
    long end = findContiguousEnd(state, from);
    List<TableGap> gaps = TableGap.listGaps(state, from, end, List.of());
    return gaps.isEmpty() ? end : gaps.get(0).from() - 1;
  }

  /** As {@link #findReach}, but the log may invalidate tables. */
  public static long findContiguousEnd(CatalogState state, long from) {
    long end = from;
    for (Segment segment : state.listLogEntries(from, Long.MAX_VALUE)) {
      if (segment.from() > end || segment.gap() != null) {
        break;
      }
      end = segment.to();
    }
    return end;
  }

  /** Plans a restore of {@code cut} from the newest chain that holds it, or refuses. */
  public static RestorePlan planRestore(TenantId tenant, CatalogState state, long cut) {
    return planRestore(tenant, state, cut, table -> true);
  }

  /**
   * As {@link #planRestore(TenantId, CatalogState, long)}; only the selected tables may be read.
   */
  public static RestorePlan planRestore(
      TenantId tenant, CatalogState state, long cut, Predicate<String> selection) {
    Chain chain =
        listChains(state).stream()
            .filter(candidate -> candidate.restores(cut, selection))
            .reduce((older, newer) -> newer)
            .orElseThrow(() -> new RefusedException(describeUnrestorable(tenant, state, cut)));
    return RestorePlan.of(tenant, state, chain.anchor(), cut);
  }

  /** Plans a restore of a completed backup's cut, or refuses. */
  public static RestorePlan planBackup(TenantId tenant, CatalogState state, String backupId) {
    Backup backup = requireBackup(tenant, state, backupId);
    if (backup.state() == Backup.State.SUSPECT) {
      throw new RefusedException(
          "backup %s is suspect and may hold wrong rows (see 'tallow events --tenant %s'); restore a complete backup, or add --allow-suspect"
              .formatted(backupId, tenant.name()));
    }
    if (backup.state() != Backup.State.COMPLETE) {
      throw new RefusedException(
          "backup %s is %s and cannot be restored; run 'tallow backup list %s' to find a complete one"
              .formatted(backupId, backup.state().name().toLowerCase(Locale.ROOT), tenant.name()));
    }
    return planRestore(tenant, state, backup.requireCut());
  }

  /** Plans a restore of the recovery point, or refuses. */
  public static RestorePlan planLatest(TenantId tenant, CatalogState state) {
    return planRestore(
        tenant, state, findNewestWindow(state).map(Window::to).orElse(state.logEnd()));
  }

  /** Plans a restore of the newest cut at which {@code table} is restorable, or refuses. */
  public static RestorePlan planLatestTable(TenantId tenant, CatalogState state, String table) {
    long cut =
        listChains(state).stream()
            .flatMap(chain -> chain.listWindows(table::equals).stream())
            .mapToLong(Window::to)
            .max()
            .orElse(state.logEnd());
    return planRestore(tenant, state, cut, table::equals);
  }

  public static Backup requireBackup(TenantId tenant, CatalogState state, String backupId) {
    return state
        .findBackup(backupId)
        .orElseThrow(
            () ->
                new RefusedException(
                    "tenant %s has no backup %s; run 'tallow backup list %1$s'"
                        .formatted(tenant.name(), backupId)));
  }

  private static Optional<String> describeTableGap(CatalogState state, long cut) {
    return listChains(state).stream()
        .filter(chain -> chain.restores(cut, table -> false))
        .flatMap(chain -> chain.tableGaps().stream())
        .filter(gap -> gap.contains(cut))
        .reduce((older, newer) -> newer)
        .map(
            gap ->
                "lies in a gap of table %s (%s); restore another table with --table"
                    .formatted(gap.table(), gap.cause()));
  }

  private static String describeUnrestorable(TenantId tenant, CatalogState state, long cut) {
    List<Window> windows = listWindows(state);
    Optional<String> suspicion = Suspects.describeSuspectCut(state, cut);
    if (windows.isEmpty() && suspicion.isPresent()) {
      return "tenant %s has no proven cut; %s %s"
          .formatted(tenant.name(), Instant.ofEpochMilli(cut), suspicion.get());
    }
    if (windows.isEmpty() && describeTableGap(state, cut).isPresent()) {
      return "tenant %s cannot be restored to %s, which %s"
          .formatted(tenant.name(), Instant.ofEpochMilli(cut), describeTableGap(state, cut).get());
    }
    if (windows.isEmpty()) {
      return "tenant %s has no restorable point because no full is complete; run 'tallow backup list %1$s'"
          .formatted(tenant.name());
    }
    String cause =
        state.listLogEntries(cut - 1, cut).stream()
            .map(Segment::gap)
            .filter(Objects::nonNull)
            .map(gap -> "lies in a gap (" + gap.message() + ")")
            .findAny()
            .or(() -> NetSegments.describeOmittedCut(state, cut))
            .or(() -> suspicion)
            .or(() -> describeTableGap(state, cut))
            .orElse(
                cut > state.logEnd()
                    ? "is after the end of the received log"
                    : cut < windows.get(0).from()
                        ? "is before the oldest backup"
                        : "lies in a gap that no full covers");
    return "tenant %s cannot be restored to %s, which %s; choose a time in %s"
        .formatted(
            tenant.name(),
            Instant.ofEpochMilli(cut),
            cause,
            windows.stream()
                .map(
                    window ->
                        Instant.ofEpochMilli(window.from())
                            + " to "
                            + Instant.ofEpochMilli(window.to()))
                .collect(Collectors.joining(", ")));
  }
}
