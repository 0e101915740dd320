package dev.tallow.rpc.api;

import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Task;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.monitor.AlertSource;
import dev.tallow.operations.monitor.Metrics;
import dev.tallow.operations.monitor.ProcessMetrics;
import dev.tallow.operations.status.StallReports;
import dev.tallow.operations.status.TenantReports;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/** What the APIs of both sites share: the status report, its routes and the alerts. */
public record SiteApi(
    Supplier<Settings> settings,
    InstantSource clock,
    Ownership ownership,
    TaskRunner tasks,
    Storage storage) {
  private static final Duration STALL_INTERVAL = Duration.ofSeconds(1);
  private static final int READER_THREAD_COUNT = 16;

  public ExecutorService newReaderPool() {
    return tasks.newExecutor("status-reader", READER_THREAD_COUNT);
  }

  /** Repeats {@code publisher}, delivers {@code alerts}, and serves on {@code api.listen}. */
  public ApiServer start(
      Task publisher,
      AlertSource alerts,
      Supplier<StatusReader> readers,
      List<Route> siteRoutes,
      AccessControl access)
      throws IOException {
    Job publishing = tasks.repeat("status", () -> TenantReports.PUBLISH_INTERVAL, publisher);
    storage.notifications().subscribe(TenantReports.REQUEST_TOPIC, topic -> publishing.wake());
    StallReports stalls = new StallReports(storage, clock);
    tasks.repeat(
        "stall-report",
        () -> STALL_INTERVAL,
        () -> stalls.publishStalls(ownership.getSelf(), tasks.getStalls().listStalls()));
    Webhook.start(alerts, storage, settings, clock, ownership, tasks);
    List<Route> routes = new ArrayList<>(StatusReader.listRoutes(alerts.getSite(), readers));
    routes.addAll(siteRoutes);
    routes.add(
        Route.ofGet(
            ProcessMetrics.PATH,
            request -> new Content(Metrics.CONTENT_TYPE, ProcessMetrics.formatMetrics())));
    ApiServer server = new ApiServer(settings.get(), routes, access, tasks);
    server.setSlowCheck(() -> ownership.getSlowMembers().contains(ownership.getSelf()));
    return server;
  }
}
