package dev.tallow.server.link;

import com.google.common.collect.Comparators;
import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.group.FoldScheduler;
import dev.tallow.common.group.GroupCollector;
import dev.tallow.common.group.GroupMaintenance;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryTails;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.server.ServerContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the frames that this server receives, and folds and collects its group logs. */
public final class GroupLogService {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLogService.class);
  private static final Duration FOLD_CHECK_INTERVAL = Duration.ofSeconds(1);

  /**
   * Requests wake the commit job, so its poll only replaces a fenced writer, and bounds the backoff
   * after a failure.
   */
  private static final Duration COMMIT_POLL_INTERVAL = Duration.ofSeconds(1);

  private static final Duration MAX_CHECKPOINT_INTERVAL = Duration.ofSeconds(20);

  /** A frame that misses a commit has its pack written while that commit still runs. */
  private static final List<String> COMMIT_JOBS = List.of("group-commit", "group-commit-overlap");

  private static final int PACK_THREAD_COUNT = 12;
  private static final int CATALOG_THREAD_COUNT = 32;
  private static final int FOLD_THREAD_COUNT = 16;
  private static final int LOG_THREAD_COUNT = 4;

  private GroupLogService() {}

  public static FrameReceiver start(ServerContext context, Repository repository) {
    TaskRunner tasks = context.tasks();
    FrameReceiver receiver =
        new FrameReceiver(
            repository,
            context.ownership().getSelf(),
            context.ownership()::owns,
            context.clock(),
            tasks.newExecutor("tail-attachment", CATALOG_THREAD_COUNT),
            tasks.newExecutor("pack-write", PACK_THREAD_COUNT));
    List<Job> commitJobs =
        COMMIT_JOBS.stream().map(name -> startCommitJob(tasks, name, receiver)).toList();
    receiver.setWakeUp(() -> commitJobs.forEach(Job::wake));

    RepositoryTails tails = repository.getTails();
    GroupMaintenance maintenance =
        tails.createMaintenance(
            context.ownership(),
            receiver::getLogName,
            new FoldScheduler.Policy(
                context.settings().get().get(RepositorySettings.FOLD_INTERVAL),
                RepositoryTails.MAX_FOLD_BYTES),
            tasks.newExecutor("fold", FOLD_THREAD_COUNT));
    tasks.repeatForEach(
        "group-folds",
        () -> FOLD_CHECK_INTERVAL,
        LOG_THREAD_COUNT,
        () -> maintenance.getOwnedLogs().stream().map(LogName::new).toList(),
        log ->
            maintenance
                .foldLog(log.name())
                .forEach(
                    (tenant, failure) ->
                        LOG.warn("cannot fold the frames of {}: {}", tenant, failure.toString())));
    Supplier<Duration> interval =
        () -> context.settings().get().get(CatalogSettings.MAINTENANCE_INTERVAL);
    tasks.repeat(
        "group-checkpoint",
        () -> Comparators.min(interval.get(), MAX_CHECKPOINT_INTERVAL),
        maintenance::checkpointCurrentLog);
    GroupCollector collector =
        new GroupCollector(
            tails.getLogs(), tails, tasks.newExecutor("group-collector", CATALOG_THREAD_COUNT));
    tasks.repeatForEach(
        "group-collection",
        interval,
        LOG_THREAD_COUNT,
        () -> maintenance.refreshOwnedLogs().stream().map(LogName::new).toList(),
        log -> collector.collectLog(log.name()));
    return receiver;
  }

  private static Job startCommitJob(TaskRunner tasks, String name, FrameReceiver receiver) {
    CompletableFuture<Job> job = new CompletableFuture<>();
    job.complete(
        tasks.repeat(
            name,
            () -> COMMIT_POLL_INTERVAL,
            () -> receiver.commitIfDue().ifPresent(job.join()::wakeAfter)));
    job.join().timePasses(tasks.getOperationTimer(), "group commit");
    return job.join();
  }

  /** A job reports the stall of a key that is a string as that of a namespace. */
  private record LogName(String name) {
    @Override
    public String toString() {
      return "group log " + name;
    }
  }
}
