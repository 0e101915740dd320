package dev.tallow.server.chain;

import dev.tallow.core.catalog.ChainScheduler;
import dev.tallow.core.catalog.Collector;
import dev.tallow.core.catalog.LogCompactor;
import dev.tallow.core.catalog.PollLimiter;
import dev.tallow.core.catalog.Repository;
import dev.tallow.core.config.CatalogSettings;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.server.ServerContext;
import java.time.Duration;
import java.util.function.Supplier;

/** Runs the schedule, compaction and collection of the tenants that this server owns. */
public final class ChainService {
  private static final Duration SCHEDULE_INTERVAL = Duration.ofSeconds(1);
  private static final int THREAD_COUNT = 8;

  private ChainService() {}

  public static void start(ServerContext context, Repository repository) {
    Supplier<Duration> interval =
        () -> context.settings().get().get(CatalogSettings.MAINTENANCE_INTERVAL);
    ChainScheduler scheduler =
        new ChainScheduler(repository, context.settings(), context.ownership()::getLowestVersion);
    Collector collector = new Collector(repository, context.settings(), context.clock());
    LogCompactor compactor = new LogCompactor(repository, context.settings());
    PollLimiter limiter = new PollLimiter(repository, context.clock());
    TaskRunner tasks = context.tasks();
    tasks.repeatForEach(
        "schedule",
        () -> SCHEDULE_INTERVAL,
        THREAD_COUNT,
        context::listOwnedTenants,
        tenant -> {
          if (limiter.tryPoll(tenant)) {
            scheduler.runOnce(tenant);
          }
        });
    tasks.repeatForEach(
        "collection", interval, THREAD_COUNT, context::listOwnedTenants, collector::runOnce);
    int compactionThreadCount = context.settings().get().get(CatalogSettings.COMPACTION_THREADS);
    tasks.repeatForEach(
        "compaction",
        interval,
        compactionThreadCount,
        context::listOwnedTenants,
        compactor::runOnce);
  }
}
