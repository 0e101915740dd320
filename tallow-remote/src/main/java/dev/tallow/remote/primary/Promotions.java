package dev.tallow.remote.primary;

import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.primary.Switchover;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.ClockLead;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Optional;

/**
 * Promotes a site of a tenant that has a {@link PrimaryRecord}. That is a switchover, which is
 * forced if it cannot complete. It then continues like a first promotion: the applier starts a
 * {@link Drain}, and brings the copy as far as the repository allows.
 */
public final class Promotions {
  private Promotions() {}

  /** Throws {@link RefusedException} if {@code target} has nothing to promote. */
  public static void checkRequest(
      TenantId tenant, CatalogState state, Site target, boolean keepsCopy) {
    if (isStandby(state.controls().getPrimary(), target)) {
      StandbyControl.checkPromotable(tenant, state, keepsCopy);
    } else if (!keepsCopy
        && state.controls().getPrimary().getPrimarySite() != target
        && state.controls().getPrimary().secondaryRole() == SiteRole.FENCED) {
      throw new RefusedException(
          "the %s site of tenant %s is fenced, and lacks the primary's later writes; add --keep-copy to promote it as it is"
              .formatted(target, tenant.name()));
    }
  }

  /** Returns {@code tenant}, or the origin of a branch whose sites already have records. */
  public static TenantId selectTenant(Catalog catalog, TenantId tenant) throws IOException {
    Failover failover = catalog.findControls(tenant).failover();
    return failover != null
            && failover.isActive()
            && catalog.listTenants().contains(failover.origin())
            && catalog.findControls(failover.origin()).primary() != null
        ? failover.origin()
        : tenant;
  }

  /** Replaces any other pending request. A repeated one starts no second drain. */
  public static void requestPromotion(
      CatalogUpdate update, TenantId tenant, Site target, boolean keepsCopy) {
    CatalogState state = update.getState();
    checkRequest(tenant, state, target, keepsCopy);
    Controls controls = state.controls();
    Switchover pending =
        controls.findPendingSwitchover().filter(request -> request.target() == target).orElse(null);
    if (pending == null || !pending.isForced()) {
      DeposedPrimaries.keepEarlierBound(update);
      maybeCancelDrain(update, target);
      Switchover request = pending == null ? Switchover.create(target, 0) : pending;
      update.setControls(
          update
              .getState()
              .controls()
              .withSwitchover(
                  request.withForcedDeadline(update.getTime() + Drain.TIMEOUT.toMillis())));
      setStandby(update, update.getState().standby().withPromotionCancelled());
    }
    PrimaryRecord record = TermChanges.getRecord(update);
    if (record.getPrimarySite() == target) {
      // This also ends the fence of a promotion that the repository has lost.
      update.setControls(
          update
              .getState()
              .controls()
              .updateFencing(fencing -> fencing.withLastFence(update.getTime())));
    } else if (keepsCopy && record.secondaryRole() == SiteRole.STANDBY) {
      setStandby(update, requestLastLog(update.getState().standby().withLoadsSkipped()));
    }
  }

  /** A site that is being drained still has every write, so it needs no forced term. */
  private static void maybeCancelDrain(CatalogUpdate update, Site target) {
    PrimaryRecord record = TermChanges.getRecord(update);
    if (record.getPrimarySite() == target
        ? record.phase() == PrimaryRecord.Phase.DRAINING
        : record.isTentative()) {
      TermChanges.cancelSwitchover(
          update, new SecureRandom().nextLong(), "an operator promoted the drained site");
    }
  }

  private static StandbyState requestLastLog(StandbyState standby) {
    return standby.promotionRequested()
        ? standby
        : standby.withDrain(Drain.REQUESTED).withPromotionRequested();
  }

  /** A promotion of the source that has waited for the remote site's activation begins now. */
  static void maybeRestartTimeout(CatalogUpdate update) {
    if (TermChanges.getRecord(update).getPrimarySite() == Site.REMOTE) {
      TermChanges.updateSwitchover(
          update,
          request ->
              request.isForced() && request.target() == Site.SOURCE && !request.hasDrainStarted()
                  ? request.withForcedDeadline(update.getTime() + Drain.TIMEOUT.toMillis())
                  : request);
    }
  }

  private static boolean isStandby(PrimaryRecord record, Site site) {
    return record.getPrimarySite() != site && record.admitsApplier();
  }

  /** Whether a switchover to {@code request}'s target has completed its drain, or still can. */
  static boolean mayDrain(TenantId tenant, CatalogState state, Switchover request, long now) {
    PrimaryRecord record = state.controls().getPrimary();
    if (record.getPrimarySite() == request.target()) {
      return record.phase() != PrimaryRecord.Phase.ACTIVATING
          || now <= request.deadline()
          || record.getTerm().cause() != Term.Cause.SWITCHOVER;
    }
    if (state.standby().promotionRequested() || state.controls().hold() != null) {
      return false;
    }
    if (record.phase() == PrimaryRecord.Phase.ACTIVATING
        && record.secondaryRole() == SiteRole.STANDBY
        && !request.hasDrainStarted()) {
      // The primary may be taking writes, whose log is accepted only after the activation. The
      // source could prolong its own for ever, so only the remote site's outlasts the deadline.
      return now <= request.deadline()
          || (record.isChangingSite() && record.getPrimarySite() == Site.REMOTE);
    }
    return now <= request.deadline()
        && (request.hasDrainStarted()
            ? record.phase() == PrimaryRecord.Phase.DRAINING
            : TermChanges.findRefusal(tenant, state).isEmpty());
  }

  /** Makes the target primary without the other site. */
  static PrimaryCoordinator.Outcome forceRequest(
      PrimaryCoordinator coordinator, CatalogState state, Switchover request) throws IOException {
    Site target = request.target();
    if (request.copy() != null && awaitsClock(coordinator, state, target, request.copy())) {
      return PrimaryCoordinator.Outcome.ofWait(
          "the standby's clock is behind the primary's timestamps");
    }
    if (request.copy() != null || !isStandby(state.controls().getPrimary(), target)) {
      coordinator.promoteSite(target, state.controls().getPrimary());
      return PrimaryCoordinator.Outcome.PROGRESSED;
    }
    if (!state.standby().promotionRequested()) {
      coordinator
          .catalog()
          .commit(
              update -> {
                Controls controls = update.getState().controls();
                if (controls.getPrimary().equals(state.controls().getPrimary())
                    && controls
                        .findPendingSwitchover()
                        .filter(current -> current.target() == target)
                        .isPresent()) {
                  setStandby(update, requestLastLog(update.getState().standby()));
                }
              });
    }
    maybeEndDrainOfRemoteSite(coordinator, state);
    // The applier fails if the repository has lost a later term, which only the coordinator finds.
    if (state.standby().error() == null && !hasLostFailback(state)) {
      return PrimaryCoordinator.Outcome.ofWait("the standby is applying its last log");
    }
    PrimaryCoordinator.Outcome outcome = coordinator.runOnce();
    return outcome.isFault()
        ? tryReplaceLostTerm(coordinator, state.controls().getPrimary(), target).orElse(outcome)
        : outcome;
  }

  /**
   * Promotes a {@code target} whose term the repository has lost, if its recovery waits for the
   * other site, and no applier can take the copy. Returns empty unless the target has such a term.
   */
  static Optional<PrimaryCoordinator.Outcome> tryReplaceLostTerm(
      PrimaryCoordinator coordinator, PrimaryRecord record, Site target) throws IOException {
    SiteView view;
    try {
      view = coordinator.readSite(target, record);
    } catch (IOException e) {
      return Optional.empty();
    }
    SiteRecord copy = view.copy();
    if (copy == null
        || !view.isAhead()
        || (record.getPrimarySite() != target
            && copy.role() == SiteRole.STANDBY
            && !hasLostFailback(coordinator.catalog().getState()))) {
      return Optional.empty();
    }
    if (coordinator.sites().apply(target.getOther()).getFailureDuration().toMillis()
        < Switchovers.SILENCE_TIMEOUT_MILLIS) {
      return Optional.of(
          new PrimaryCoordinator.Outcome(
              PrimaryCoordinator.Outcome.Kind.UNREACHABLE,
              "the repository has lost the last term, and the other site does not answer"));
    }
    coordinator.promoteSite(target, record);
    return Optional.of(PrimaryCoordinator.Outcome.PROGRESSED);
  }

  /** Whether the sites have records, and {@code state} is still that of a first promotion. */
  private static boolean hasLostFailback(CatalogState state) {
    return state.controls().primary() != null
        && state.standby().phase() == StandbyState.Phase.PROMOTED;
  }

  private static boolean awaitsClock(
      PrimaryCoordinator coordinator, CatalogState state, Site target, Switchover.Copy copy)
      throws IOException {
    return isStandby(state.controls().getPrimary(), target)
        && ClockLead.delaysPromotion(
            ClockLead.computeLeadMillis(
                ClockLead.computeMaxTimestamp(state.standby(), copy.syncPoint()),
                coordinator
                    .sites()
                    .apply(target)
                    .readState(coordinator.catalog().getTenant())
                    .clockTime(),
                coordinator.clock().millis()));
  }

  /**
   * Returns when the clocks of {@code target} pass the timestamps of its copy, on the server's
   * clock; zero if they have, or if that site is not the standby.
   */
  static long computeLeadEndTime(CatalogUpdate update, Site target, SiteView view) {
    StandbyState standby = update.getState().standby();
    long leadMillis =
        ClockLead.computeLeadMillis(
            ClockLead.computeMaxTimestamp(standby, standby.watermark()),
            view.state().clockTime(),
            update.getTime());
    return isStandby(view.record(), target) && leadMillis > 0 ? update.getTime() + leadMillis : 0;
  }

  /** Only servers can drain the remote site, so no other route is left once their calls fail. */
  private static void maybeEndDrainOfRemoteSite(PrimaryCoordinator coordinator, CatalogState state)
      throws IOException {
    Drain drain = state.standby().drain();
    if (state.controls().getPrimary().getPrimarySite() == Site.REMOTE
        && drain != null
        && drain.hasStarted()
        && !drain.hasEnded()
        && !coordinator.sites().apply(Site.REMOTE).getFailureDuration().isZero()) {
      coordinator
          .catalog()
          .updateStandby(
              standby ->
                  drain.equals(standby.drain())
                      ? standby.withDrain(drain.withEnd(state.logEnd()))
                      : standby);
    }
  }

  private static void setStandby(CatalogUpdate update, StandbyState standby) {
    if (!standby.equals(update.getState().standby())) {
      update.add(new CatalogChange.SetStandby(standby));
    }
  }
}
