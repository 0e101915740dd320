package dev.tallow.server.standby;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.KeyedPermits;
import dev.tallow.common.work.LogStage;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.PartitionedJob;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantRepository;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.standby.AgentLoads;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.JobWorkers;
import dev.tallow.remote.standby.Predecessors;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.SecondaryCluster;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StepQueue;
import dev.tallow.server.ServerContext;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs the appliers of the tenants that this server owns, and its shares of any tenant's job. Each
 * site's standbys have their own threads and permits, because calls to a silent site keep theirs.
 */
public final class StandbyService implements Closeable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /**
   * Beside {@link StandbySettings#THREADS}. Steps that run at once share their requests, so a
   * server takes at most this many steps in the time of three disk syncs.
   */
  private static final int SHORT_STEP_THREAD_COUNT = 496;

  /** One decides rows while the others wait for its writes. */
  private static final int THREADS_PER_RANGE = 3;

  private static final int POLICY_THREAD_COUNT = 2;
  private static final int SCRUB_THREAD_COUNT = 4;
  private static final int READ_THREAD_COUNT = 32;

  /**
   * A region's scrub costs about four NameNode calls, whose rate must not grow with the regions.
   */
  private static final Duration SCRUB_INTERVAL_PER_REGION = Duration.ofMillis(500);

  /** A failed scrub is the standby's error until one succeeds. */
  private static final Duration SCRUB_RETRY_DELAY = Duration.ofSeconds(5);

  /** After this time a tenant with a backlog yields its thread to the others. */
  private static final Duration TIME_SLICE = Duration.ofSeconds(10);

  private final ServerContext context;
  private final FrameReceiver receiver;
  private final RecentFrames frames;
  private final CompletableFuture<PartitionedJob<TenantId>> applierJob = new CompletableFuture<>();
  private final SiteClusters clusters;

  /** For loads, DDL and backlogs, which must not delay the tenants that are current. */
  private final Map<Site, KeyedPermits<TenantId>> slowWorkPermits;

  private final AgentLoads agentLoads;
  private final Map<Site, Executor> stepExecutors;
  private final Executor readExecutor;
  private final JobWorkers workers;
  private final Map<TenantId, StandbyApplier> appliers = new ConcurrentHashMap<>();
  private final OverflowPromotions promotions;
  private volatile @Nullable PartitionedJob<TenantId> scrubJob;

  private StandbyService(
      ServerContext context,
      FrameReceiver receiver,
      OverflowPromotions promotions,
      ReturnBudget budget) {
    this.context = context;
    this.promotions = promotions;
    this.receiver = receiver;
    this.clusters = new SiteClusters(context.site(), context.settings(), budget);
    this.frames = new RecentFrames(receiver::awaitRunningCommit);
    this.agentLoads = new AgentLoads(context.ownership(), context.clock());
    int threadCount = context.settings().get().get(StandbySettings.LOAD_THREADS);
    this.slowWorkPermits =
        Maps.toMap(
            List.of(Site.values()),
            site ->
                new KeyedPermits<>(
                    context.settings().get().get(StandbySettings.THREADS),
                    tenant -> applierJob.join().wake(tenant)));
    this.stepExecutors =
        Maps.toMap(
            List.of(Site.values()),
            site ->
                context
                    .tasks()
                    .newExecutor(site + "-standby-step", THREADS_PER_RANGE * threadCount));
    this.readExecutor = context.tasks().newExecutor("standby-read", READ_THREAD_COUNT);
    this.workers =
        new JobWorkers(
            context.tasks(),
            context.storage().notifications(),
            threadCount,
            tenant -> createContext(context.catalog().open(tenant)));
  }

  public AgentLoads getAgentLoads() {
    return agentLoads;
  }

  public SiteClusters getClusters() {
    return clusters;
  }

  public static StandbyService start(
      ServerContext context,
      FrameReceiver receiver,
      OverflowPromotions promotions,
      ReturnBudget budget) {
    StandbyService service = new StandbyService(context, receiver, promotions, budget);
    Job overflowCheck =
        context
            .tasks()
            .repeat(
                "promotion-overflow",
                () -> Notifications.FALLBACK_INTERVAL,
                service::checkOverflow);
    context
        .storage()
        .notifications()
        .subscribe(OverflowPromotions.TOPIC, topic -> overflowCheck.wake());
    receiver.subscribe(committed -> committed.forEach(service::keepFrame));

    PartitionedJob<TenantId> job =
        service.repeatForEachSite(
            "standby",
            () -> INTERVAL,
            context.settings().get().get(StandbySettings.THREADS) + SHORT_STEP_THREAD_COUNT,
            service::listTenants,
            service::applyLog);
    service.applierJob.complete(job);
    context.subscribeToOwnedTenants(job::wake);
    service.workers.subscribeToResults(
        tenant -> {
          if (service.appliers.containsKey(tenant)) {
            job.wake(tenant);
          }
        });
    service.scrubJob =
        service.repeatForEachSite(
            "standby-scrub",
            service::computeScrubInterval,
            SCRUB_THREAD_COUNT,
            () -> Set.copyOf(service.appliers.keySet()),
            service::scrubCopy);
    NewPrimaryService.start(context, service.clusters, service::computeScrubInterval);
    context
        .tasks()
        .repeatForEach(
            "standby-policy",
            () -> INTERVAL,
            POLICY_THREAD_COUNT,
            context::listOwnedTenants,
            tenant ->
                StandbyControl.enforcePolicy(
                    context.catalog().open(tenant),
                    context.settings().get(),
                    context.clock().millis()));
    return service;
  }

  private PartitionedJob<TenantId> repeatForEachSite(
      String name,
      Supplier<Duration> interval,
      int threadCount,
      TaskRunner.KeySource<TenantId> tenants,
      TaskRunner.KeyedTask<TenantId> task) {
    PartitionedJob<TenantId> job =
        new PartitionedJob<>(
            context.tasks(),
            name,
            "source-" + name,
            threadCount,
            tenant -> getStandbySite(tenant) == Site.SOURCE,
            task);
    context.tasks().repeat(name, interval, () -> job.pollKeys(tenants.listKeys()));
    return job;
  }

  /** The applier of a tenant that has moved to another server only gets closed. */
  private Site getStandbySite(TenantId tenant) {
    return context.ownership().owns(tenant.name())
        ? selectSite(context.catalog().open(tenant))
        : Site.REMOTE;
  }

  private void keepFrame(TenantId tenant, LogFrame frame) {
    if (context.ownership().owns(tenant.name())) {
      frames.addFrame(tenant, frame);
    }
  }

  /** The applier takes no step until the result, and log may be waiting by then. */
  private CompletableFuture<Boolean> submitStep(TenantId tenant, byte[] step) {
    long startNanos = System.nanoTime();
    CompletableFuture<Boolean> result = receiver.submitStandbyStep(tenant, step);
    result.whenComplete(
        (isRecorded, failure) -> {
          LogStage.STEP_RECORD.recordSince(startNanos);
          applierJob.join().wake(tenant);
        });
    return result;
  }

  /** Includes tenants that have moved to another server, so that their appliers get closed. */
  private Set<TenantId> listTenants() throws IOException {
    Set<TenantId> tenants = new TreeSet<>(context.listOwnedTenants());
    tenants.addAll(appliers.keySet());
    return tenants;
  }

  private void applyLog(TenantId tenant) throws IOException, InterruptedException {
    Site site = getStandbySite(tenant);
    getPermits(site.getOther()).release(tenant);
    boolean awaitsPermit = false;
    try {
      awaitsPermit = runApplier(tenant, site);
    } finally {
      if (!awaitsPermit) {
        getPermits(site).release(tenant);
      }
    }
  }

  private KeyedPermits<TenantId> getPermits(Site site) {
    return Objects.requireNonNull(slowWorkPermits.get(site));
  }

  /** Returns whether the tenant's next work waits for a permit. */
  private boolean runApplier(TenantId tenant, Site site) throws IOException, InterruptedException {
    StandbyApplier applier = getApplier(tenant);
    Instant deadline = context.clock().instant().plus(TIME_SLICE);
    while (context.ownership().owns(tenant.name())) {
      if (!applier.isCurrent() && !getPermits(site).tryAcquire(tenant)) {
        return true;
      }
      if (isShadowed(tenant) || !applier.runOnce()) {
        return false;
      }
      if (context.clock().instant().isAfter(deadline) || getStandbySite(tenant) != site) {
        applierJob.join().wake(tenant);
        return false;
      }
    }
    appliers.remove(tenant);
    frames.removeTenant(tenant);
    applier.close();
    return false;
  }

  private Duration computeScrubInterval() {
    Set<String> namespaces =
        appliers.keySet().stream().map(TenantId::name).collect(Collectors.toSet());
    return Comparators.max(
        context.settings().get().get(StandbySettings.SCRUB_INTERVAL),
        SCRUB_INTERVAL_PER_REGION.multipliedBy(
            clusters.getStandby(Site.REMOTE).countScrubbedRegions(namespaces)));
  }

  private void scrubCopy(TenantId tenant) throws IOException {
    StandbyApplier applier = appliers.get(tenant);
    PartitionedJob<TenantId> job = scrubJob;
    if (applier != null && job != null && !isShadowed(tenant) && !applier.scrubCopy()) {
      job.wakeAfter(tenant, SCRUB_RETRY_DELAY);
    }
  }

  /** Replaces the applier when a promotion moves to an overflow log, and when that log ends. */
  private StandbyApplier getApplier(TenantId tenant) throws IOException {
    TenantCatalog catalog = promotions.openCatalog(tenant);
    StandbyApplier previous = appliers.get(tenant);
    if (previous != null && previous.usesCatalog(catalog)) {
      return previous;
    }
    StandbyApplier applier =
        catalog instanceof TenantRepository
            ? new StandbyApplier(workers.getWorker(tenant), this::submitStep)
            : new StandbyApplier(new JobWorker(createContext(catalog)), StepQueue.NONE);
    appliers.put(tenant, applier);
    if (previous != null) {
      previous.close();
    }
    return applier;
  }

  /** Other jobs report that the repository is full or that HBase's file system is down. */
  private void checkOverflow() {
    try {
      promotions.synchronizeLogs();
    } catch (IOException e) {
      LoggerFactory.getLogger(StandbyService.class)
          .warn("cannot check the overflow storage for promotions: {}", e.toString());
    }
  }

  /** Whether the namespace holds a promoted or protected copy of another id with the same name. */
  private boolean isShadowed(TenantId tenant) throws IOException {
    for (TenantId other : Predecessors.listIncarnations(context.catalog(), tenant.name())) {
      Controls controls = context.catalog().findControls(other);
      if (other.equals(tenant) ? controls.isActiveBranch() : controls.isCapturedAtRemote()) {
        return true;
      }
      // An older repository can lack the drop of a replaced id.
      if (context.catalog().replacesLaterId(other, tenant)
          && !context.catalog().open(tenant).getState().dropped()) {
        return true;
      }
    }
    return new Predecessors(context.catalog(), context.storage()).blockStandby(tenant);
  }

  public StandbyContext createContext(TenantCatalog catalog) {
    return new StandbyContext(
        catalog,
        context.storage(),
        new SecondaryCluster(catalog, clusters::getStandby, agentLoads),
        context.settings(),
        context.clock(),
        context.ownership(),
        task -> Objects.requireNonNull(stepExecutors.get(selectSite(catalog))).execute(task),
        readExecutor,
        frames);
  }

  /** Work on an unreadable catalog calls no site, and reports that failure itself. */
  private static Site selectSite(TenantCatalog catalog) {
    try {
      return catalog.getCommittedState().controls().getStandbySite();
    } catch (IOException e) {
      return Site.REMOTE;
    }
  }

  @Override
  public void close() throws IOException {
    clusters.close();
  }
}
