package dev.tallow.server.primary;

import static dev.tallow.server.api.TenantParameter.requireTenant;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.standby.RejoinSnapshots;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.primary.PrimaryCoordinator;
import dev.tallow.remote.primary.Rejoins;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.RejoinView;
import dev.tallow.rpc.api.RejoinView.State;
import dev.tallow.rpc.api.Route;
import dev.tallow.server.ServerContext;
import dev.tallow.server.recovery.PauseDetector;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes a fenced site the standby. The applier then loads it, while the primary stays writable. */
record RejoinRoutes(
    ServerContext context,
    Repository repository,
    SiteClusters clusters,
    IoFutures.Mapper<TenantCatalog, PrimaryCoordinator> coordinators,
    BranchRejoins branches,
    OverflowPromotions promotions,
    PauseDetector pauses) {
  private static final String PATH = "/v1/tenants/{tenant}/standby/rejoin";

  /** A request starts no snapshot after this time, so that it ends before its client's timeout. */
  private static final Duration TIME_SLICE = Duration.ofSeconds(5);

  List<Route> listRoutes() {
    return List.of(
        Route.ofPost(PATH, this::requestRejoin, "dry_run"),
        Route.ofGet(PATH, request -> describeRejoin(openCatalog(request), null)));
  }

  private TenantCatalog openCatalog(ApiRequest request) throws IOException {
    TenantId tenant = requireTenant(context.catalog(), request);
    CatalogState state = promotions.openCatalog(tenant).refresh();
    if (state.controls().primary() != null || state.controls().isActiveBranch()) {
      promotions.requireNoOverflow(tenant);
      return context.catalog().open(tenant);
    }
    StandbyControl.requireNoPendingPromotion(tenant, state);
    Controls.Divergence divergence =
        state
            .controls()
            .findOpenDivergence()
            .orElseThrow(
                () ->
                    new RefusedException(
                        "tenant %s is not promoted; run 'tallow status %1$s'"
                            .formatted(tenant.name())));
    // A branch's catalog is empty just after its promotion.
    new Branches(repository).reconcileOrigin(tenant);
    return context.catalog().open(divergence.branch());
  }

  private RejoinView requestRejoin(ApiRequest request) throws IOException, InterruptedException {
    TenantCatalog catalog = openCatalog(request);
    TenantId branch = catalog.getTenant();
    if (catalog.refresh().controls().primary() != null) {
      return rejoinSite(catalog, request);
    }
    branches.checkBranch(branch);
    Optional<String> wait =
        request.isSet("dry_run")
            ? Optional.empty()
            : branches.tryHandOver(branch, () -> pauses.requireRecent(request.getReceivedNanos()));
    boolean hasEnded =
        !request.isSet("dry_run")
            && Branches.requireFailover(branch, catalog.getState()).getCopy().missing();
    return new RejoinView(
        branch.name(),
        hasEnded ? Site.REMOTE : Site.SOURCE,
        hasEnded ? State.COMPLETE : State.FENCED,
        branch.toString(),
        null,
        wait.orElse(null));
  }

  private RejoinView rejoinSite(TenantCatalog catalog, ApiRequest request) throws IOException {
    TenantId tenant = catalog.getTenant();
    Controls controls = catalog.getState().controls();
    PrimaryRecord record = controls.getPrimary();
    if (record.secondaryRole() == SiteRole.STANDBY) {
      return describeRejoin(catalog, null);
    }
    Rejoins.checkRequest(context.catalog(), tenant);
    clusters.checkSource();
    PrimaryCoordinator coordinator = coordinators.apply(catalog);
    RejoinSnapshots snapshots =
        new RejoinSnapshots(
            clusters.getStandby(controls.getStandbySite()).getSite(), tenant, record);
    if (request.isSet("dry_run") || !coordinator.isSecondaryFenced(record)) {
      return describeRejoin(catalog, snapshots.getPrefix());
    }
    pauses.requireRecent(request.getReceivedNanos());
    while (snapshots.takeNextSnapshot()) {
      if (System.nanoTime() - request.getReceivedNanos() > TIME_SLICE.toNanos()) {
        return describeRejoin(catalog, snapshots.getPrefix());
      }
    }
    coordinator.rejoinSecondary(
        record, "its earlier tables are the snapshots %s* there".formatted(snapshots.getPrefix()));
    return describeRejoin(catalog, snapshots.getPrefix());
  }

  private static RejoinView describeRejoin(TenantCatalog catalog, @Nullable String snapshotPrefix)
      throws IOException {
    CatalogState state = catalog.getState();
    StandbyState.Phase phase = state.standby().phase();
    State progress =
        phase == StandbyState.Phase.FOLLOWING || phase == StandbyState.Phase.DISABLED
            ? State.COMPLETE
            : State.LOADING;
    return new RejoinView(
        catalog.getTenant().name(),
        state.controls().getPrimary().getPrimarySite().getOther(),
        state.controls().getPrimary().secondaryRole() == SiteRole.FENCED ? State.FENCED : progress,
        state.controls().failover() == null ? null : catalog.getTenant().toString(),
        snapshotPrefix,
        state.standby().error());
  }
}
