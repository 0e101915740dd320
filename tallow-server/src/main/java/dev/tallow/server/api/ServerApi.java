package dev.tallow.server.api;

import dev.tallow.common.config.Settings;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.SourceRevocations;
import dev.tallow.operations.access.TokenStore;
import dev.tallow.operations.monitor.AlertSource;
import dev.tallow.operations.status.RemoteReporter;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.full.FullProgressReader;
import dev.tallow.remote.primary.LostTermCheck;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.rpc.api.AccessControl;
import dev.tallow.rpc.api.ApiServer;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.SiteApi;
import dev.tallow.rpc.api.StatusReader;
import dev.tallow.server.ServerContext;
import dev.tallow.server.recovery.PauseDetector;
import dev.tallow.server.restore.RestoreService;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The HTTP API of a server: the remote site's status, backups and restores. */
public final class ServerApi {

  private static final int POLL_THREAD_COUNT = 32;

  private ServerApi() {}

  /** Starts publishing reports and serving on {@code api.listen}. */
  public static ApiServer start(
      ServerContext context,
      Repository repository,
      RestoreService restores,
      OverflowPromotions promotions,
      LostTermCheck lostTerms,
      Function<Site, SealRequests> seals,
      List<Route> recoveryRoutes)
      throws IOException {
    Supplier<Settings> settings = context.settings();
    SiteApi site =
        new SiteApi(
            settings, context.clock(), context.ownership(), context.tasks(), context.storage());
    RemoteReporter reporter =
        new RemoteReporter(
            context.storage(), repository, settings, context.clock(), site.newReaderPool());
    List<Route> routes = new ArrayList<>();
    RestoreRoutes restoreRoutes = new RestoreRoutes(restores, repository);
    routes.addAll(restoreRoutes.listRoutes());
    routes.add(restoreRoutes.createExportRoute());
    routes.addAll(
        new BackupRoutes(
                repository,
                context.storage(),
                new FullProgressReader(
                    context.storage(), repository, context.settings(), context.clock()),
                seals,
                settings,
                context.clock(),
                context.tasks().newExecutor("incremental-poll", POLL_THREAD_COUNT))
            .listRoutes());
    routes.addAll(
        new StandbyRoutes(
                repository,
                context.clock(),
                context.site(),
                promotions,
                lostTerms,
                new Predecessors(repository, context.storage()),
                PauseDetector.startDetector(context.tasks()))
            .listRoutes());
    routes.addAll(MonitoringRoutes.start(context, reporter).listRoutes());
    routes.addAll(new HistoryRoutes(context).listRoutes());
    routes.addAll(DashboardRoutes.listRoutes());
    routes.addAll(recoveryRoutes);
    return site.start(
        () -> reporter.publish(context.ownership()),
        new AlertSource.Remote(reporter, settings),
        () -> new StatusReader(HttpSiteReader.ofSource(settings.get()), reporter, settings.get()),
        routes,
        AccessControl.ofServer(settings, context.storage(), startTokens(context), context.clock())
            .withAuditLog(restores.getAuditLog()));
  }

  private static TokenStore startTokens(ServerContext context) throws IOException {
    var revocations = new SourceRevocations(context.site().getConfiguration());
    TokenStore tokens = new TokenStore(context.storage(), revocations, context.clock());
    context
        .tasks()
        .repeat("token-revocations", () -> Duration.ofMinutes(1), tokens::reconcileRevocations);
    return tokens;
  }
}
