package dev.tallow.server;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.PackCache;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.Storage;
import dev.tallow.common.store.WriteProbe;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseHoldMarkers;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.hbase.store.ClusterBindings;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.HoldRecords;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RetentionRecords;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.rpc.BindingMonitor;
import dev.tallow.rpc.Daemon;
import dev.tallow.rpc.LinkHandlers;
import dev.tallow.rpc.api.ApiServer;
import dev.tallow.rpc.api.Route;
import dev.tallow.rpc.link.ServerLink;
import dev.tallow.rpc.membership.MemberGroup;
import dev.tallow.rpc.membership.RepositoryMount;
import dev.tallow.rpc.membership.ZooKeeperOwnership;
import dev.tallow.server.api.ServerApi;
import dev.tallow.server.capture.RemoteCaptureService;
import dev.tallow.server.chain.ChainService;
import dev.tallow.server.full.FullReceiver;
import dev.tallow.server.link.BackfillHandlers;
import dev.tallow.server.link.GroupLogService;
import dev.tallow.server.link.LinkServer;
import dev.tallow.server.primary.PrimaryService;
import dev.tallow.server.recovery.BranchService;
import dev.tallow.server.recovery.DirectFences;
import dev.tallow.server.recovery.DrainRunner;
import dev.tallow.server.recovery.RecoveryService;
import dev.tallow.server.restore.OverflowStorage;
import dev.tallow.server.restore.RestoreService;
import dev.tallow.server.revert.RevertService;
import dev.tallow.server.standby.LoadHandlers;
import dev.tallow.server.standby.SourceIdService;
import dev.tallow.server.standby.StandbyService;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The remote-site process: wires its services together and stops them. */
public final class Server {
  private static final Duration FULL_RECORD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration KEY_INTERVAL = Duration.ofSeconds(1);

  private Server() {}

  /** Starts every service, or throws {@link ConfigException} and stops those that had started. */
  public static Daemon start(SettingsFile file) throws IOException, InterruptedException {
    return Daemon.start(file, Server::startServices);
  }

  private static void startServices(Daemon daemon, SettingsFile file)
      throws IOException, InterruptedException {
    Settings settings = file.get();
    InstantSource clock = InstantSource.system();
    HBaseSite site = daemon.register(HBaseSite.load(settings, SiteSettings.REMOTE_HBASE_CONFIG));
    URI uri = settings.get(SiteSettings.REPOSITORY);
    MemberGroup group =
        MemberGroup.ofServers(
            site.getZooKeeperQuorum(), site.getZooKeeperConfig(), site.getZooKeeperNode(), uri);
    if ("file".equalsIgnoreCase(uri.getScheme()) && uri.getPath() != null) {
      RepositoryMount.requireMounted(group, Path.of(uri.getPath()));
    }
    RepositoryStore store = RepositoryStore.openForServer(settings, site.getConfiguration());
    ZooKeeperOwnership membership = daemon.register(new ZooKeeperOwnership(group, settings));

    TaskRunner tasks = daemon.startTasks(file);
    BindingMonitor.start(
        daemon, tasks, ClusterBindings.openRepository(settings, site.getConfiguration()));
    Storage plainStorage = store.storage();
    membership.connectNotifications(plainStorage.notifications(), tasks);
    membership.startSlowdownDetection(tasks);
    BalancedOwnership ownership = new BalancedOwnership(membership, plainStorage);
    Storage storage = plainStorage.withNotifyingLogs(ownership, clock);
    Repository repository = openRepository(storage, site, file);
    startFullRecords(tasks, site, repository);
    ServerContext context =
        new ServerContext(file, clock, ownership, tasks, site, storage, repository);

    Path keyFile = Path.of(settings.get(RepositorySettings.KEY_FILE));
    tasks.repeat(
        "key-holder",
        () -> KEY_INTERVAL,
        () -> store.keyHolders().publishKeys(ownership.getSelf(), MasterKeys.read(keyFile)));
    ChainService.start(context, repository);
    FrameReceiver frames = GroupLogService.start(context, repository);
    var promotions = new OverflowPromotions(repository, OverflowStorage.openIfSupported(context));
    ReturnBudget returnBudget =
        new ReturnBudget(file, InstantSource.system(), () -> ownership.getMembers().size());
    StandbyService standbys =
        daemon.register(StandbyService.start(context, frames, promotions, returnBudget));
    HBaseStandby standby = standbys.getClusters().getStandby(Site.REMOTE);
    RestoreService restores = daemon.register(RestoreService.start(context, returnBudget));
    LinkServer link = daemon.register(LinkServer.start(context, repository, frames, ownership));
    LinkHandlers handlers = link.getHandlers();
    SealRequests seals = new SealRequests();
    FullReceiver.start(context, Site.SOURCE, handlers, seals);
    DrainCoordinator drains = new DrainCoordinator(repository, promotions::openCatalog, clock);
    RemoteCaptureService capture =
        daemon.register(RemoteCaptureService.start(context, repository, frames, standby, drains));
    Function<Site, SealRequests> sealsBySite =
        primary -> primary == Site.SOURCE ? seals : capture.getRequests();
    BackfillHandlers.register(repository, ownership, handlers);
    SourceIdService.start(context, handlers);
    handlers.register(ServerLink.LIST_SEAL_REQUESTS, (poll, payload) -> seals.listTenants());
    handlers.register(ServerLink.POLL_BARRIERS, (poll, payload) -> seals.answerPoll(poll));

    DrainRunner.start(context, drains, handlers, sealsBySite);
    LoadHandlers.register(handlers, standbys.getAgentLoads(), storage, returnBudget);
    BranchService branches = BranchService.start(context, repository, standby, drains, handlers);
    DirectFences.start(context, standbys.getClusters(), drains, branches);
    List<Route> recoveryRoutes =
        new ArrayList<>(
            RecoveryService.start(
                context, repository, promotions, store.keys(), standbys, restores.getRestores()));
    recoveryRoutes.addAll(
        daemon.register(new RevertService(context, returnBudget, seals)).listRoutes());
    var primaries = PrimaryService.start(context, repository, standbys, promotions, sealsBySite);
    recoveryRoutes.addAll(primaries.listRoutes());
    ApiServer api =
        daemon.register(
            ServerApi.start(
                context,
                repository,
                restores,
                promotions,
                primaries.createLostTermCheck(),
                sealsBySite,
                recoveryRoutes));
    startMonitors(context, membership, link, api);
  }

  /** Starts the jobs that send the agents to other servers while this one cannot serve them. */
  private static void startMonitors(
      ServerContext context, ZooKeeperOwnership membership, LinkServer link, ApiServer api) {
    SlowServerMonitor slowness =
        new SlowServerMonitor(
            membership, context.storage(), context.clock(), link.getListener()::setRefusal);
    slowness.start(context.tasks());
    new RepositoryMonitor(
            membership,
            cause -> {
              slowness.setOtherCause(cause);
              api.setHealthFailure(cause);
            })
        .startProbing(context.tasks(), new WriteProbe(context.storage().objects(), membership));
  }

  private static void startFullRecords(TaskRunner tasks, HBaseSite site, Repository repository)
      throws IOException {
    HoldRecords.Markers markers = new HBaseHoldMarkers(site.getConfiguration(), "fulls");
    tasks.repeat(
        "full-records",
        () -> FULL_RECORD_INTERVAL,
        () -> repository.getFullRecords().synchronizeMarkers(markers));
  }

  private static Repository openRepository(Storage storage, HBaseSite site, SettingsFile file)
      throws IOException {
    return new Repository(
        storage,
        InstantSource.system(),
        new HoldRecords(new HBaseHoldMarkers(site.getConfiguration(), "holds")),
        new RetentionRecords(
            tenant -> new HBaseHoldMarkers(site.getConfiguration(), "retention/" + tenant)),
        new GroupLogs(
            storage,
            new PackCache(() -> file.get().get(RepositorySettings.PACK_CACHE_SIZE)),
            new SecureRandom()));
  }
}
