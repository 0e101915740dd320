package dev.tallow.remote.standby;

import java.io.IOException;

/** A {@link StandbyReplica} whose store keeps acknowledged writes in WALs, which it may lose. */
public interface WalLossReader {
  /**
   * Returns a value that changes when a region has opened without an acknowledged write, which
   * {@link StandbyCluster#scrubTable} then reports. It is zero before the first time.
   */
  long readWalLossTime() throws IOException;
}
