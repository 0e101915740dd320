package dev.tallow.tests.simulation;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.RestorePlan;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P1: each completed backup, and any time in a window, restores a prefix of each row's history that
 * holds every write acknowledged before the cut and none begun after it. A cut never changes.
 */
final class ExactRestore extends Invariant {
  private static final int MAX_NEW_BACKUPS_PER_CHECK = 2;

  private final Map<String, List<Cell>> contentByCut = new HashMap<>();
  private final Set<String> checkedBackups = new HashSet<>();
  private final Map<TenantId, Set<Window>> netRanges = new HashMap<>();

  ExactRestore(Simulation simulation) {
    super("P1", simulation);
  }

  @Override
  void forgetRepository() {
    contentByCut.clear();
    netRanges.clear();
  }

  @Override
  void check(TenantId tenant, CatalogState state) throws IOException {
    List<Backup> complete =
        state.backups().stream().filter(backup -> backup.state() == Backup.State.COMPLETE).toList();
    if (complete.isEmpty()) {
      return;
    }
    int newCount = 0;
    for (Backup backup : complete) {
      if (checkedBackups.add(backup.id())
          && (backup.isFull() || newCount++ < MAX_NEW_BACKUPS_PER_CHECK)) {
        checkCut(tenant, state, backup.requireCut());
        scheduler.count(backup.isFull() ? "restored full" : "restored incremental");
      }
    }
    checkCut(tenant, state, scheduler.drawElement(complete).requireCut());
    checkNetSegments(tenant, state);
    Window window = scheduler.drawElement(Chains.listWindows(state));
    checkCut(tenant, state, scheduler.random.nextLong(window.from(), window.to() + 1));
  }

  /** The end of a net segment restores at once, and the times inside it once it is backfilled. */
  private void checkNetSegments(TenantId tenant, CatalogState state) throws IOException {
    Set<Window> ranges = netRanges.computeIfAbsent(tenant, id -> new LinkedHashSet<>());
    for (Window range : List.copyOf(ranges)) {
      long cut = scheduler.random.nextLong(range.from() + 1, range.to() + 1);
      if (isRestorable(state, cut)
          && NetSegments.findFirst(state, range.from(), range.to()).isEmpty()) {
        checkCut(tenant, state, cut);
        checkCut(tenant, state, range.to());
        ranges.remove(range);
        scheduler.count("restored backfilled cut");
      }
    }
    for (Segment segment : state.log()) {
      require(
          !segment.omitsCut(segment.to() - 1) || !isRestorable(state, segment.to() - 1),
          "a cut inside %s is restorable",
          segment);
      if (segment.isNet() && isRestorable(state, segment.to())) {
        ranges.add(new Window(segment.from(), segment.to()));
        checkCut(tenant, state, segment.to());
        if (segment.isPending()) {
          simulation.maybeLowerTenantCap();
        }
        scheduler.count(
            segment.isPending() ? "restored net cut" : "restored net cut after backfill loss");
      }
    }
  }

  private static boolean isRestorable(CatalogState state, long cut) {
    return Chains.listWindows(state).stream()
        .anyMatch(window -> window.from() <= cut && cut <= window.to());
  }

  private void checkCut(TenantId tenant, CatalogState state, long cut) throws IOException {
    RestorePlan plan =
        scheduler.scenario.bug().wrapPlan(Chains.planRestore(tenant, state, cut), state);
    List<Cell> cells = requireExactRestore(plan);
    List<Cell> lastWrites =
        NamespaceHistory.listVisible(cells).stream()
            .filter(cell -> !NamespaceHistory.isOwnColumn(cell))
            .toList();
    List<Cell> earlier = contentByCut.putIfAbsent(tenant + "/" + cut, lastWrites);
    require(earlier == null || earlier.equals(lastWrites), "cut %d of %s changed", cut, tenant);
  }
}
