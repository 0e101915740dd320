package dev.tallow.agent;

import com.google.common.io.Closer;
import dev.tallow.agent.api.SpoolAlerts;
import dev.tallow.agent.full.FullService;
import dev.tallow.agent.link.ShipperService;
import dev.tallow.agent.spool.SpoolService;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.BarrierRequests;
import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stall;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.hbase.store.StorageRequirements;
import dev.tallow.hbase.wal.HBaseDrainCluster;
import dev.tallow.hbase.wal.HBaseWalSource;
import dev.tallow.rpc.LinkClient;
import dev.tallow.rpc.membership.ZooKeeperOwnership;
import dev.tallow.source.capture.RequestedBarriers;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.SourceDrains;
import dev.tallow.source.spool.CappedSpool;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * An agent's capture and fulls inside a server, for the remote HBase. It has no link, so its log is
 * never merged into net changes.
 */
public final class EmbeddedAgent implements Closeable {
  private static final Duration BARRIER_INTERVAL = Duration.ofMillis(100);
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(500);

  private final Closer resources = Closer.create();
  private final TaskRunner tasks = new TaskRunner();

  /**
   * The server that runs the agent.
   *
   * @param settings an agent's, whose source is the remote HBase
   * @param ownership over the repository's tenants
   * @param fulls reaches only this server
   * @param drains takes the drained times, and returns the tasks of this server's tenants
   */
  public record Host(
      Supplier<Settings> settings,
      InstantSource clock,
      HBaseSite site,
      Ownership ownership,
      LogTransport log,
      LinkClient fulls,
      SealRequests requests,
      IoFutures.Mapper<Map<TenantId, Long>, DrainMessages.Tasks> drains) {}

  /** A server knows only the fulls of its own tenants, so no other process can take a share. */
  private record SoleWorker(Ownership tenants) implements Ownership {
    @Override
    public String getSelf() {
      return tenants.getSelf();
    }

    @Override
    public List<String> getMembers() {
      return List.of(getSelf());
    }

    @Override
    public boolean owns(String key) {
      return tenants.owns(key);
    }
  }

  private EmbeddedAgent() {}

  /** Starts every service, or stops those that had started and throws. */
  public static EmbeddedAgent start(Host host) throws IOException, InterruptedException {
    EmbeddedAgent agent = new EmbeddedAgent();
    try {
      agent.startServices(host);
    } catch (IOException | InterruptedException | RuntimeException e) {
      agent.close();
      throw e;
    }
    return agent;
  }

  /** Whether capture has ever run. The plugin holds files for it from then on. */
  public static boolean hasRun(HBaseSite site) throws IOException {
    return !ObjectStores.openForAgent(site.getRemoteSpool(), site.getConfiguration())
        .list(Shards.DIRECTORY)
        .isEmpty();
  }

  private void startServices(Host host) throws IOException, InterruptedException {
    HBaseSite site = host.site();
    Supplier<Settings> settings = host.settings();
    InstantSource clock = host.clock();
    URI spoolUri = settings.get().get(SiteSettings.SPOOL);
    StorageRequirements.checkRemoteSpoolEncryption(settings.get(), site.getConfiguration());
    ZooKeeperOwnership membership = resources.register(Agent.joinAgents(site, settings.get()));
    Storage plainStorage =
        Storages.open(ObjectStores.openForAgent(spoolUri, site.getConfiguration()));
    membership.connectNotifications(plainStorage.notifications(), tasks);
    membership.startSlowdownDetection(tasks);
    Storage storage = plainStorage.withNotifyingLogs(membership, clock);
    CappedSpool spool = new CappedSpool(storage, settings, clock);
    AgentContext context =
        new AgentContext(settings, clock, membership, tasks, site, storage, spool);
    CapturePipeline pipeline =
        CapturePipeline.start(
            context,
            spool,
            resources.register(new HBaseWalSource(site, spoolUri).atRemoteSite()),
            () -> settings.get().get(SelectionSettings.INCLUDE));
    SpoolService.startCollection(context, spool);
    SpoolAlerts.startEmbedded(context);
    ShipperService.start(context, pipeline.buffered(), host.log(), new Priorities(settings, clock));
    RequestedBarriers barriers = new RequestedBarriers(pipeline.capture());
    tasks.repeat(
        "barrier-poll",
        () -> BARRIER_INTERVAL,
        () -> {
          BarrierRequests.Pending pending = host.requests().answerPoll(barriers.pollResults());
          barriers.setRequests(Set.copyOf(pending.requests()));
          pipeline.capture().requestSeals(pending.sealTenants());
        });
    SourceDrains drains =
        new SourceDrains(
            resources.register(new HBaseDrainCluster(site.getConfiguration(), spoolUri)),
            pipeline.capture());
    tasks.repeat(
        "remote-drain",
        () -> DRAIN_INTERVAL,
        () -> drains.advanceDrains(host.drains().apply(drains.getDrainedTimes())));
    Ownership worker = new SoleWorker(host.ownership());
    FullService.startEmbedded(
        new AgentContext(settings, clock, worker, tasks, site, storage, spool),
        host.fulls(),
        pipeline.capture());
  }

  public List<Stall> listStalls() {
    return tasks.getStalls().listStalls();
  }

  /** The tasks stop first, because they use the other resources. */
  @Override
  public void close() throws IOException {
    tasks.close();
    resources.close();
  }
}
