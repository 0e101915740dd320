package dev.tallow.remote.clone;

import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.Closeable;
import java.io.IOException;

/** Clones standby snapshots for the restores to the remote site. */
public interface CloneCluster {
  /**
   * Creates a fenced staging namespace that no other attempt at the job uses. Refused unless every
   * RegionServer can serve a clone.
   */
  Staging createStaging(RestoreSpec spec) throws IOException;

  /** Drops the namespaces that {@link #createStaging} made for the job {@code jobId}. */
  void deleteStaging(String jobId) throws IOException;

  /**
   * One attempt's namespace. A table has its source's qualifier there. Indexes follow the spec.
   * Thread-safe; a {@link dev.tallow.common.model.RefusedException} names an obstacle.
   */
  interface Staging extends Closeable {
    StandbyReplica getReplica();

    /**
     * Creates the table as a clone of {@code snapshot}, with its recorded purges.
     *
     * @param sourceRegionCount the regions that the job counts against the target's limit
     */
    void cloneSnapshot(int tableIndex, StandbySnapshot snapshot, int sourceRegionCount)
        throws IOException;

    /**
     * Reads every block of the table, and freezes it for the job's publication.
     *
     * @param maxStaleTimestamp bounds the stale tombstones, which must mask no client's write
     */
    void sealTable(int tableIndex, TenantImage.TableDefinition definition, long maxStaleTimestamp)
        throws IOException;
  }
}
