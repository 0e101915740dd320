package dev.tallow.remote.restore;

import dev.tallow.remote.image.TenantImage;
import java.io.IOException;
import java.util.List;

/** Builds the tables of a restore that need no copy. Two servers may do so for one job at once. */
public interface TableCloner {
  /**
   * Builds and seals each table that it can, so that {@link RestoreTarget#publish} finds it.
   * Returns the paths of all {@code tables}, in the spec's order.
   */
  List<TablePath> cloneTables(RestoreSpec spec, List<? extends TenantImage.TableImage> tables)
      throws IOException;

  /** Removes the staging tables of every call of {@link #cloneTables} for {@code spec}. */
  void deleteStaging(RestoreSpec spec) throws IOException;
}
