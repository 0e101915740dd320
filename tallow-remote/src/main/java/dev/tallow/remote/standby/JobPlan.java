package dev.tallow.remote.standby;

import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A large step or a load, divided into shares that have no row in common. One server at a time runs
 * a share, slice by slice, so the shares of a step may be at different times.
 *
 * @param epoch the epoch whose fence is installed, under which shares may be claimed
 * @param sliceEnds for a step, the times at which its slices end
 * @param load null for a step
 */
record JobPlan(long epoch, List<Share> shares, List<Long> sliceEnds, @Nullable Load load) {
  /**
   * The rows of a share.
   *
   * @param sliceCount an estimate for a load, whose slices are key ranges
   */
  record Share(TableRange range, int sliceCount) {}

  /**
   * What completes a load, so that this needs no image.
   *
   * @param loadedRows less than all rows if further batches follow
   */
  record Load(List<LoadedTable> tables, NamespaceSettings settings, KeyRange loadedRows) {}

  /** A table whose rows are loaded into {@code destination}. */
  record LoadedTable(TableSchema schema, String destination, boolean enabled) {
    boolean isStaged() {
      return !destination.equals(schema.name());
    }
  }

  JobPlan withEpoch(long newEpoch) {
    return new JobPlan(newEpoch, shares, sliceEnds, load);
  }
}
