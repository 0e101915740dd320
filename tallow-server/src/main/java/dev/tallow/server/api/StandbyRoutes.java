package dev.tallow.server.api;

import static dev.tallow.server.api.TenantParameter.requireTenant;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.adapt.NamespaceAdapter;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.UnsentLog;
import dev.tallow.remote.catalog.UnsentLogs;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.primary.DeposedPrimaries;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.primary.Promotions;
import dev.tallow.remote.standby.ClockLead;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyStatus;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Promotion;
import dev.tallow.rpc.api.Route;
import dev.tallow.server.recovery.PauseDetector;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Promotes standby copies. The request is idempotent, so a client polls by repeating it. */
record StandbyRoutes(
    Repository catalog,
    InstantSource clock,
    HBaseSite site,
    OverflowPromotions promotions,
    LostTermCheck lostTerms,
    Predecessors predecessors,
    PauseDetector pauses) {
  /** Above the time that a check waits for a silent site. */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration CHECK_POLL_INTERVAL = Duration.ofMillis(50);

  private static final String FULL_REPOSITORY_WARNING =
      "the repository is full; until it has space, the promoted copy of tenant %s gets no backup, and the status does not show the promotion";

  List<Route> listRoutes() {
    return List.of(
        Route.ofPost(
            "/v1/tenants/{tenant}/standby/promote",
            this::promoteTenant,
            "dry_run",
            "keep_copy",
            "to"));
  }

  private Promotion promoteTenant(ApiRequest request) throws IOException {
    TenantId tenant =
        Promotions.selectTenant(
            catalog, predecessors.selectTenantToPromote(requireTenant(catalog, request)));
    Site target = request.parseParameter("to", Site::parse, Site.REMOTE);
    if (catalog.open(tenant).refreshLog().controls().primary() != null) {
      return promoteSite(tenant, target, request);
    }
    if (target == Site.SOURCE) {
      throw new RefusedException(
          "tenant %s has no standby at the source, because the repository records no switchover. After a promotion, run 'tallow standby failback %1$s'. If the repository was lost, '--offline' makes the source writable, and its backups need no other command"
              .formatted(tenant.name()));
    }
    Promotion promotion = requestPromotion(tenant, request);
    if (!promotion.promoted()) {
      return promotion;
    }
    List<String> warnings =
        new ArrayList<>(
            new NamespaceAdapter(site.getConnection()).readWarnings(promotion.tenant()));
    CatalogState state = catalog.open(tenant).getState();
    lostTerms.requireNoLostTerm(tenant, state.controls());
    ClockLead.describeLead(
            tenant.name(),
            ClockLead.computeMaxTimestamp(state.standby(), state.standby().watermark()),
            clock.millis())
        .ifPresent(warnings::add);
    if (!state.standby().isFinal()) {
      warnings.add(FULL_REPOSITORY_WARNING.formatted(tenant.name()));
    }
    return promotion.withWarnings(warnings);
  }

  /** Promotes a tenant whose sites have records. It keeps its id. */
  private Promotion promoteSite(TenantId tenant, Site target, ApiRequest request)
      throws IOException {
    boolean keepsCopy = request.isSet("keep_copy");
    Controls known = promotions.openCatalog(tenant).getCommittedState().controls();
    if (!keepsCopy && known.findPendingSwitchover().isEmpty()) {
      lostTerms.requireCompleteCopy(tenant, target, known.getPrimary());
    }
    if (!request.isSet("dry_run")) {
      promotions.requestPromotion(
          tenant,
          selected ->
              selected.commit(
                  update -> {
                    pauses.requireRecent(request.getReceivedNanos());
                    Promotions.requestPromotion(update, tenant, target, keepsCopy);
                  }));
      waitForCheck(promotions.openCatalog(tenant), target);
    }
    TenantCatalog tenantCatalog = promotions.openCatalog(tenant);
    CatalogState state = tenantCatalog.refresh();
    Promotions.checkRequest(tenant, state, target, keepsCopy);
    PrimaryRecord record = state.controls().getPrimary();
    if (record.getPrimarySite() != target) {
      long syncPoint = StandbyStatus.compute(state).syncPoint();
      long windowEnd = keepsCopy ? 0 : Chains.findNewestWindow(state).map(Window::to).orElse(0L);
      return Promotion.of(
          tenant.name(),
          false,
          syncPoint,
          Math.max(syncPoint, windowEnd),
          null,
          clock.millis(),
          record.isChangingSite()
              ? "the %s site is being activated, and is drained afterwards; --keep-copy does not wait for that"
                  .formatted(target.getOther())
              : state.standby().error());
    }
    DeposedPrimaries.LossBound bound = DeposedPrimaries.computeLossBound(state.controls());
    boolean awaitsBranch = target == Site.SOURCE && hasActiveBranch(state.controls());
    Promotion promotion =
        Promotion.of(
            tenant.name(),
            state.controls().findPendingSwitchover().isEmpty()
                && record.phase() == PrimaryRecord.Phase.ACTIVE
                && !awaitsBranch,
            bound.syncPoint(),
            bound.syncPoint(),
            bound.drain(),
            clock.millis(),
            awaitsBranch
                ? "the source stays fenced until the repository records the end of the promoted copy's id"
                : Optional.ofNullable(state.controls().switchover())
                    .map(Switchover::error)
                    .orElse(null));
    if (!promotion.promoted()) {
      return promotion;
    }
    lostTerms.requireNoLostTerm(tenant, state.controls());
    List<String> warnings = new ArrayList<>();
    if (!record.getTerm().equals(catalog.findControls(tenant).getPrimary().getTerm())) {
      warnings.add(FULL_REPOSITORY_WARNING.formatted(tenant.name()));
    }
    if (target == Site.REMOTE) {
      warnings.addAll(new NamespaceAdapter(site.getConnection()).readWarnings(tenant.name()));
    }
    ClockLead.describeLead(
            tenant.name(), DeposedPrimaries.findLeadEndTime(state.controls()), clock.millis())
        .ifPresent(warnings::add);
    UnsentLogs.findNewest(state)
        .filter(UnsentLog::hasChanges)
        .ifPresent(log -> warnings.add(UnsentLogs.describeRestore(tenant, log)));
    if (bound.syncPoint() == 0 && record.listUninterruptedTerms().get(0).cause().isForced()) {
      warnings.add(
          "the sync point of tenant %s is unknown, because a store was rolled back or the source was promoted offline; compare both sites' data before a rejoin"
              .formatted(tenant.name()));
    }
    return promotion.withWarnings(warnings);
  }

  private boolean hasActiveBranch(Controls controls) throws IOException {
    for (Controls.Divergence divergence : controls.divergences()) {
      if (!catalog.isErased(divergence.branch())
          && catalog.findControls(divergence.branch()).isActiveBranch()) {
        return true;
      }
    }
    return false;
  }

  /**
   * A request for the present primary only has the sites checked. A client that polls by repeating
   * the request would otherwise always find that check pending.
   */
  private static void waitForCheck(TenantCatalog tenantCatalog, Site target) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (Controls controls = tenantCatalog.getCommittedState().controls();
        controls.getPrimary().getPrimarySite() == target
            && controls.findPendingSwitchover().isPresent()
            && stopwatch.elapsed().compareTo(CHECK_TIMEOUT) < 0;
        controls = tenantCatalog.refreshLog().controls()) {
      Uninterruptibles.sleepUninterruptibly(CHECK_POLL_INTERVAL);
    }
  }

  private Promotion requestPromotion(TenantId tenant, ApiRequest request) throws IOException {
    TenantCatalog tenantCatalog = promotions.openCatalog(tenant);
    Runnable precondition = () -> pauses.requireRecent(request.getReceivedNanos());
    Branches branches = new Branches(catalog);
    CatalogState state = tenantCatalog.refresh();
    Failover failover = state.controls().failover();
    if (failover != null) {
      if (!failover.isActive()) {
        throw new RefusedException(
            "the promoted copy %s has failed back; run 'tallow standby promote %s'"
                .formatted(tenant, tenant.name()));
      }
      if (failover.getCopy().missing() && failover.phase() == Failover.Phase.PROMOTED) {
        throw new RefusedException(
            "the promoted copy of tenant %s is missing at the remote site; restore it with 'tallow restore %1$s --latest --to-namespace %1$s --keep-ttl', or run 'tallow standby failback %1$s'"
                .formatted(tenant.name()));
      }
      if (!request.isSet("dry_run")) {
        failover = branches.revertFailback(tenant, precondition);
      }
      return Promotion.of(
          tenant.name(),
          failover.phase() == Failover.Phase.PROMOTED && !failover.getCopy().missing(),
          failover.syncPoint(),
          failover.syncPoint(),
          findDrain(tenant, failover),
          clock.millis(),
          failover.error());
    }
    branches.reconcileOrigin(tenant);
    state = tenantCatalog.getState();
    boolean keepsCopy = request.isSet("keep_copy") || state.standby().skipsLoads();
    if (request.isSet("dry_run")) {
      StandbyControl.checkPromotable(tenant, state, keepsCopy);
    } else {
      promotions.requestPromotion(
          tenant,
          target -> StandbyControl.requestDrainedPromotion(target, keepsCopy, precondition));
    }
    boolean promoted = state.standby().phase() == StandbyState.Phase.PROMOTED;
    long syncPoint = StandbyStatus.compute(state).syncPoint();
    long windowEnd = Chains.findNewestWindow(state).map(Window::to).orElse(0L);
    return Promotion.of(
        tenant.name(),
        promoted,
        syncPoint,
        promoted
            ? syncPoint
            : keepsCopy && syncPoint > 0
                ? StandbyStatus.computeKeptSyncPoint(state)
                : Math.max(syncPoint, windowEnd),
        state.standby().promotionRequested() ? state.standby().drain() : null,
        clock.millis(),
        state.standby().error());
  }

  /** Returns the drain of the promotion of {@code branch}, which its origin has recorded. */
  private @Nullable Drain findDrain(TenantId branch, Failover failover) throws IOException {
    boolean isOpen =
        !catalog.isErased(failover.origin())
            && catalog
                .findControls(failover.origin())
                .findOpenDivergence()
                .filter(divergence -> divergence.branch().equals(branch))
                .isPresent();
    return isOpen ? catalog.open(failover.origin()).getRecent().standby().drain() : null;
  }
}
