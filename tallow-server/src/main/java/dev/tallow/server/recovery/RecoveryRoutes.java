package dev.tallow.server.recovery;

import static dev.tallow.server.api.TenantParameter.requireTenant;

import com.google.common.collect.Lists;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Failures;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.HoldRequest;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.failover.UndoneChanges;
import dev.tallow.remote.restore.DrillRunner;
import dev.tallow.remote.restore.TenantCopies;
import dev.tallow.remote.retention.Eraser;
import dev.tallow.remote.retention.Holds;
import dev.tallow.remote.retention.LostTenants;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.RecoveryViews;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.TenantChange;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Failback, hold, remove, erase and drill. These routes are for operators only. */
record RecoveryRoutes(
    ServerContext context,
    Repository repository,
    OverflowPromotions promotions,
    Eraser eraser,
    CopyEraser copyEraser,
    ExecutorService holdExecutor,
    PauseDetector pauses) {
  private static final int MAX_REASON_LENGTH = 500;

  List<Route> listRoutes() {
    return List.of(
        Route.ofGet(
            "/v1/tenants/{tenant}/standby/failback",
            request -> describeFailback(findBranch(request))),
        Route.ofGet("/v1/hold", this::readHoldVersion, "tenant"),
        Route.ofPost("/v1/hold", this::holdTenants, "tenant", "reason", "version"),
        Route.ofPost("/v1/release", request -> setHold(request, null), "tenant", "version"),
        Route.ofGet(
            "/v1/tenants/{tenant}/ids",
            request ->
                listIds(request.getParameter("tenant")).stream().map(TenantId::toString).toList()),
        Route.ofPost("/v1/tenants/{tenant}/remove", this::removeLostTenant, "dry_run"),
        Route.ofPost("/v1/tenants/{tenant}/erase", this::eraseTenant, "dry_run"),
        Route.ofPost("/v1/tenants/{tenant}/drill", this::startDrill),
        Route.ofGet(
            "/v1/tenants/{tenant}/drill",
            request -> describeDrill(requireTenant(repository, request))));
  }

  /** Lists every id of a namespace, or the one id given; null stands for all tenants. */
  private List<TenantId> listIds(@Nullable String nameOrId) throws IOException {
    List<TenantId> ids =
        repository.refreshTenants().stream()
            .filter(
                id ->
                    nameOrId == null
                        || nameOrId.equals(id.name())
                        || nameOrId.equals(id.toString()))
            .toList();
    if (nameOrId != null && ids.isEmpty()) {
      throw ApiException.ofUnknownTenant(nameOrId);
    }
    return ids;
  }

  /** Returns the tenant's newest branch, so that a repeated request reports the same failback. */
  private TenantId findBranch(ApiRequest request) throws IOException {
    TenantId tenant = requireTenant(repository, request);
    CatalogState state = promotions.openCatalog(tenant).refresh();
    StandbyControl.requireNoPendingPromotion(tenant, state);
    List<Controls.Divergence> divergences = state.controls().divergences();
    return divergences.isEmpty() ? tenant : divergences.get(divergences.size() - 1).branch();
  }

  private RecoveryViews.Failback describeFailback(TenantId branch) throws IOException {
    Failover failover = Branches.requireFailover(branch, repository.open(branch).refresh());
    List<RecoveryViews.UndoneChanges> undone = new ArrayList<>();
    for (TenantId source :
        new TreeSet<>(List.of(failover.origin(), Branches.getSourceId(failover)))) {
      if (!source.equals(branch) && !repository.isErased(source)) {
        UndoneChanges.findLastCut(context.storage(), repository.open(source), failover)
            .ifPresent(
                cut ->
                    undone.add(
                        new RecoveryViews.UndoneChanges(
                            source.toString(), Instant.ofEpochMilli(cut))));
      }
    }
    return new RecoveryViews.Failback(
        branch.name(),
        failover.phase().toString(),
        !failover.isActive()
            && repository
                    .findControls(repository.findTenant(branch.name()).orElse(branch))
                    .getWritableSite()
                == Site.SOURCE,
        branch.toString(),
        Branches.getSourceId(failover).toString(),
        Instant.ofEpochMilli(failover.syncPoint()),
        undone,
        failover.error());
  }

  private RecoveryViews.Hold holdTenants(ApiRequest request) throws IOException {
    String reason = Objects.requireNonNullElse(request.findParameter("reason"), "no reason given");
    if (reason.length() > MAX_REASON_LENGTH) {
      throw new ApiException(
          ApiException.BAD_REQUEST,
          "reason has %d characters; the limit is %d"
              .formatted(reason.length(), MAX_REASON_LENGTH));
    }
    return setHold(request, new Controls.Hold(context.clock().millis(), reason));
  }

  private RecoveryViews.Hold setHold(ApiRequest request, Controls.@Nullable Hold hold)
      throws IOException {
    HoldRequest parsed =
        request.parseParameter(
            "version",
            text -> HoldRequest.ofVersion(hold, Long.parseLong(text)),
            HoldRequest.ofAge(
                hold,
                context.clock().millis(),
                pauses.getMaxAge(request.getReceivedNanos()).toMillis()));
    HoldRequest change =
        request.findParameter("tenant") == null ? parsed : parsed.withNamedTenant();
    List<TenantId> tenants = listIds(request.findParameter("tenant"));
    mapTenants(
        tenants,
        tenant -> {
          new Holds(repository).checkRequest(tenant, change);
          return tenant;
        });
    List<String> failures = new ArrayList<>(setHolds(tenants, change));
    // A concurrent promotion may have copied the origin's previous hold to its branch.
    List<TenantId> newTenants = new ArrayList<>(listIds(request.findParameter("tenant")));
    newTenants.removeAll(tenants);
    failures.addAll(setHolds(newTenants, change));
    List<String> changedIds =
        Stream.concat(tenants.stream(), newTenants.stream()).map(TenantId::toString).toList();
    if (!failures.isEmpty()) {
      throw new IOException(
          "%d of %d tenant ids are %s; %s"
              .formatted(
                  changedIds.size() - failures.size(),
                  changedIds.size(),
                  hold == null ? "released" : "on hold",
                  String.join("; ", failures)));
    }
    return new RecoveryViews.Hold(hold != null, changedIds);
  }

  /** Returns the causes of the failures. */
  private List<String> setHolds(List<TenantId> tenants, HoldRequest change) throws IOException {
    return mapTenants(
            tenants,
            tenant -> {
              try {
                new Holds(repository).applyRequest(tenant, change, context.clock().millis());
                return Optional.<String>empty();
              } catch (IOException e) {
                return Optional.of(Failures.describeFailure(e));
              }
            })
        .stream()
        .flatMap(Optional::stream)
        .toList();
  }

  private RecoveryViews.HoldVersion readHoldVersion(ApiRequest request) throws IOException {
    return new RecoveryViews.HoldVersion(
        mapTenants(listIds(request.findParameter("tenant")), new Holds(repository)::readControls)
            .stream()
            .mapToLong(Controls::getLastHoldVersion)
            .max()
            .orElse(0));
  }

  private <T> List<T> mapTenants(List<TenantId> tenants, IoFutures.Mapper<TenantId, T> mapper)
      throws IOException {
    return IoFutures.callAll(
        tenants.stream().<Callable<T>>map(tenant -> () -> mapper.apply(tenant)).toList(),
        holdExecutor);
  }

  private TenantChange removeLostTenant(ApiRequest request)
      throws IOException, InterruptedException {
    TenantId tenant = requireTenant(repository, request);
    StandbyControl.requireNoPendingPromotion(tenant, promotions.openCatalog(tenant).refresh());
    var source = HttpSiteReader.ofSource(context.settings().get());
    SourceModeCheck.requireUnknown(
        tenant.name(),
        source.readReport(tenant.name()),
        List.of(source.client().get("/v1/source/namespaces", String[].class)));
    boolean dryRun = request.isSet("dry_run");
    LostTenants.removeTenant(repository, tenant, dryRun);
    return new TenantChange(tenant.name(), TenantChange.Action.REMOVE, dryRun, 0);
  }

  private RecoveryViews.Erasure eraseTenant(ApiRequest request)
      throws IOException, InterruptedException {
    List<TenantId> tenants = listIds(request.getParameter("tenant"));
    int backupCount = 0;
    TableLoader loader = new TableLoader(context.site());
    List<String> namespaces = loader.listNamespaces();
    List<String> copies = new ArrayList<>();
    for (TenantId tenant : tenants) {
      copies.addAll(TenantCopies.selectNamespaces(repository, tenant, namespaces));
      backupCount +=
          Eraser.checkAndCountBackups(
              repository, tenant, context.settings().get(), context.clock().millis());
      copyEraser.checkErasable(tenant);
    }
    if (!request.isSet("dry_run")) {
      for (String namespace : copies) {
        loader.dropNamespace(namespace);
      }
      // A branch goes before its origin, whose catalog a repeated request needs for the check.
      for (TenantId tenant : Lists.reverse(tenants)) {
        eraser.eraseTenant(tenant);
      }
    }
    return new RecoveryViews.Erasure(
        tenants.stream().map(TenantId::toString).toList(),
        backupCount,
        copies,
        request.isSet("dry_run"));
  }

  private RecoveryViews.Drill startDrill(ApiRequest request) throws IOException {
    TenantId tenant = requireTenant(repository, request);
    DrillRunner.startDrill(repository.open(tenant), context.clock().millis());
    return describeDrill(tenant);
  }

  private RecoveryViews.Drill describeDrill(TenantId tenant) throws IOException {
    Controls.Drill drill = repository.open(tenant).refresh().controls().drill();
    if (drill == null) {
      throw new ApiException(
          ApiException.NOT_FOUND,
          "tenant %s has had no drill; run 'tallow drill %1$s'".formatted(tenant.name()));
    }
    return new RecoveryViews.Drill(
        tenant.toString(),
        Instant.ofEpochMilli(drill.started()),
        drill.finished(),
        drill.passed(),
        drill.message());
  }
}
