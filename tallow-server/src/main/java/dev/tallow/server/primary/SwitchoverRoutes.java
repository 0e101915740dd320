package dev.tallow.server.primary;

import static dev.tallow.server.api.TenantParameter.requireTenant;

import dev.tallow.common.config.Units;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Switchover;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.primary.Switchovers;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.SwitchoverView;
import dev.tallow.rpc.api.SwitchoverView.State;
import dev.tallow.server.ServerContext;
import dev.tallow.server.recovery.PauseDetector;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Requests and describes switchovers. A request for the pending one's target changes nothing. */
record SwitchoverRoutes(
    ServerContext context,
    SiteClusters clusters,
    LostTermCheck lostTerms,
    OverflowPromotions promotions,
    PauseDetector pauses,
    SwitchoverDryRun dryRun) {
  private static final String PATH = "/v1/tenants/{tenant}/standby/switchover";
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);

  SwitchoverRoutes(
      ServerContext context,
      SiteClusters clusters,
      LostTermCheck lostTerms,
      OverflowPromotions promotions,
      PauseDetector pauses) {
    this(context, clusters, lostTerms, promotions, pauses, new SwitchoverDryRun(context, clusters));
  }

  List<Route> listRoutes() {
    return List.of(
        Route.ofPost(PATH, this::requestSwitchover, "to", "timeout", "dry_run"),
        Route.ofGet(
            PATH,
            request -> {
              TenantId tenant = requireTenant(context.catalog(), request);
              return describeSwitchover(tenant, context.catalog().open(tenant).refresh());
            }));
  }

  private SwitchoverView requestSwitchover(ApiRequest request)
      throws IOException, InterruptedException {
    TenantId tenant = requireTenant(context.catalog(), request);
    request.getParameter("to");
    Site target = request.parseParameter("to", Site::parse, Site.REMOTE);
    Duration timeout = request.parseParameter("timeout", Units::parseDuration, DEFAULT_TIMEOUT);
    promotions.requireNoOverflow(tenant);
    TenantCatalog catalog = context.catalog().open(tenant);
    CatalogState state = catalog.refresh();
    if (!Switchovers.checkRequest(tenant, state, target)) {
      if (state.controls().findPendingSwitchover().isPresent()) {
        return describeSwitchover(tenant, state);
      }
      lostTerms.requireNoLostTerm(tenant, state.controls());
      return describeWithoutRequest(tenant, state, State.COMPLETE);
    }
    clusters.checkSource();
    if (request.isSet("dry_run")) {
      dryRun.checkTenant(catalog, target);
      return describeWithoutRequest(tenant, state, State.PREPARING);
    }
    return describeSwitchover(
        tenant,
        catalog.commit(
            update -> {
              pauses.requireRecent(request.getReceivedNanos());
              Switchovers.requestSwitchover(update, tenant, target, timeout);
            }));
  }

  private static SwitchoverView describeWithoutRequest(
      TenantId tenant, CatalogState state, State progress) {
    Controls controls = state.controls();
    return new SwitchoverView(
        tenant.name(),
        progress,
        controls.getWritableSite(),
        controls.getPrimary().getTerm().number(),
        null,
        null,
        null);
  }

  private static SwitchoverView describeSwitchover(TenantId tenant, CatalogState state) {
    Switchover request = state.controls().switchover();
    if (request == null) {
      throw new ApiException(
          ApiException.NOT_FOUND,
          "tenant %s has had no switchover; run 'tallow status %1$s'".formatted(tenant.name()));
    }
    PrimaryRecord record = state.controls().getPrimary();
    State progress = selectState(request, record);
    return new SwitchoverView(
        tenant.name(),
        progress,
        state.controls().getWritableSite(),
        record.getTerm().number(),
        Instant.ofEpochMilli(request.deadline()),
        request.hasEnded() && request.hasDrainStarted()
            ? request.endTime() - request.drainTime()
            : null,
        request.error() == null && progress == State.PREPARING
            ? Switchovers.describePreparation(state, request).orElse(null)
            : request.error());
  }

  private static State selectState(Switchover request, PrimaryRecord record) {
    if (request.hasEnded()) {
      return request.error() == null ? State.COMPLETE : State.CANCELLED;
    }
    if (!request.hasDrainStarted()) {
      return State.PREPARING;
    }
    return record.phase() == PrimaryRecord.Phase.DRAINING ? State.DRAINING : State.ACTIVATING;
  }
}
