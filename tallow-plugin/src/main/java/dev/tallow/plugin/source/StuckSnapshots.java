package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.master.RegionState;
import org.apache.hadoop.hbase.master.procedure.SnapshotProcedure;
import org.apache.hadoop.hbase.procedure2.Procedure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets HBase clean archived files while one of Tallow's snapshots waits for an offline region.
 *
 * <p>Such a procedure cannot be aborted, and HBase's snapshot cleaner deletes nothing while its
 * manager lists any procedure. An unlisted procedure's files are still kept through its working
 * directory, and the agent has abandoned it.
 */
final class StuckSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(StuckSnapshots.class);
  private static final Pattern TALLOW_SNAPSHOT = Pattern.compile("tallow-[a-z]+-[0-9a-f]{16}");

  /** Longer than an agent waits for an offline region. */
  private static final long MIN_OFFLINE_MILLIS = 30_000;

  private StuckSnapshots() {}

  static void unregisterProcedures(MasterServices master) throws IOException {
    if (!master.isInitialized() || !master.getSnapshotManager().isTakingAnySnapshot()) {
      return;
    }
    long deadline = System.currentTimeMillis() - MIN_OFFLINE_MILLIS;
    for (Procedure<?> procedure : master.getProcedures()) {
      if (procedure instanceof SnapshotProcedure snapshot
          && !snapshot.isFinished()
          && snapshot.getSubmittedTime() < deadline
          && TALLOW_SNAPSHOT.matcher(snapshot.getSnapshotDesc().getName()).matches()
          && hasOfflineRegion(master, snapshot.getTableName(), deadline)) {
        LOG.warn(
            "snapshot {} waits for an offline region of table {}; it no longer blocks the HFile cleaner",
            snapshot.getSnapshotDesc().getName(),
            snapshot.getTableName());
        master
            .getSnapshotManager()
            .unregisterSnapshotProcedure(snapshot.getSnapshotDesc(), snapshot.getProcId());
      }
    }
  }

  private static boolean hasOfflineRegion(MasterServices master, TableName table, long deadline) {
    return master.getAssignmentManager().getRegionStates().getRegionStateNodes().stream()
        .filter(
            node ->
                node.getTable().equals(table)
                    && !node.isSplit()
                    && !node.isInState(RegionState.State.MERGED))
        .anyMatch(
            node ->
                node.isInState(RegionState.State.OPEN)
                    ? !master.getServerManager().isServerOnline(node.getRegionLocation())
                    : node.getLastUpdate() < deadline);
  }
}
