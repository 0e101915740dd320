package dev.tallow.remote.restore;

import com.google.common.util.concurrent.Striped;
import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.model.RefusedException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;

/** Bounds the copies that a tenant's tokens put into the remote HBase, which all standbys share. */
public final class TenantRestoreLimit {
  private final RestoreContext context;
  private final Striped<Lock> locks = Striped.lock(64);

  /** Starts or resumes a job. */
  @FunctionalInterface
  public interface Submission {
    RestoreStatus submitJob() throws IOException;
  }

  private record Copy(String namespace, List<String> tables) {}

  public TenantRestoreLimit(RestoreContext context) {
    this.context = context;
  }

  /**
   * Runs {@code submission} unless the namespaces with {@code prefix} are at the limit. Concurrent
   * requests to several servers can exceed it by one each.
   */
  public RestoreStatus submitWithinLimit(String prefix, Submission submission) throws IOException {
    Lock lock = locks.get(prefix);
    lock.lock();
    try {
      int limit = context.settings().get().get(RestoreSettings.TENANT_LIMIT);
      if (countCopies(prefix) >= limit) {
        throw new RefusedException(
            "the namespaces %s* have restore.tenant-limit=%d running restores and restored copies; cancel a job, or have a copy's tables dropped"
                .formatted(prefix, limit));
      }
      return submission.submitJob();
    } finally {
      lock.unlock();
    }
  }

  private int countCopies(String prefix) throws IOException {
    JobDirectory<RestoreSpec> directory = context.store().getDirectory();
    Set<String> activeIds = Set.copyOf(directory.listActive());
    Set<Copy> checked = new HashSet<>();
    int count = 0;
    for (RestoreSpec spec :
        directory.listRecentSpecs(
            job ->
                job.request().site() == RestoreRequest.Site.REMOTE
                    && job.request().toNamespace().startsWith(prefix),
            Integer.MAX_VALUE)) {
      Copy copy =
          new Copy(
              spec.request().toNamespace(),
              spec.tables().stream().map(RestoreSpec.Table::target).toList());
      if (activeIds.contains(spec.id()) || (checked.add(copy) && hasTable(spec, copy))) {
        count++;
      }
    }
    return count;
  }

  private boolean hasTable(RestoreSpec spec, Copy copy) throws IOException {
    try {
      context.getTarget(spec.request()).checkTarget(copy.namespace(), copy.tables(), 0);
      return false;
    } catch (RefusedException e) {
      return true;
    }
  }
}
