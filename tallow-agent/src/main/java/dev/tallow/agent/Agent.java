package dev.tallow.agent;

import dev.tallow.agent.api.AgentApi;
import dev.tallow.agent.api.SpoolAlerts;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.agent.capture.PeerService;
import dev.tallow.agent.failover.FailoverService;
import dev.tallow.agent.failover.LoadService;
import dev.tallow.agent.full.FullService;
import dev.tallow.agent.link.LinkService;
import dev.tallow.agent.link.SourceAnnouncer;
import dev.tallow.agent.spool.BackfillService;
import dev.tallow.agent.spool.SpoolService;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.link.ConnectedAgents;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Placement;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.hbase.store.ClusterBindings;
import dev.tallow.hbase.store.ObjectStores;
import dev.tallow.hbase.store.StorageRequirements;
import dev.tallow.hbase.wal.HBaseDrainCluster;
import dev.tallow.hbase.wal.HBaseWalSource;
import dev.tallow.rpc.BindingMonitor;
import dev.tallow.rpc.Daemon;
import dev.tallow.rpc.membership.MemberGroup;
import dev.tallow.rpc.membership.ZooKeeperOwnership;
import dev.tallow.source.spool.BufferedSpool;
import dev.tallow.source.spool.CappedSpool;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;

/** The source-site process: wires its services together and stops them. */
public final class Agent {

  private static final Duration PRESENCE_INTERVAL = Duration.ofSeconds(5);

  private Agent() {}

  /** Starts every service, or throws {@link ConfigException} before any has started. */
  public static Daemon start(SettingsFile file) throws IOException, InterruptedException {
    file.get().get(SpoolSettings.CAP);
    file.get().get(LinkSettings.BANDWIDTH);
    return Daemon.start(file, Agent::startServices);
  }

  static ZooKeeperOwnership joinAgents(HBaseSite site, Settings settings)
      throws IOException, InterruptedException {
    return new ZooKeeperOwnership(
        MemberGroup.ofAgents(
            site.getZooKeeperQuorum(), site.getZooKeeperConfig(), site.getZooKeeperNode()),
        settings);
  }

  private static void startServices(Daemon daemon, SettingsFile file)
      throws IOException, InterruptedException {
    Settings settings = file.get();
    InstantSource clock = InstantSource.system();
    HBaseSite site = daemon.register(HBaseSite.load(settings, SiteSettings.SOURCE_HBASE_CONFIG));
    URI spoolUri = settings.get(SiteSettings.SPOOL);
    ZooKeeperOwnership membership = daemon.register(joinAgents(site, settings));
    TaskRunner tasks = daemon.startTasks(file);
    StorageRequirements.checkSpoolEncryption(settings, site.getConfiguration());
    Storage plainStorage =
        Storages.open(ObjectStores.openForAgent(spoolUri, site.getConfiguration()));
    BindingMonitor.start(
        daemon, tasks, ClusterBindings.openSpool(settings, site.getConfiguration()));
    membership.connectNotifications(plainStorage.notifications(), tasks);
    membership.startSlowdownDetection(tasks);
    BalancedOwnership balanced = new BalancedOwnership(membership, plainStorage);
    ConnectedAgents connected =
        new ConnectedAgents(membership, plainStorage, clock, tasks.getStalls());
    Ownership ownership = connected.reassignKeys(balanced);
    Storage storage = plainStorage.withNotifyingLogs(ownership, clock);
    CappedSpool spool = new CappedSpool(storage, file, clock);
    HBaseWalSource walSource = daemon.register(new HBaseWalSource(site, spoolUri));
    spool.setStandbyCheck(walSource.getSiteRecords()::isStandby);
    AgentContext context = new AgentContext(file, clock, ownership, tasks, site, storage, spool);

    CapturePipeline pipeline =
        CapturePipeline.start(
            context, spool, walSource, () -> SelectionSettings.getPluginSelection(file.get()));
    BufferedSpool buffered = pipeline.buffered();
    CaptureService capture = pipeline.capture();
    SpoolAlerts.publishWebhook(context);
    daemon.register(PeerService.start(context, capture));
    SpoolService.start(context, spool, capture);
    LinkService link = daemon.register(LinkService.start(context, buffered));
    BackfillService.start(context, spool, link.getClient());
    SourceAnnouncer.start(context, link.getClient());
    capture.startSealPolling(link.getClient());
    tasks.repeat(
        "link-presence",
        () -> PRESENCE_INTERVAL,
        () -> connected.updateAgents(link.getClient().isUp()));
    balanced.startBalancing(
        tasks, () -> new Placement.Load(capture.measureCaptureLoad(), buffered.measureSealRates()));
    // Servers assign this work by hash, since they do not know the agents' placement.
    AgentContext hashedContext =
        new AgentContext(file, clock, connected.filterMembers(), tasks, site, storage, spool);
    FailoverService.start(
        hashedContext,
        link.getClient(),
        capture,
        daemon.register(new HBaseDrainCluster(site.getConfiguration(), spoolUri)));
    LoadService.start(context, link.getClient(), daemon.register(new HBaseStandby(site)));
    FullService fulls = FullService.start(hashedContext, link.getClient(), capture);
    daemon.register(AgentApi.start(context, walSource, capture, fulls));
  }
}
