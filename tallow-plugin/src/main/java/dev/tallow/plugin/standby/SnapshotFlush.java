package dev.tallow.plugin.standby;

import dev.tallow.plugin.PrivateField;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.regionserver.SnapshotRegionCallable;
import org.slf4j.LoggerFactory;

/**
 * Lets a snapshot flush a read-only region, at either site. HBase refuses that flush and retries it
 * without limit, holding the table's lock. A full cannot avoid it, because it chooses the type of
 * its snapshot before HBase locks the table. The region refuses writes by another flag.
 */
public final class SnapshotFlush {
  private SnapshotFlush() {}

  /** Must precede a region's flush. */
  public static void beginFlush(Region region) {
    if (isReadOnlyPrimary(region) && isCalledBySnapshot()) {
      setFlushEnabled(region, true);
    }
  }

  /** Must follow a region's flush. */
  public static void endFlush(Region region) {
    if (isReadOnlyPrimary(region)) {
      setFlushEnabled(region, false);
    }
  }

  private static boolean isReadOnlyPrimary(Region region) {
    return region.isReadOnly() && RegionReplicaUtil.isDefaultReplica(region.getRegionInfo());
  }

  private static boolean isCalledBySnapshot() {
    String caller = SnapshotRegionCallable.class.getName();
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(caller)));
  }

  private static void setFlushEnabled(Region region, boolean enabled) {
    try {
      Object state = PrivateField.REGION_WRITE_STATE.getField().get(region);
      PrivateField.WRITES_ENABLED.getField().setBoolean(state, enabled);
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(SnapshotFlush.class).warn("cannot flush read-only {}", region, e);
    }
  }
}
