package dev.tallow.server.api;

import static dev.tallow.server.api.TenantParameter.requireTenant;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.adapt.NamespaceAdapter;
import dev.tallow.remote.catalog.Branches;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyStatus;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Promotion;
import dev.tallow.rpc.api.Route;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;

/** Promotes standby copies. The request is idempotent, so a client polls by repeating it. */
record StandbyRoutes(
    Repository catalog, InstantSource clock, HBaseSite site, Predecessors predecessors) {
  List<Route> listRoutes() {
    return List.of(
        Route.ofPost(
            "/v1/tenants/{tenant}/standby/promote", this::promoteTenant, "dry_run", "keep_copy"));
  }

  private Promotion promoteTenant(ApiRequest request) throws IOException {
    Promotion promotion = requestPromotion(request);
    return promotion.promoted()
        ? promotion.withWarnings(
            new NamespaceAdapter(site.getConnection()).readWarnings(promotion.tenant()))
        : promotion;
  }

  private Promotion requestPromotion(ApiRequest request) throws IOException {
    TenantId tenant = predecessors.selectTenantToPromote(requireTenant(catalog, request));
    TenantCatalog tenantCatalog = catalog.open(tenant);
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
      failover = request.isSet("dry_run") ? failover : branches.revertFailback(tenant);
      // A branch's incarnation is the time of its promotion.
      return Promotion.of(
          tenant.name(),
          failover.phase() == Failover.Phase.PROMOTED && !failover.getCopy().missing(),
          failover.syncPoint(),
          failover.syncPoint(),
          tenant.incarnation(),
          failover.error());
    }
    branches.reconcileOrigin(tenant);
    state = tenantCatalog.getState();
    StandbyControl.checkPromotable(tenant, state);
    boolean keepsCopy = request.isSet("keep_copy") || state.standby().skipsLoads();
    if (!keepsCopy) {
      StandbyControl.checkProven(tenant, state);
    }
    if (!request.isSet("dry_run") && keepsCopy) {
      StandbyControl.requestPromotionWithoutLoads(tenantCatalog);
    } else if (!request.isSet("dry_run")) {
      StandbyControl.requestPromotion(tenantCatalog);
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
        clock.millis(),
        state.standby().error());
  }
}
