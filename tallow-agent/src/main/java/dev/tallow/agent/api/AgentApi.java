package dev.tallow.agent.api;

import dev.tallow.agent.AgentContext;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.agent.full.FullService;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.RefusedException;
import dev.tallow.hbase.SourceRevocations;
import dev.tallow.hbase.wal.ReadOnlyNamespaces;
import dev.tallow.operations.access.TokenStore;
import dev.tallow.operations.access.Tokens;
import dev.tallow.operations.monitor.AlertSource;
import dev.tallow.operations.monitor.Metrics;
import dev.tallow.operations.status.SourceProbe;
import dev.tallow.operations.status.SourceReporter;
import dev.tallow.rpc.api.AccessControl;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.ApiServer;
import dev.tallow.rpc.api.Content;
import dev.tallow.rpc.api.HttpSiteReader;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.api.SiteApi;
import dev.tallow.rpc.api.StatusReader;
import dev.tallow.rpc.api.TenantChange;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.sequence.ModeRecord;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The HTTP API of an agent: the source's status, and changes to tenants. */
public final class AgentApi {

  private final AgentContext context;
  private final WalSource source;

  private AgentApi(AgentContext context, WalSource source) {
    this.context = context;
    this.source = source;
  }

  /** Starts publishing reports and serving on {@code api.listen}. */
  public static ApiServer start(
      AgentContext context, WalSource source, CaptureService capture, FullService fulls)
      throws IOException {
    SourceProbe probe = AgentProbe.start(context, capture, fulls);
    Supplier<Settings> settings = context.settings();
    SiteApi site =
        new SiteApi(
            settings, context.clock(), context.ownership(), context.tasks(), context.storage());
    SourceReporter reporter =
        new SourceReporter(
            context.storage(),
            context.spool(),
            probe,
            settings,
            context.clock(),
            site.newReaderPool());
    AgentApi api = new AgentApi(context, source);
    List<Route> routes = new ArrayList<>();
    routes.add(Route.ofGet("/metrics", request -> api.readMetrics(reporter)));

    routes.add(Route.ofGet("/v1/source/namespaces", request -> api.listNamespaces()));
    for (TenantChange.Action action : TenantChange.Action.values()) {
      routes.add(
          Route.ofPost(
              "/v1/tenants/{tenant}/" + action,
              request ->
                  api.changeTenant(
                      request.getParameter("tenant"), action, request.isSet("dry_run")),
              "dry_run"));
    }
    TokenStore tokens =
        new TokenStore(
            context.storage(),
            new SourceRevocations(context.site().getConfiguration()),
            context.clock());
    context
        .tasks()
        .repeat("token-revocations", () -> Duration.ofMinutes(1), tokens::reconcileRevocations);
    return site.start(
        () -> reporter.publish(context.ownership()),
        new AlertSource.Source(reporter, settings),
        () ->
            new StatusReader(
                reporter,
                HttpSiteReader.ofRemote(
                    settings.get(), Tokens.readFile(settings.get(), ApiSettings.SOURCE_TOKEN_FILE)),
                settings.get()),
        routes,
        AccessControl.ofAgent(settings, context.storage(), tokens, context.clock()));
  }

  private Content readMetrics(SourceReporter reporter) throws IOException, InterruptedException {
    return new Content(
        Metrics.CONTENT_TYPE,
        Metrics.formatSource(
            reporter.readReport(null),
            LinkStatus.readReports(context.storage(), context.clock().millis())));
  }

  private List<String> listNamespaces() throws IOException {
    try (org.apache.hadoop.hbase.client.Admin admin = context.site().getConnection().getAdmin()) {
      return Stream.of(admin.listNamespaces())
          .filter(name -> SelectionSettings.isIncluded(context.settings().get(), name))
          .toList();
    }
  }

  private TenantChange changeTenant(String tenant, TenantChange.Action action, boolean dryRun)
      throws IOException {
    if (!context.spool().listTenants().contains(tenant)) {
      throw ApiException.ofUnknownTenant(tenant);
    }
    // The source's queue has none of such a tenant's new writes, and the only copy of unsent ones.
    if (action != TenantChange.Action.RESUME
        && !ReadOnlyNamespaces.read(context.site().getConfiguration(), Set.of(tenant)).isEmpty()) {
      throw new RefusedException(
          "tenant %s runs at the remote site, and 'tallow tenant %s' changes only the source's capture; run 'tallow standby failback %1$s' first, or 'tallow backup start %1$s --full' for a new full"
              .formatted(tenant, action));
    }
    TenantSpool queue = context.spool().open(tenant);
    SpoolState state = queue.refresh();
    boolean isRebaseline = action == TenantChange.Action.REBASELINE;
    if (state.mode() == SpoolState.Mode.EXCLUDED) {
      throw new RefusedException(
          "namespace " + tenant + " is excluded; change namespaces.include or namespaces.exclude");
    }
    if (state.mode() == SpoolState.Mode.REMOVED
        && (isRebaseline || action == TenantChange.Action.PAUSE)) {
      throw new RefusedException(
          "tenant %s was removed; run 'tallow tenant resume %1$s' to protect it again"
              .formatted(tenant));
    }
    if (!dryRun) {
      ModeRecord modeRecord = new ModeRecord(source);
      switch (action) {
        case PAUSE -> modeRecord.setMode(queue, SpoolState.Mode.PAUSED);
        case RESUME -> modeRecord.setMode(queue, SpoolState.Mode.ACTIVE);
        case REMOVE -> modeRecord.setMode(queue, SpoolState.Mode.REMOVED);
        case REBASELINE ->
            queue.evict(new Gap(Gap.Cause.OPERATOR, "an operator asked for a re-baseline"));
      }
    }
    return new TenantChange(
        tenant,
        action,
        dryRun,
        isRebaseline || action == TenantChange.Action.REMOVE ? state.getDiscardableBytes() : 0);
  }
}
