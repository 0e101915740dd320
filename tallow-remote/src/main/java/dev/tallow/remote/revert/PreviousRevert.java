package dev.tallow.remote.revert;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.KeyRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Another job's finished work. The log has no trace of it in a column that needed no write.
 *
 * @param endTime when the job had reverted {@code rows}
 */
record PreviousRevert(RevertTag tag, KeyRange rows, long endTime) {
  /** Lists the table's reverts whose ranges neither start nor end before that of {@code spec}. */
  static List<PreviousRevert> listReverts(RevertStore store, RevertSpec spec) throws IOException {
    List<RevertSpec> others =
        listOtherSpecs(
            store, spec, other -> other.from() >= spec.from() && other.to() >= spec.to());
    List<PreviousRevert> reverts = new ArrayList<>();
    for (RevertSpec other : others) {
      RevertJob job = store.readJob(other);
      if (job.state() == RevertJob.State.COMPLETE) {
        reverts.add(new PreviousRevert(other.toTag(), other.rows(), job.time()));
      } else if (job.nextRow().length > 0) {
        KeyRange rows = other.rows().intersect(new KeyRange(Cell.EMPTY, job.nextRow()));
        reverts.add(new PreviousRevert(other.toTag(), rows, job.time()));
      }
    }
    return reverts;
  }

  /** Whether another job may have written to the rows of {@code spec} after {@code logEnd}. */
  static boolean hasConcurrentJob(RevertStore store, RevertSpec spec, long logEnd)
      throws IOException {
    for (RevertSpec other : listOtherSpecs(store, spec, other -> true)) {
      RevertJob job = store.readJob(other);
      if (job.getVisibleState() == RevertJob.State.RUNNING || job.time() >= logEnd) {
        return true;
      }
    }
    return false;
  }

  /** Lists the other jobs that write to rows of {@code spec} and that {@code filter} accepts. */
  private static List<RevertSpec> listOtherSpecs(
      RevertStore store, RevertSpec spec, Predicate<RevertSpec> filter) throws IOException {
    return store
        .getDirectory()
        .listRecentSpecs(
            other ->
                other.mode() == RevertSpec.Mode.APPLY
                    && !other.id().equals(spec.id())
                    && other.tenant().equals(spec.tenant())
                    && other.table().equals(spec.table())
                    && other.rows().overlaps(spec.rows())
                    && filter.test(other),
            Integer.MAX_VALUE);
  }
}
