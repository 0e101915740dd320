package dev.tallow.server.api;

import static dev.tallow.server.api.TenantParameter.requireTenant;

import dev.tallow.common.config.MonitoringSettings;
import dev.tallow.common.config.Units;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.monitor.ComplianceReport;
import dev.tallow.operations.monitor.HistoryRecorder;
import dev.tallow.operations.monitor.HistoryStore;
import dev.tallow.operations.monitor.LinkUsage;
import dev.tallow.operations.monitor.Metrics;
import dev.tallow.operations.status.RemoteReport;
import dev.tallow.operations.status.SiteReader;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.rpc.api.ApiRequest;
import dev.tallow.rpc.api.Content;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.TimelineView;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Timelines, the metrics and the compliance report, with the tasks that feed them. */
record MonitoringRoutes(
    ServerContext context,
    SiteReader<RemoteReport> reporter,
    HistoryStore history,
    LinkUsage linkUsage) {
  private static final Duration DEFAULT_PERIOD = Duration.ofDays(30);

  static MonitoringRoutes start(ServerContext context, SiteReader<RemoteReport> reporter) {
    HistoryStore history = new HistoryStore(context.storage());
    HistoryRecorder recorder =
        new HistoryRecorder(history, reporter, context.settings(), context.clock());
    LinkUsage linkUsage = new LinkUsage(context.storage(), context.clock());
    TaskRunner tasks = context.tasks();
    tasks.repeat(
        "history",
        () -> context.settings().get().get(MonitoringSettings.SAMPLE_INTERVAL),
        () -> {
          if (context.ownership().owns("monitoring/history")) {
            recorder.runOnce();
          }
        });
    tasks.repeat("link-usage", () -> LinkUsage.SAMPLE_INTERVAL, linkUsage::runOnce);

    return new MonitoringRoutes(context, reporter, history, linkUsage);
  }

  List<Route> listRoutes() {
    return List.of(
        Route.ofGet("/metrics", request -> readMetrics()),
        Route.ofGet("/v1/link", request -> linkUsage.listSamples()),
        Route.ofGet("/v1/tenants/{tenant}/timeline", this::readTimeline, "from", "max_incrementals")
            .withAccess(Route.Access.TENANT),
        Route.ofGet("/v1/report", this::computeReport, "tenant", "from", "to")
            .withAccess(Route.Access.TENANT));
  }

  private Content readMetrics() throws IOException, InterruptedException {
    return new Content(
        Metrics.CONTENT_TYPE,
        Metrics.formatRemote(
            reporter.readReport(null), context.settings().get(), context.clock().millis()));
  }

  private TimelineView readTimeline(ApiRequest request) throws IOException {
    long from = request.parseTime("from", context.clock().instant(), Instant.EPOCH);
    TenantId tenant = requireTenant(context.catalog(), request);
    CatalogState state = context.catalog().open(tenant).refresh();
    TimelineView timeline =
        TimelineView.of(tenant, state, from)
            .limitIncrementals(
                request.parseParameter("max_incrementals", Units::parseCount, Integer.MAX_VALUE));
    if (request.findScope().isPresent()) {
      return TenantViews.restrictTimeline(timeline);
    }
    Failover failover = state.controls().failover();
    return failover == null
            || request.getParameter("tenant").contains("@")
            || failover.syncPoint() == 0
            || !context.catalog().listTenants().contains(failover.origin())
        ? timeline
        : timeline.prependOrigin(
            context.catalog().open(failover.origin()).getRecent(), failover.syncPoint());
  }

  private ComplianceReport computeReport(ApiRequest request) throws IOException {
    Instant now = context.clock().instant();
    long to = request.parseTime("to", now, now);
    long from = request.parseTime("from", now, Instant.ofEpochMilli(to).minus(DEFAULT_PERIOD));
    String tenant = request.findParameter("tenant");
    if (tenant != null) {
      requireTenant(context.catalog(), tenant);
    }
    return ComplianceReport.compute(history, from, to, tenant);
  }
}
