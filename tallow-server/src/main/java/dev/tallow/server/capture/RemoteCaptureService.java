package dev.tallow.server.capture;

import dev.tallow.agent.EmbeddedAgent;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.standby.HBasePrimarySite;
import dev.tallow.hbase.standby.HBasePromotedCopies;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.remote.branch.BranchLog;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.server.ServerContext;
import dev.tallow.server.full.FullReceiver;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Captures the promoted namespaces of the remote HBase. Capture reads all of its WALs, the
 * applier's too, so it starts only with the first promotion.
 */
public final class RemoteCaptureService implements Closeable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);
  private static final int THREAD_COUNT = 32;

  private final ServerContext context;
  private final HBasePromotedCopies copies;
  private final HBasePrimarySite records;
  private final SealRequests requests = new SealRequests();
  private final RemoteSelection selection = new RemoteSelection();
  private final LocalLink fulls = new LocalLink();
  private final LogTransport log;
  private final DrainCoordinator drains;
  private volatile @Nullable Settings settings;
  private volatile @Nullable EmbeddedAgent agent;
  private List<String> expectedNamespaces = List.of();
  private @Nullable Boolean hasRun;
  private boolean isClosed;

  private RemoteCaptureService(
      ServerContext context,
      Repository repository,
      FrameReceiver frames,
      HBaseStandby standby,
      DrainCoordinator drains) {
    this.context = context;
    this.drains = drains;
    this.copies = new HBasePromotedCopies(context.site(), standby);
    this.records = standby.getRecords();
    LogReceiver receiver =
        new LogReceiver(
            Site.REMOTE,
            repository,
            frames,
            context.clock(),
            context.tasks().newExecutor("branch-log-storage", THREAD_COUNT));
    this.log =
        new BranchTransport(
            new BranchLog(context.catalog(), receiver),
            context.tasks().newExecutor("branch-log", THREAD_COUNT));
  }

  public static RemoteCaptureService start(
      ServerContext context,
      Repository repository,
      FrameReceiver frames,
      HBaseStandby standby,
      DrainCoordinator drains) {
    RemoteCaptureService service =
        new RemoteCaptureService(context, repository, frames, standby, drains);
    FullReceiver.start(context, Site.REMOTE, service.fulls, service.requests);
    context.tasks().repeat("remote-capture", () -> INTERVAL, service::updateSelection);
    context
        .stalls()
        .addSource(
            () ->
                Optional.ofNullable(service.agent)
                    .map(EmbeddedAgent::listStalls)
                    .orElse(List.of()));
    return service;
  }

  /** Returns the barriers and seals that clients request from this capture. */
  public SealRequests getRequests() {
    return requests;
  }

  /** HBase names the namespaces, so their log is kept while the repository is unavailable. */
  private synchronized void updateSelection() throws IOException, InterruptedException {
    long now = context.clock().millis();
    selection.updateNamespaces(
        copies.listPromotedCopies().stream().map(copy -> copy.holder().name()).toList(), now);
    selection.updateNamespaces(records.listNamespaces(), now);
    if (isClosed || (agent == null && selection.isEmpty() && !hasRun())) {
      return;
    }
    selection.updateNamespaces(listExpectedNamespaces(), now);
    settings = selection.deriveSettings(context.settings().get(), context.site().getRemoteSpool());
    if (agent == null) {
      agent =
          EmbeddedAgent.start(
              new EmbeddedAgent.Host(
                  () -> Objects.requireNonNull(settings),
                  context.clock(),
                  context.site(),
                  context.ownership(),
                  log,
                  fulls,
                  requests,
                  times -> drains.exchangeTasks(Site.REMOTE, times, context.listOwnedTenants())));
    }
  }

  /** Keeps the last list while the repository is unavailable. Capture cannot start without one. */
  private List<String> listExpectedNamespaces() throws IOException {
    try {
      expectedNamespaces = RemoteSelection.listExpectedNamespaces(context.catalog());
    } catch (IOException e) {
      if (agent == null) {
        throw e;
      }
      LoggerFactory.getLogger(RemoteCaptureService.class)
          .warn("cannot list the promoted tenants: {}", e.toString());
    }
    return expectedNamespaces;
  }

  private boolean hasRun() throws IOException {
    if (hasRun == null) {
      hasRun = EmbeddedAgent.hasRun(context.site());
    }
    return hasRun;
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    if (agent != null) {
      agent.close();
    }
  }
}
