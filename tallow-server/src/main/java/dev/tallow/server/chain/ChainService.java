package dev.tallow.server.chain;

import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.KeyedJob;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.compaction.LogCompactor;
import dev.tallow.remote.image.NetSegmentProver;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.schedule.ChainScheduler;
import dev.tallow.remote.verify.Scrubber;
import dev.tallow.server.ServerContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the schedule, proofs, scrubs, compaction and collection of the tenants that this server
 * owns.
 */
public final class ChainService {
  private static final Duration SCHEDULE_INTERVAL = Duration.ofSeconds(1);

  /** A catalog that stays in use is read again this often. */
  private static final Duration CATALOG_RELEASE_INTERVAL = Duration.ofMinutes(10);

  private static final int THREAD_COUNT = 8;
  private static final int PROOF_THREAD_COUNT = 4;
  private static final int SCRUB_THREAD_COUNT = 2;

  private ChainService() {}

  public static void start(ServerContext context, Repository repository) {
    Supplier<Duration> interval =
        () -> context.settings().get().get(CatalogSettings.MAINTENANCE_INTERVAL);
    ChainScheduler scheduler = new ChainScheduler(repository, context.settings());
    Collector collector = new Collector(repository, context.settings(), context.clock());
    TaskRunner tasks = context.tasks();
    KeyedJob<TenantId> schedule =
        tasks.repeatForEach(
            "schedule",
            () -> SCHEDULE_INTERVAL,
            THREAD_COUNT,
            context::listOwnedTenants,
            scheduler::runOnce);
    NetSegmentProver prover =
        new NetSegmentProver(
            context.storage(),
            repository,
            context.clock(),
            tasks.newExecutor("net-proof-range", NetSegmentProver.MAX_PENDING_COUNT));
    KeyedJob<TenantId> proofs =
        tasks.repeatForEach(
            "net-proof",
            () -> SCHEDULE_INTERVAL,
            PROOF_THREAD_COUNT,
            context::listOwnedTenants,
            prover::runOnce);
    // Frames make nothing due that cannot wait for the next poll.
    repository.subscribeToCommits(
        tenant -> {
          if (context.ownership().owns(tenant.name())) {
            schedule.wake(tenant);
            proofs.wake(tenant);
          }
        });
    tasks.repeatForEach(
        "collection", interval, THREAD_COUNT, context::listOwnedTenants, collector::runOnce);
    Scrubber scrubber = new Scrubber(repository, context.settings(), context.clock());
    tasks.repeatForEach(
        "scrub", interval, SCRUB_THREAD_COUNT, context::listOwnedTenants, scrubber::runOnce);
    tasks.repeat(
        "catalog-release",
        () -> CATALOG_RELEASE_INTERVAL,
        () -> repository.releaseCatalogs(context.ownership()::owns));
    startCompaction(context, repository, interval);
  }

  /** A tenant with a further group is queued again at once, behind the other tenants. */
  private static void startCompaction(
      ServerContext context, Repository repository, Supplier<Duration> interval) {
    LogCompactor compactor = new LogCompactor(repository, context.settings());
    CompletableFuture<KeyedJob<TenantId>> startedJob = new CompletableFuture<>();
    KeyedJob<TenantId> job =
        context
            .tasks()
            .repeatForEach(
                "compaction",
                interval,
                context.settings().get().get(CatalogSettings.COMPACTION_THREADS),
                context::listOwnedTenants,
                tenant -> {
                  if (compactor.runOnce(tenant)) {
                    startedJob.join().wake(tenant);
                  }
                });
    startedJob.complete(job);
  }
}
