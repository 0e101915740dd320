package dev.tallow.server.api;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.model.UnknownJobException;
import dev.tallow.operations.access.AccessDeniedException;
import dev.tallow.operations.access.Actor;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.TenantCopies;
import dev.tallow.remote.restore.TenantRestoreLimit;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.RestoreView;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.RowKeys;
import dev.tallow.server.restore.RestoreService;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.client.Scan;

/** Starts, shows and cancels restores. */
record RestoreRoutes(RestoreService restores, Catalog catalog) {

  List<Route> listRoutes() {
    return Stream.of(
            Route.ofPost("/v1/restores", this::startRestore).withBody(),
            Route.ofGet("/v1/restores", this::listJobs, "tenant"),
            Route.ofGet("/v1/restores/{id}", request -> RestoreView.of(getJob(request))),
            Route.ofPost(
                "/v1/restores/{id}/cancel",
                request -> RestoreView.of(restores.cancel(getJob(request).id()))),
            Route.ofPost("/v1/restores/{id}/resume", this::resumeRestore),
            Route.ofGet(
                "/v1/tenants/{tenant}/drops",
                request ->
                    restores.listDestructiveOperations(request.getParameter("tenant")).stream()
                        .map(RestoreView.Drop::of)
                        .toList()))
        .map(TenantViews::restrictRestoreRoute)
        .toList();
  }

  /** An export writes to any directory as the servers' user, so only operators may start one. */
  Route createExportRoute() {
    return Route.ofPost(
            "/v1/exports",
            request ->
                RestoreView.of(
                    restores.submit(
                        request.parseBody(RestoreView.ExportRequest.class).toRestoreRequest())))
        .withBody();
  }

  private List<RestoreView> listJobs(ApiRequest request) throws IOException {
    String tenant = request.findScope().isPresent() ? null : request.findParameter("tenant");
    return restores
        .getRestores()
        .listJobs(
            spec ->
                tenant == null
                    ? isVisible(request, spec.request().toNamespace())
                    : tenant.equals(spec.tenant().name())
                        || tenant.equals(spec.tenant().toString()))
        .stream()
        .map(RestoreView::of)
        .toList();
  }

  private RestoreView resumeRestore(ApiRequest request) throws IOException {
    RestoreStatus job = getJob(request);
    String id = job.id();
    RestoreRequest restore = restores.getRestores().getRequest(id);
    // An operator may have restored another tenant, or to the source, under this tenant's prefix.
    TenantId scope = request.findScope().orElse(null);
    if (scope != null) {
      confineRestore(restore, scope);
      if (job.state() != RestoreStatus.State.RUNNING
          && job.state() != RestoreStatus.State.COMPLETE) {
        return submitForTenant(scope, () -> restores.getRestores().resume(id));
      }
    }
    return RestoreView.of(restores.getRestores().resume(id));
  }

  private RestoreStatus getJob(ApiRequest request) throws IOException {
    RestoreStatus job = restores.getJob(request.getParameter("id"));
    if (!isVisible(request, job.namespace())) {
      throw new UnknownJobException("restore", job.id());
    }
    return job;
  }

  /** A tenant sees the jobs that restore into its own namespaces. */
  private static boolean isVisible(ApiRequest request, String namespace) {
    return namespace.startsWith(request.findScope().map(TenantCopies::getPrefix).orElse(""));
  }

  private RestoreView startRestore(ApiRequest request) throws IOException {
    RestoreView.Request body = request.parseBody(RestoreView.Request.class);
    RestoreRequest restore = convertRequest(body);
    TenantId scope = request.findScope().orElse(null);
    if (scope == null) {
      restores.getRestores().requireOwnNamespace(restore);
      return RestoreView.of(restores.submit(restore));
    }
    RestoreRequest confined = confineRestore(restore, scope);
    return submitForTenant(scope, () -> restores.submit(confined));
  }

  private RestoreView submitForTenant(TenantId tenant, TenantRestoreLimit.Submission submission)
      throws IOException {
    return RestoreView.of(
        restores.getTenantLimit().submitWithinLimit(TenantCopies.getPrefix(tenant), submission));
  }

  /** Keeps a tenant's restore to its own data, and to namespaces that no other tenant can have. */
  private RestoreRequest confineRestore(RestoreRequest request, TenantId tenant)
      throws IOException {
    String tenantId = Actor.requireOwnTenant(tenant, request.tenant());
    if (request.site() != RestoreRequest.Site.REMOTE) {
      throw new AccessDeniedException("a tenant's token restores only to the remote site");
    }
    if (!tenantId.equals(request.tenant())) {
      TenantCatalog own = catalog.open(tenant);
      Branches.requireUndivergedCut(
          tenant,
          request.selectsLatestCut() ? own.refresh() : own.refreshLog(),
          request.backupId(),
          request.time());
    }
    String prefix = TenantCopies.getPrefix(tenant);
    String namespace =
        (request.toNamespace().startsWith(prefix) ? "" : prefix) + request.toNamespace();
    if (catalog.findTenant(namespace).isPresent()) {
      throw new RefusedException("the namespace " + namespace + " is reserved; choose another");
    }
    return new RestoreRequest(
        tenantId,
        request.backupId(),
        request.time(),
        namespace,
        request.table(),
        request.toTable(),
        request.rows(),
        request.keepTtl(),
        request.site(),
        request.allowSuspect(),
        false,
        request.fromRepository());
  }

  private static RestoreRequest convertRequest(RestoreView.Request body) {
    Scan rows =
        body.rowPrefix() != null
            ? new Scan().setStartStopRowForPrefixScan(RowKeys.parseRow(body.rowPrefix()))
            : new Scan()
                .withStartRow(RowKeys.parseRow(body.startRow()))
                .withStopRow(RowKeys.parseRow(body.stopRow()));
    try {
      return new RestoreRequest(
          body.tenant(),
          body.backup(),
          body.time() == null ? null : body.time().toEpochMilli(),
          body.toNamespace(),
          body.table(),
          body.toTable(),
          new KeyRange(rows.getStartRow(), rows.getStopRow()),
          body.keepTtl(),
          body.site() == RestoreView.TargetSite.SOURCE
              ? RestoreRequest.Site.SOURCE
              : RestoreRequest.Site.REMOTE,
          body.allowSuspect(),
          body.allowOtherTenant(),
          body.fromRepository());
    } catch (IllegalArgumentException e) {
      throw new ConfigException("invalid restore: " + e.getMessage());
    }
  }
}
