package dev.tallow.remote.restore;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.GroupCommitter;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.RestorePlan;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The restore jobs in the repository, each with its plan, its layout and its commit log. */
public final class RestoreStore {

  private final JobDirectory<RestoreSpec> directory;
  private final @Nullable Storage overflow;
  private final Cache<String, JobLog> logs = CacheBuilder.newBuilder().maximumSize(256).build();

  private record JobLog(
      CommitLog<RestoreJob, RestoreJob.Change> log,
      GroupCommitter<RestoreJob, RestoreJob.Change> committer) {}

  public RestoreStore(Storage storage) {
    this(storage, null);
  }

  /** {@code overflow} takes new and running jobs while {@code storage} refuses writes. */
  public RestoreStore(Storage storage, @Nullable Storage overflow) {
    this.overflow = overflow;
    this.directory = new JobDirectory<>(storage, overflow, "restores", RestoreSpec.class);
  }

  public JobDirectory<RestoreSpec> getDirectory() {
    return directory;
  }

  void createPlan(String id, RestorePlan plan) throws IOException {
    directory.createDocument(id, "plan", StoredPlan.of(plan));
  }

  /** The job exists once its spec is in the active directory. */
  void activate(RestoreSpec spec) throws IOException {
    try {
      directory.activateJob(spec.id(), spec);
    } catch (IOException e) {
      // The write may take effect later. Only a successful repetition settles its outcome.
      directory.activateJob(spec.id(), spec);
    }
  }

  /** Stores the spec of a job that any server may activate later. */
  void createPreparedSpec(RestoreSpec spec) throws IOException {
    directory.createDocument(spec.id(), "prepared", spec);
  }

  /** Activates the prepared job {@code id}, unless it is active or has ended. */
  void activatePreparedJob(String id) throws IOException {
    if (directory.findSpec(id).isEmpty()) {
      activate(readDocument(id, "prepared", RestoreSpec.class));
    }
  }

  RestorePlan readPlan(String id) throws IOException {
    return readDocument(id, "plan", StoredPlan.class).toPlan();
  }

  /** Stores the layout unless the job has one. */
  void createLayout(String id, RestoreLayout layout) throws IOException {
    if (getLog(id) instanceof RelocatableJob job) {
      job.createLayout(layout);
    } else {
      directory.createDocument(id, "layout", layout);
    }
  }

  boolean hasLayout(String id) throws IOException {
    return getLog(id) instanceof RelocatableJob job
        ? job.findLayout().isPresent()
        : directory.selectStorage(id).objects().list(directory.getJobPath(id)).stream()
            .anyMatch(entry -> entry.name().equals("layout"));
  }

  RestoreLayout readLayout(String id) throws IOException {
    return getLog(id) instanceof RelocatableJob job
        ? job.findLayout().orElseThrow(() -> createMissingError(id, "layout"))
        : readDocument(id, "layout", RestoreLayout.class);
  }

  RestoreJob readRecentJob(String id) throws IOException {
    return getLog(id).getRecent().state();
  }

  RestoreJob readJob(String id) throws IOException {
    return getLog(id).refresh().state();
  }

  /** Commits the change that {@code decision} derives, unless it is stale. */
  RestoreJob commit(String id, Function<RestoreJob, Optional<RestoreJob.Change>> decision)
      throws IOException {
    return getLog(id)
        .commit(job -> decision.apply(job).filter(job::accepts).stream().toList())
        .state();
  }

  /** All servers commit to one log, so the ranges that end together on one share a commit. */
  RestoreJob commitChange(String id, RestoreJob.Change change) throws IOException {
    return openLog(id).committer().commit(job -> job.accepts(change) ? List.of(change) : List.of());
  }

  /** Keeps only what the job's status needs, and the plan of a drill, which deletes it. */
  void retire(RestoreSpec spec) throws IOException {
    if (!spec.request().targetsDrill()) {
      deletePlan(spec.id());
    }
    directory.selectStorage(spec.id()).objects().delete(directory.getPath(spec.id(), "layout"));
    if (getLog(spec.id()) instanceof RelocatableJob job) {
      job.deleteRelocatedLayout();
    }
    directory.retireJob(spec.id(), spec);
  }

  void deletePlan(String id) throws IOException {
    directory.selectStorage(id).objects().delete(directory.getPath(id, "plan"));
  }

  private CommitLog<RestoreJob, RestoreJob.Change> getLog(String id) {
    return openLog(id).log();
  }

  private JobLog openLog(String id) {
    return logs.asMap()
        .computeIfAbsent(
            id,
            key -> {
              CommitLog<RestoreJob, RestoreJob.Change> log =
                  overflow != null && !directory.isOverflowId(id)
                      ? new RelocatableJob(directory, overflow, id)
                      : directory
                          .selectStorage(id)
                          .logs()
                          .open(directory.getPath(id, "log"), RestoreJob.MACHINE);
              return new JobLog(log, new GroupCommitter<>(log, RestoreJob.MACHINE));
            });
  }

  private <T> T readDocument(String id, String name, Class<T> type) throws IOException {
    try {
      return directory.selectStorage(id).readDocument(directory.getPath(id, name), type);
    } catch (FileNotFoundException e) {
      throw createMissingError(id, name);
    }
  }

  private CorruptObjectException createMissingError(String id, String name) {
    return new CorruptObjectException(directory.getPath(id, name), "it is missing");
  }
}
