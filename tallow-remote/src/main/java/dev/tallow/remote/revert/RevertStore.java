package dev.tallow.remote.revert;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.store.CommitLog;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.restore.JobDirectory;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The reverts in the repository. A job's state holds samples of cells, so its commit log lies among
 * its tenant's objects, under that tenant's key.
 */
public final class RevertStore {
  private static final String ROOT = "reverts";

  private final Storage storage;
  private final Catalog catalog;
  private final JobDirectory<RevertSpec> directory;
  private final Cache<String, CommitLog<RevertJob, RevertJob>> logs =
      CacheBuilder.newBuilder().maximumSize(256).build();

  public RevertStore(Storage storage, Catalog catalog) {
    this.storage = storage;
    this.catalog = catalog;
    this.directory = new JobDirectory<>(storage, ROOT, RevertSpec.class);
  }

  public JobDirectory<RevertSpec> getDirectory() {
    return directory;
  }

  RevertJob readJob(RevertSpec spec) throws IOException {
    return getLog(spec).refresh().state();
  }

  /** Applies {@code change} if the job satisfies {@code condition}, and returns the job. */
  RevertJob commitIf(
      RevertSpec spec, Predicate<RevertJob> condition, UnaryOperator<RevertJob> change)
      throws IOException {
    return getLog(spec)
        .commit(job -> condition.test(job) ? List.of(change.apply(job)) : List.of())
        .state();
  }

  private CommitLog<RevertJob, RevertJob> getLog(RevertSpec spec) {
    String path = catalog.open(spec.tenant()).getDirectory() + "/" + ROOT + "/" + spec.id();
    return logs.asMap().computeIfAbsent(path, key -> storage.logs().open(path, RevertJob.MACHINE));
  }
}
