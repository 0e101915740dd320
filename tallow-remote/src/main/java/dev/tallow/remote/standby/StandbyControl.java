package dev.tallow.remote.standby;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.CatalogUpdate;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.Suspects;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.time.Instant;
import java.util.function.UnaryOperator;

/** Changes of the standby's state that need no access to the standby cluster. */
public final class StandbyControl {
  private static final String CONSUMER = "standby";

  private StandbyControl() {}

  /**
   * Enforces {@code policy.standby} and {@code standby.cap}. It runs apart from the applier, which
   * an unreachable standby can block.
   */
  public static void enforcePolicy(TenantCatalog catalog, Settings settings, long time)
      throws IOException {
    CatalogState state = catalog.getState();
    StandbyState standby = state.standby();
    if (!isPolicyEnforced(state)) {
      return;
    }
    boolean disabled = standby.phase() == StandbyState.Phase.DISABLED;
    long retainedBytes = StandbyStatus.compute(state).retainedBytes();
    long cap = settings.get(StandbySettings.CAP);
    if (isEnabled(catalog, state, settings) == disabled) {
      stopFollowing(
          catalog,
          state,
          disabled ? StandbyState.Phase.NEEDS_BASELINE : StandbyState.Phase.DISABLED);
    } else if (retainedBytes > cap && catalog.refresh().standby().equals(standby)) {
      String message =
          "the standby has %d bytes of log to apply, over standby.cap=%d; it will be re-baselined from the repository"
              .formatted(retainedBytes, cap);
      catalog.recordEvent(
          new Event(
              time,
              Event.Type.CAP_BREACH,
              catalog.getTenant().name(),
              CONSUMER,
              standby.getRetainedFrom(),
              state.logEnd(),
              message));
      stopFollowing(catalog, state, StandbyState.Phase.NEEDS_BASELINE);
    }
  }

  /**
   * Whether the tenant needs a baseline only until {@link #enforcePolicy} disables its standby. A
   * new tenant starts in that state, and its applier may run first.
   */
  static boolean isDisablingPending(TenantCatalog catalog, CatalogState state, Settings settings) {
    return state.standby().phase() == StandbyState.Phase.NEEDS_BASELINE
        && isPolicyEnforced(state)
        && !isEnabled(catalog, state, settings);
  }

  /** A standby at the source is the only copy off the primary's site, and the way back. */
  private static boolean isEnabled(TenantCatalog catalog, CatalogState state, Settings settings) {
    return state.controls().getStandbySite() == Site.SOURCE
        || settings.get(PolicySettings.STANDBY, catalog.getTenant().name());
  }

  private static boolean isPolicyEnforced(CatalogState state) {
    StandbyState standby = state.standby();
    return !standby.isFinal()
        && !standby.promotionRequested()
        && state.controls().hold() == null
        && state.controls().getPrimary().admitsApplier();
  }

  /**
   * Asks the applier to apply the remaining log and make the tenant's copy writable. The phase
   * becomes PROMOTED when that is done; the watermark is then the last time that the copy holds.
   */
  public static void requestPromotion(TenantCatalog catalog) throws IOException {
    requestPromotion(catalog, false, () -> {});
  }

  /**
   * @param keepsCopy see {@link #requestPromotionWithoutLoads}
   * @param precondition runs before each attempt to commit, and may throw
   */
  public static void requestPromotion(
      TenantCatalog catalog, boolean keepsCopy, Runnable precondition) throws IOException {
    commitRequest(catalog, keepsCopy, precondition, state -> state);
  }

  /** As {@link #requestPromotion}, after a {@link Drain}. A repeated request starts no other. */
  public static void requestDrainedPromotion(
      TenantCatalog catalog, boolean keepsCopy, Runnable precondition) throws IOException {
    commitRequest(
        catalog,
        keepsCopy,
        precondition,
        state ->
            state.isFinal() || (state.promotionRequested() && state.drain() != null)
                ? state
                : state.withDrain(Drain.REQUESTED));
  }

  private static void commitRequest(
      TenantCatalog catalog,
      boolean keepsCopy,
      Runnable precondition,
      UnaryOperator<StandbyState> setDrain)
      throws IOException {
    checkPromotable(catalog.getTenant(), catalog.refresh(), keepsCopy);
    catalog.updateStandby(
        state -> {
          precondition.run();
          return setDrain
              .apply(keepsCopy ? state.withLoadsSkipped() : state)
              .withPromotionRequested();
        });
  }

  /** Throws {@link RefusedException} if the copy is suspect, and no proven cut can replace it. */
  private static void checkProven(TenantId tenant, CatalogState state) {
    if (!state.standby().isFinal()
        && Suspects.findUnrepairedDisproof(state).isPresent()
        && Chains.findNewestWindow(state).isEmpty()) {
      throw new RefusedException(
          "the standby copy and every backup of tenant %s are suspect and may hold wrong rows; wait for the next full, or add --keep-copy to promote that copy"
              .formatted(tenant.name()));
    }
  }

  /**
   * As {@link #requestPromotion}, but a copy that needs a re-baseline is promoted at its sync
   * point. Without a sync point, the baseline is still loaded first.
   */
  public static void requestPromotionWithoutLoads(TenantCatalog catalog) throws IOException {
    requestPromotion(catalog, true, () -> {});
  }

  /** Throws {@link RefusedException} if the tenant has nothing to promote. */
  public static void checkPromotable(TenantId tenant, CatalogState state, boolean keepsCopy) {
    if (state.standby().phase() == StandbyState.Phase.PROMOTED) {
      return;
    }

    if (state.dropped()
        && (state.controls().hold() != null || state.standby().skipsLoads())
        && StandbyStatus.compute(state).syncPoint() > 0) {
      if (keepsCopy) {
        return;
      }
      throw new RefusedException(
          "namespace %s was dropped; add --keep-copy to promote the copy that its hold has kept"
              .formatted(tenant.name()));
    }
    if (state.dropped() || state.standby().isFinal()) {
      throw new RefusedException(
          "namespace %s was dropped, so it has no standby; use 'tallow restore' instead"
              .formatted(tenant.name()));
    }
    if (!hasCopyOrBackup(state)) {
      throw new RefusedException(
          "tenant %s has no standby copy and no complete full; run 'tallow backup list %1$s'"
              .formatted(tenant.name()));
    }
    if (!keepsCopy) {
      CopyEligibility.checkHistory(tenant, state);
      checkProven(tenant, state);
    }
    ReloadGuard.checkPromotion(tenant, state, keepsCopy);
  }

  /** Refuses a failback whose promotion has no branch yet; an earlier one's is not meant. */
  public static void requireNoPendingPromotion(TenantId tenant, CatalogState state) {
    if (state.standby().promotionRequested() && state.controls().findOpenDivergence().isEmpty()) {
      throw new RefusedException(
          "the promotion of tenant %s has not ended, or a full repository has not recorded it; run 'tallow standby promote %1$s' to wait for it, and repeat"
              .formatted(tenant.name()));
    }
  }

  public static boolean hasCopyOrBackup(CatalogState state) {
    return StandbyStatus.compute(state).syncPoint() > 0
        || Chains.findNewestWindow(state).isPresent();
  }

  static void requireBaseline(StandbyContext context, CatalogState state, String cause)
      throws IOException {
    recordEvent(
        context.catalog(),
        context.clock().millis(),
        Event.Type.STANDBY_REBASELINE,
        "the standby will be re-baselined from the repository: " + cause);
    stopFollowing(context.catalog(), state, StandbyState.Phase.NEEDS_BASELINE);
  }

  /**
   * Starts the requested drain, unless {@code epoch} was superseded. Its fence's number exceeds the
   * ids of earlier promotions, because the source refuses the fences of those that have ended.
   */
  static void startDrain(TenantCatalog catalog, CatalogState state, long epoch, long time)
      throws IOException {
    long startTime = state.controls().selectFenceNumber(time);
    if (state.controls().primary() != null) {
      // No branch will end this fence, so its number must outlast the standby's state.
      catalog.updateControls(
          controls -> controls.updateFencing(fencing -> fencing.withLastFence(startTime)));
    }
    Drain drain = new Drain(startTime, 0, 0);
    catalog.updateStandby(
        standby ->
            standby.epoch() == epoch && Drain.REQUESTED.equals(standby.drain())
                ? standby.withDrain(waitsForDrain(state) ? drain : drain.withEnd(state.logEnd()))
                : standby);
  }

  /** A promotion on hold or without loads fences the source too, but does not wait for it. */
  public static boolean waitsForDrain(CatalogState state) {
    return !state.standby().skipsLoads() && state.controls().hold() == null;
  }

  static void recordDrop(TenantCatalog catalog) throws IOException {
    catalog.updateStandby(
        state ->
            state
                .withPhase(StandbyState.Phase.DROPPED)
                .withProgress(0, 0, StandbyState.Replica.NONE));
  }

  /** Does nothing if {@code epoch} was superseded, as by the failback of that promotion. */
  static void recordPromotion(TenantCatalog catalog, long epoch, long time) throws IOException {
    StandbyState promoted =
        catalog.updateStandby(
            state -> {
              if (state.epoch() != epoch) {
                return state;
              }
              long syncPoint = state.replica().limitSyncPoint(state.watermark());
              return state
                  .withPhase(StandbyState.Phase.PROMOTED)
                  .withProgress(syncPoint, syncPoint, state.replica());
            });
    if (promoted.epoch() != epoch) {
      return;
    }
    recordEvent(
        catalog,
        time,
        Event.Type.STANDBY_PROMOTED,
        "the standby is writable and holds every write up to "
            + Instant.ofEpochMilli(promoted.watermark()));
  }

  static void recordEvent(TenantCatalog catalog, long time, Event.Type type, String message)
      throws IOException {
    catalog.recordEvent(
        new Event(time, type, catalog.getTenant().name(), CONSUMER, null, null, message));
  }

  /** Releases the log and revokes the epoch, unless the epoch or phase has changed meanwhile. */
  static void stopFollowing(TenantCatalog catalog, CatalogState state, StandbyState.Phase phase)
      throws IOException {
    long appliedTime = StandbyStatus.computeAppliedTime(state);
    catalog.updateStandby(
        current -> {
          if (current.epoch() != state.standby().epoch()
              || current.phase() != state.standby().phase()) {
            return current;
          }
          return current.withApplierStopped(phase, Math.max(current.watermark(), appliedTime));
        });
  }

  /** Keeps the applier from a copy that may have the only copy of some writes, until a rejoin. */
  public static void fenceCopy(CatalogUpdate update, String cause) {
    Controls controls = update.getState().controls();
    PrimaryRecord fenced = controls.getPrimary().fenceSecondary();
    // Only --keep-copy promotes a fenced site.
    Controls changed =
        controls
            .findPendingSwitchover()
            .filter(request -> request.isForced() && request.target() != fenced.getPrimarySite())
            .filter(request -> !update.getState().standby().skipsLoads())
            .map(request -> request.withEndTime(update.getTime()).withError("it was fenced"))
            .map(controls::withSwitchover)
            .orElse(controls);
    revokeCopy(update);
    update.setControls(changed.withPrimary(fenced));
    update.addEvent(
        Event.Type.PRIMARY_CHANGED,
        "the %s site is fenced and keeps its data, because %s"
            .formatted(fenced.getPrimarySite().getOther(), cause));
  }

  /** Revokes the epoch, and forgets the copy. */
  public static void revokeCopy(CatalogUpdate update) {
    long epoch = update.getState().standby().epoch();
    update.add(new CatalogChange.SetStandby(StandbyState.INITIAL.withEpoch(epoch + 1)));
  }

  /** Keeps what the pending switchover needs of the standby's state, which its term replaces. */
  public static void recordCopy(CatalogUpdate update, long syncPoint) {
    Controls controls = update.getState().controls();
    var copy =
        new Switchover.Copy(
            controls.limitToHistory(syncPoint),
            update.getState().standby().replica().tombstones().maxStaleTimestamp());
    controls
        .findPendingSwitchover()
        .ifPresent(request -> update.setControls(controls.withSwitchover(request.withCopy(copy))));
  }
}
