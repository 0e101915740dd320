package dev.tallow.server.restore;

import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.remote.restore.DestructiveOperation;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreRunner;
import dev.tallow.remote.restore.RestoreScheduler;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.Restores;
import dev.tallow.server.ServerContext;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;

/** Runs this server's share of the restore jobs, and answers requests about all of them. */
public final class RestoreService implements Closeable {
  /** Bounds the delay of a retry, and of taking over the ranges of a server that has died. */
  private static final Duration BUSY_INTERVAL = Duration.ofSeconds(1);

  /** Shorter than other fallback polls, because an operator waits for a job whose hint is lost. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);

  private static final int DDL_THREADS = 32;
  private static final int INDEX_THREADS = 8;

  private final Restores restores;
  private final Collection<HBaseSite> ownedSites;

  private RestoreService(Restores restores, Collection<HBaseSite> ownedSites) {
    this.ownedSites = ownedSites;
    this.restores = restores;
  }

  /** Starts the service. Only a restore to the source site reads that site's configuration. */
  public static RestoreService start(ServerContext context, ReturnBudget budget) {
    TaskRunner tasks = context.tasks();
    ExecutorService ddl = tasks.newExecutor("restore-ddl", DDL_THREADS);
    ExecutorService sourceDdl = tasks.newExecutor("source-restore-ddl", DDL_THREADS);
    Map<RestoreRequest.Site, HBaseSite> sites = new ConcurrentHashMap<>();
    Function<RestoreRequest.Site, HBaseSite> loadSource =
        site -> HBaseSite.load(context.settings().get(), SiteSettings.SOURCE_HBASE_CONFIG);
    // One instance, because it pools bulk loaders, which are expensive to create.
    HBaseRestoreTarget remoteTarget = new HBaseRestoreTarget(context.site(), ddl);
    RestoreContext restoreContext =
        new RestoreContext(
            context.settings(),
            context.clock(),
            context.ownership(),
            context.storage(),
            context.catalog(),
            new RestoreStore(context.storage()),
            site ->
                site == RestoreRequest.Site.REMOTE
                    ? remoteTarget
                    : new HBaseRestoreTarget(
                        sites.computeIfAbsent(site, loadSource), sourceDdl, budget));
    RestoreRunner runner =
        new RestoreRunner(restoreContext, tasks.newExecutor("restore-index", INDEX_THREADS));
    RestoreScheduler scheduler = new RestoreScheduler(restoreContext, runner, tasks);
    Job listing =
        tasks.repeat(
            "restore-listing",
            () -> runner.isBusy() ? BUSY_INTERVAL : IDLE_INTERVAL,
            scheduler::wakeOwnedSteps);
    restoreContext.store().getDirectory().subscribe(listing::wake);
    context.stalls().addSource(runner::listStalls);
    return new RestoreService(new Restores(restoreContext), sites.values());
  }

  public Restores getRestores() {
    return restores;
  }

  public RestoreStatus submit(RestoreRequest request) throws IOException {
    return restores.submit(request);
  }

  public RestoreStatus getJob(String id) throws IOException {
    return restores.getJob(id);
  }

  public RestoreStatus cancel(String id) throws IOException {
    return restores.cancel(id);
  }

  public List<DestructiveOperation> listDestructiveOperations(String tenant) throws IOException {
    return restores.listDestructiveOperations(tenant);
  }

  @Override
  public void close() throws IOException {
    for (HBaseSite site : ownedSites) {
      site.close();
    }
  }
}
