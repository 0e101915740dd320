package dev.tallow.tests.simulation;

import dev.tallow.common.model.Operation;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TimedOperation;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.tests.simulation.PrimaryTable.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** The invariants of {@link PrimarySimulation}. */
final class PrimaryChecks {
  /** False once a site was rolled back or promoted, which may lose writes or leave two writable. */
  boolean isPlanned = true;

  /** The process that activates a promotion of the remote site, while it does. */
  SimulatedProcess promotingProcess;

  boolean mustRemoteStayWritable;
  boolean hasOfflineTerm;

  /** The writes that a rejoin has saved as side history. */
  final Set<Long> savedWriteIds = new TreeSet<>();

  /** The terms whose primary was writable, and then returned to an earlier term. */
  final Set<Term> lostActivations = new HashSet<>();

  final Map<String, Site> fullSites = new HashMap<>();

  private final PrimarySimulation simulation;
  private final PrimaryTable acknowledged = new PrimaryTable();
  private final List<Entry> entries = new ArrayList<>();

  /**
   * What one operation of the catalog's log stands for.
   *
   * @param change null for a baseline
   * @param table the site's content afterwards
   */
  record Entry(Change change, PrimaryTable table) {}

  PrimaryChecks(PrimarySimulation simulation) {
    this.simulation = simulation;
  }

  /** Returns the name under which the log refers to the entry. */
  String recordEntry(Change change, PrimaryTable table) {
    entries.add(new Entry(change, table.copy()));
    return Integer.toString(entries.size() - 1);
  }

  List<Entry> listEntries(Segment segment) {
    return segment.operations().stream()
        .map(TimedOperation::operation)
        .filter(Operation.TruncateTable.class::isInstance)
        .map(operation -> entries.get(Integer.parseInt(operation.findTable().orElseThrow())))
        .toList();
  }

  void require(boolean condition, String invariant, Object details) {
    if (!condition) {
      simulation.scheduler.recordFailure(
          new AssertionError(invariant + " is violated: " + details));
    }
  }

  void checkWrite(PrimarySiteModel model, Change change) {
    if (isPlanned) {
      acknowledged.applyChange(
          change.kind() == PrimaryTable.Kind.PURGE
              ? change.withSequenceId(Long.MAX_VALUE)
              : change);
      require(
          model.table.writeIds().equals(acknowledged.writeIds())
              && model.table.scanRows().equals(acknowledged.scanRows()),
          "NoWriteIsLost",
          model.opened);
      require(
          change.kind() != PrimaryTable.Kind.PUT
              || change.timestamp() == 1
              || Long.valueOf(change.id()).equals(model.table.scanRows().get(change.row())),
          "NewPutIsVisible",
          change);
    }
  }

  void checkCall(SimulatedProcess process, Site site) {
    require(
        site != Site.SOURCE || !process.equals(promotingProcess),
        "PromotionIgnoresSource",
        "the source was called");
  }

  /** Runs just before the site's regions open with {@code next}. */
  void checkRoleChange(PrimarySiteModel model, SiteRecord next) {
    if (next.role() != SiteRole.PRIMARY) {
      require(model.site != Site.REMOTE || !mustRemoteStayWritable, "PromotionIgnoresSource", next);
      return;
    }
    Term term = next.term();
    require(
        !isPlanned || !simulation.sites.get(model.site.getOther()).isWritable(),
        "OnePrimary",
        next);
    require(
        !hasOfflineTerm || model.site != Site.SOURCE || term.cause() != Term.Cause.RECOVERY,
        "OfflineTermNeedsAcceptance",
        next);
    if (term.cause() == Term.Cause.SWITCHOVER && !model.isWritable()) {
      CatalogState state = simulation.readCatalog();
      if (state.controls().getPrimary().getTerm().equals(term)) {
        if (lostActivations.contains(term)) {
          simulation.scheduler.count("repeated activation");
          require(
              state.listSegments(term.boundaryTime(), Long.MAX_VALUE).stream()
                  .anyMatch(segment -> segment.gap() != null),
              "LostActivationIsReported",
              next);
        }
        findImage(state)
            .ifPresent(
                image ->
                    require(
                        model.table.writeIds().containsAll(image.writeIds()),
                        "SwitchoverActivatesCompleteSite",
                        next));
      }
    }
  }

  /** Runs before the applier replaces the site's content. */
  void checkReload(PrimarySiteModel model, CatalogState state) {
    Set<Long> onlyHere = new TreeSet<>(model.table.writeIds());
    onlyHere.removeAll(savedWriteIds);
    for (Segment segment : state.log()) {
      listEntries(segment).forEach(entry -> onlyHere.removeAll(entry.table().writeIds()));
    }
    require(onlyHere.isEmpty(), "OnlyCopySurvives", onlyHere);
  }

  /** Replays the log, checks every cut, and returns its last one unless a gap has ended it. */
  Optional<PrimaryTable> findImage(CatalogState state) {
    PrimaryTable image = null;
    for (Segment segment : state.log()) {
      if (segment.gap() != null) {
        image = null;
      }
      for (Entry entry : listEntries(segment)) {
        if (entry.change() == null) {
          image = entry.table().copy();
        } else if (image != null) {
          image.applyChange(entry.change());
          require(
              image.writeIds().equals(entry.table().writeIds())
                  && image.scanRows().equals(entry.table().scanRows()),
              "LogIsExact",
              entry.change());
        }
      }
    }
    return Optional.ofNullable(image);
  }

  /**
   * A full that a new term restarts gets its site here, so this follows each coordinator's step.
   */
  void checkFullSites(CatalogState state) {
    Site primary = state.controls().getPrimary().getPrimarySite();
    for (Backup full : state.listRunningFulls()) {
      require(
          fullSites.computeIfAbsent(full.id(), id -> primary) == primary,
          "FullHasOneSite",
          full.id());
    }
  }

  void checkCatalog(CatalogState state) {
    findImage(state);
    checkFullSites(state);
    PrimaryRecord record = state.controls().getPrimary();
    for (Term term : record.terms()) {
      long boundary = term.boundaryTime();
      require(
          term.cause() != Term.Cause.SWITCHOVER
              || (record.isTentative() && term.equals(record.getTerm()))
              || state.listSegments(boundary - 1, boundary).stream()
                  .flatMap(segment -> segment.operations().stream())
                  .anyMatch(timed -> timed.operation() instanceof Operation.InvalidateTable),
          "OrderedTableIsInvalidated",
          term);
    }
  }

  /** Runs when faults, commands and writes have long ended. */
  void checkSettled(CatalogState state) {
    Site primary = state.controls().getPrimary().getPrimarySite();
    PrimarySiteModel writable = simulation.sites.get(primary);
    PrimarySiteModel standby = simulation.sites.get(primary.getOther());
    require(
        writable.isWritable() && standby.opened.role() == SiteRole.STANDBY,
        "RolesSettle",
        List.of(state.controls().getPrimary(), writable.opened, standby.opened));
    Map<Integer, Long> rows = writable.table.scanRows();
    require(
        findImage(state).map(PrimaryTable::scanRows).equals(Optional.of(rows))
            && standby.table.scanRows().equals(rows),
        "CopiesConverge",
        List.of(state.controls().getPrimary(), state.standby()));
  }
}
