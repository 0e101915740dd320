package dev.tallow.remote.primary;

import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Event;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Fencing;
import dev.tallow.remote.catalog.Fencing.DeposedPrimary;
import dev.tallow.remote.catalog.Fencing.Stage;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link DeposedPrimary} of a tenant, from which each promotion reports its loss. */
public final class DeposedPrimaries {
  private DeposedPrimaries() {}

  /**
   * What the primary held when it became that.
   *
   * @param syncPoint zero if it is unknown
   * @param drain that of the other site; null if none was started
   */
  public record LossBound(long syncPoint, @Nullable Drain drain) {}

  /** Returns the bound of the change that made the present primary that. No request changes it. */
  public static LossBound computeLossBound(Controls controls) {
    Term term = controls.getPrimary().listUninterruptedTerms().get(0);
    if (term.cause() == Term.Cause.SWITCHOVER) {
      return new LossBound(
          term.boundaryTime(), Drain.REQUESTED.withDrainedTime(term.boundaryTime()));
    }
    DeposedPrimary deposed = findDeposed(controls).orElse(null);
    if (deposed != null) {
      return new LossBound(deposed.syncPoint(), deposed.drain());
    }
    // Before format 6, only the request has the sync point.
    Switchover last = controls.switchover();
    return new LossBound(last == null || last.copy() == null ? 0 : last.copy().syncPoint(), null);
  }

  private static Optional<DeposedPrimary> findDeposed(Controls controls) {
    long termNumber = controls.getPrimary().listUninterruptedTerms().get(0).number();
    return Optional.ofNullable(controls.getFencing().deposed())
        .filter(deposed -> deposed.termNumber() == termNumber);
  }

  /** Keeps the bound of a forced term from before format 6, whose request is being replaced. */
  static void keepEarlierBound(CatalogUpdate update) {
    Controls controls = update.getState().controls();
    PrimaryRecord record = controls.getPrimary();
    Term term = record.listUninterruptedTerms().get(0);
    if (term.cause().isForced() && findDeposed(controls).isEmpty()) {
      DeposedPrimary deposed =
          createDeposed(update, term, computeLossBound(controls).syncPoint(), null);
      setDeposed(update, deposed);
      if (record.secondaryRole() == SiteRole.STANDBY) {
        recordRejoin(update);
      }
    }
  }

  /**
   * Records the site that the forced {@code term} leaves out. It follows state {@code previous}.
   */
  static void recordForcedTerm(CatalogUpdate update, CatalogState previous, Term term) {
    LossBound bound =
        term.cause() == Term.Cause.PROMOTION
            ? computeBoundOfSite(previous, term.primary())
            : new LossBound(0, null);
    setDeposed(update, createDeposed(update, term, bound.syncPoint(), bound.drain()));
    if (term.primary() == Site.SOURCE) {
      updateFencing(update, fencing -> fencing.keepOfflineWrites(term.boundaryTime()));
    }
  }

  /** Gives the term that has just begun the bound of the same primary in {@code earlier}. */
  static void keepLossBound(CatalogUpdate update, Controls earlier) {
    LossBound bound = computeLossBound(earlier);
    Term term = TermChanges.getRecord(update).getTerm();
    setDeposed(
        update,
        createDeposed(update, term, bound.syncPoint(), bound.drain())
            .withLeadEndTime(findLeadEndTime(earlier)));
  }

  private static LossBound computeBoundOfSite(CatalogState state, Site site) {
    Controls controls = state.controls();
    PrimaryRecord record = controls.getPrimary();
    if (record.isChangingSite() && record.getTerm().cause() == Term.Cause.SWITCHOVER) {
      // Both sites have the drained log, and only the new primary can have more.
      return site == record.getPrimarySite()
          ? computeLossBound(controls)
          : new LossBound(record.getLogBoundary(), null);
    }
    Optional<Switchover.Copy> copy = controls.findPendingSwitchover().map(Switchover::copy);
    if (site != record.getPrimarySite() && record.admitsApplier() && copy.isPresent()) {
      Drain drain = state.standby().drain();
      return new LossBound(
          copy.get().syncPoint(), drain != null && drain.hasStarted() ? drain : null);
    }
    // A site that is still deposed has its own writes, and lacks only those of its successor.
    return new LossBound(
        findDeposed(controls)
            .filter(deposed -> deposed.site() == site && deposed.stage() != Stage.REJOINED)
            .map(DeposedPrimary::syncPoint)
            .orElse(0L),
        null);
  }

  /** A {@code drain} that has started keeps its fence, and any other gets a new one. */
  private static DeposedPrimary createDeposed(
      CatalogUpdate update, Term term, long syncPoint, @Nullable Drain drain) {
    long fence =
        drain != null && drain.hasStarted()
            ? drain.startTime()
            : update.getState().controls().selectFenceNumber(update.getTime());
    Drain ended = new Drain(fence, drain == null ? 0 : drain.drainedTime(), term.boundaryTime());
    return new DeposedPrimary(
        term.number(), term.primary().getOther(), syncPoint, ended, Stage.AWAITS_ROLE, 0);
  }

  private static void setDeposed(CatalogUpdate update, DeposedPrimary deposed) {
    updateFencing(
        update, fencing -> fencing.withDeposed(deposed).withLastFence(deposed.drain().startTime()));
  }

  /**
   * Gives the id that takes over from a branch the bound of that branch's promotion. The branch's
   * own fence stays until the source has its role.
   */
  public static void inheritBranch(CatalogUpdate update, long syncPoint, @Nullable Drain drain) {
    Term term = TermChanges.getRecord(update).getTerm();
    DeposedPrimary deposed = createDeposed(update, term, syncPoint, drain);
    updateFencing(update, fencing -> Fencing.NONE.withDeposed(deposed.withStage(Stage.HAS_ROLE)));
  }

  static void recordLeadEndTime(CatalogUpdate update, long time) {
    updateFencing(
        update, fencing -> fencing.updateDeposed(deposed -> deposed.withLeadEndTime(time)));
  }

  /** Returns {@link DeposedPrimary#leadEndTime} for the present primary, or zero. */
  public static long findLeadEndTime(Controls controls) {
    return findDeposed(controls).map(DeposedPrimary::leadEndTime).orElse(0L);
  }

  /** The new primary was rolled back, so the catalog does not know what it holds. */
  static void forgetSyncPoint(CatalogUpdate update) {
    updateFencing(update, fencing -> fencing.updateDeposed(deposed -> deposed.withSyncPoint(0)));
  }

  /** A rejoin proves that the site has stopped its writes, also if its capture has not run. */
  static void recordRejoin(CatalogUpdate update) {
    updateFencing(
        update,
        fencing ->
            fencing
                .discardOfflineWrites()
                .updateDeposed(
                    deposed -> deposed.withStage(Stage.REJOINED).withLateDrain(update.getTime())));
  }

  /** Whether {@link #recordRole} has work. */
  public static boolean awaitsDrain(Controls controls) {
    DeposedPrimary deposed = controls.getFencing().deposed();
    return deposed != null
        && (deposed.stage() == Stage.AWAITS_ROLE || deposed.drain().drainedTime() == 0);
  }

  /**
   * Records that both sites have their roles in {@code record}. No write of the deposed site is
   * then running, so a barrier that starts now covers them all.
   */
  static void recordRole(PrimaryCoordinator coordinator, PrimaryRecord record) throws IOException {
    TenantCatalog catalog = coordinator.catalog();
    Site site = record.getPrimarySite().getOther();
    OptionalLong barrier =
        coordinator
            .sites()
            .apply(site)
            .pollBarrier(
                catalog.getTenant(), record.toSiteRecord(catalog.getTenant(), site).toString());
    catalog.updateControls(
        controls ->
            controls.getPrimary().equals(record)
                ? controls.updateFencing(
                    fencing -> fencing.updateDeposed(deposed -> addRole(deposed, barrier)))
                : controls);
  }

  private static DeposedPrimary addRole(DeposedPrimary deposed, OptionalLong barrier) {
    DeposedPrimary fenced =
        deposed.stage() == Stage.AWAITS_ROLE ? deposed.withStage(Stage.HAS_ROLE) : deposed;
    return barrier.isPresent() ? fenced.withLateDrain(barrier.getAsLong()) : fenced;
  }

  /**
   * Records the period of the source's offline term, if {@code view} shows one while the log is the
   * remote site's. The source can invent it, so no log is deleted, and a restore by id still works.
   */
  static void recordOfflineTerm(CatalogUpdate update, SiteView view) {
    PrimaryRecord record = TermChanges.getRecord(update);
    Term offline = view.findOfflineTerm().orElse(null);
    if (offline == null || record.getPrimarySite() != Site.REMOTE) {
      return;
    }
    long from = Math.max(offline.boundaryTime(), record.getLogBoundary());
    if (update.getState().controls().getFencing().findOfflinePeriod(from + 1).isEmpty()) {
      update.addEvent(
          Event.Type.PRIMARY_CHANGED,
          "the source was promoted offline at %s; later cuts of the remote site lack its writes"
              .formatted(Instant.ofEpochMilli(from)));
    }
    long to = Math.max(update.getTime(), from + 2);
    updateFencing(update, fencing -> fencing.withOfflinePeriod(from, to));
  }

  private static void updateFencing(CatalogUpdate update, UnaryOperator<Fencing> change) {
    update.setControls(update.getState().controls().updateFencing(change));
  }
}
