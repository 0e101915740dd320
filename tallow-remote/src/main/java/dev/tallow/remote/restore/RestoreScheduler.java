package dev.tallow.remote.restore;

import com.google.common.cache.CacheBuilder;
import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.work.KeyedJob;
import dev.tallow.common.work.TaskRunner;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs the steps of restores on separate threads for each target site and for each file system of
 * exports, because one that stops answering blocks its steps for as long as its clients retry.
 */
public final class RestoreScheduler {
  private static final int JOB_THREADS = 16;
  private static final int MAX_CACHED_SITES = 1024;

  private final RestoreContext context;
  private final RestoreRunner runner;
  private final Workers remoteWorkers;
  private final Workers sourceWorkers;
  private final TaskRunner tasks;
  private final Map<String, Workers> exportWorkersByFileSystem = new ConcurrentHashMap<>();
  private final Map<String, Workers> workersByJob =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_SITES).<String, Workers>build().asMap();

  private record Workers(KeyedJob<String> jobs, KeyedJob<RestoreRunner.Step> ranges) {}

  public RestoreScheduler(RestoreContext context, RestoreRunner runner, TaskRunner tasks) {
    this.context = context;
    this.runner = runner;
    this.remoteWorkers = createWorkers(tasks, "restore");
    this.sourceWorkers = createWorkers(tasks, "source-restore");
    this.tasks = tasks;
  }

  private Workers createWorkers(TaskRunner tasks, String name) {
    return new Workers(
        tasks.newKeyedJob(name, JOB_THREADS, runner::advanceJob),
        tasks.newKeyedJob(
            name + "-range",
            context.settings().get().get(RestoreSettings.THREADS),
            runner::loadRange));
  }

  /** Starts this server's pending steps, and does not wait for them. */
  public void wakeOwnedSteps() throws IOException {
    runner.listOwnedRanges().forEach(step -> selectWorkers(step.id()).ranges().wake(step));
    runner.listOwnedJobs().forEach(id -> selectWorkers(id).jobs().wake(id));
  }

  private Workers selectWorkers(String id) {
    try {
      if (!workersByJob.containsKey(id)) {
        context
            .store()
            .getDirectory()
            .findSpec(id)
            .ifPresent(spec -> workersByJob.put(id, getWorkers(spec.request())));
      }
    } catch (IOException e) {
      // The step reads the spec too, and reports the failure.
      return sourceWorkers;
    }
    return workersByJob.getOrDefault(id, remoteWorkers);
  }

  private Workers getWorkers(RestoreRequest request) {
    return switch (request.site()) {
      case REMOTE -> remoteWorkers;
      case SOURCE -> sourceWorkers;
      case HFILE_EXPORT, JSONL_EXPORT ->
          exportWorkersByFileSystem.computeIfAbsent(
              request.toNamespace().replaceFirst("(?s)(://[^/]*)/.*", "$1"),
              fileSystem -> createWorkers(tasks, "export"));
    };
  }
}
