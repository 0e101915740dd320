package dev.tallow.server.restore;

import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.restore.ExportTarget;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.hbase.restore.OrphanedStaging;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.operations.access.AuditLog;
import dev.tallow.remote.restore.DestructiveOperation;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreRequest;
import dev.tallow.remote.restore.RestoreRunner;
import dev.tallow.remote.restore.RestoreScheduler;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.restore.TenantRestoreLimit;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this server's share of the restore jobs, and answers requests about all of them. */
public final class RestoreService implements Closeable {
  /** Bounds the delay of a retry, and of taking over the ranges of a server that has died. */
  private static final Duration BUSY_INTERVAL = Duration.ofSeconds(1);

  /** Shorter than other fallback polls, because an operator waits for a job whose hint is lost. */
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);

  private static final int DDL_THREADS = 32;
  private static final int INDEX_THREADS = 8;

  private static final Logger LOG = LoggerFactory.getLogger(RestoreService.class);

  private final Restores restores;
  private final TenantRestoreLimit tenantLimit;
  private final AuditLog audit;
  private final Collection<HBaseSite> ownedSites;
  private final HBaseStandby standby;

  private RestoreService(
      RestoreContext context,
      AuditLog audit,
      Collection<HBaseSite> ownedSites,
      HBaseStandby standby) {
    this.standby = standby;
    this.ownedSites = ownedSites;
    this.restores = new Restores(context);
    this.tenantLimit = new TenantRestoreLimit(context);
    this.audit = audit;
  }

  /** Starts the service. Only a restore to the source site reads that site's configuration. */
  public static RestoreService start(ServerContext context, ReturnBudget budget)
      throws IOException {
    Storage overflow = OverflowStorage.openIfSupported(context);
    TaskRunner tasks = context.tasks();
    ExecutorService ddl = tasks.newExecutor("restore-ddl", DDL_THREADS);
    ExecutorService sourceDdl = tasks.newExecutor("source-restore-ddl", DDL_THREADS);
    Map<RestoreRequest.Site, HBaseSite> sites = new ConcurrentHashMap<>();
    Function<RestoreRequest.Site, HBaseSite> loadSource =
        site -> HBaseSite.loadOtherSite(context.settings().get(), SiteSettings.SOURCE_HBASE_CONFIG);
    // One instance, because it pools bulk loaders, which are expensive to create.
    HBaseRestoreTarget remoteTarget = new HBaseRestoreTarget(context.site(), ddl);
    ExportTarget exportTarget = new ExportTarget(context.site().getConfiguration());
    RestoreContext restoreContext =
        new RestoreContext(
            context.settings(),
            context.clock(),
            context.ownership(),
            context.storage(),
            context.catalog(),
            new RestoreStore(context.storage(), overflow),
            site ->
                switch (site) {
                  case REMOTE -> remoteTarget;
                  case SOURCE ->
                      new HBaseRestoreTarget(
                          sites.computeIfAbsent(site, loadSource), sourceDdl, budget);
                  case HFILE_EXPORT, JSONL_EXPORT -> exportTarget;
                });
    HBaseStandby standby = new HBaseStandby(context.site());
    RestoreRunner runner =
        new RestoreRunner(
            restoreContext,
            tasks.newExecutor("restore-index", INDEX_THREADS),
            CloneService.start(context, standby, restoreContext.store()));
    RestoreScheduler scheduler = new RestoreScheduler(restoreContext, runner, tasks);
    Job listing =
        tasks.repeat(
            "restore-listing",
            () -> runner.isBusy() ? BUSY_INTERVAL : IDLE_INTERVAL,
            scheduler::wakeOwnedSteps);
    restoreContext.store().getDirectory().subscribe(listing::wake);
    context.stalls().addSource(runner::listStalls);
    AuditLog audit = new AuditLog(context.storage(), overflow == null ? null : overflow.objects());
    Job overflowCheck =
        tasks.repeat(
            "restore-overflow",
            () -> Notifications.FALLBACK_INTERVAL,
            () -> checkOverflow(restoreContext.store(), audit));
    context.storage().notifications().subscribe("restores/active", topic -> overflowCheck.wake());
    tasks.repeat(
        "restore-orphans",
        () -> context.settings().get().get(CatalogSettings.MAINTENANCE_INTERVAL),
        () -> dropOrphanedStaging(context, restoreContext.store()));
    return new RestoreService(restoreContext, audit, sites.values(), standby);
  }

  /** One server does this. Other jobs report that HBase is down. */
  private static void dropOrphanedStaging(ServerContext context, RestoreStore store) {
    if (!context.ownership().owns("restore-orphans")) {
      return;
    }
    Duration orphanAge = context.settings().get().get(CatalogSettings.ORPHAN_AGE);
    try {
      OrphanedStaging.dropNamespaces(
          context.site(), store.getDirectory(), context.clock().millis() - orphanAge.toMillis());
    } catch (IOException e) {
      LOG.warn("cannot drop orphaned staging namespaces: {}", e.toString());
    }
  }

  /** Other jobs report that the repository is full or that HBase's file system is down. */
  private static void checkOverflow(RestoreStore store, AuditLog audit) {
    try {
      store.getDirectory().detectOverflowJobs();
      audit.moveOverflowEntries();
    } catch (IOException e) {
      LOG.warn("cannot check or empty the overflow storage: {}", e.toString());
    }
  }

  /**
   * Returns the site's audit log, which accepts requests about restores while the repository is
   * full.
   */
  public AuditLog getAuditLog() {
    return audit;
  }

  public TenantRestoreLimit getTenantLimit() {
    return tenantLimit;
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
    standby.close();
    for (HBaseSite site : ownedSites) {
      site.close();
    }
  }
}
