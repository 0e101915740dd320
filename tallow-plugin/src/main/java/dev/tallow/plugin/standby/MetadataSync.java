package dev.tallow.plugin.standby;

import dev.tallow.plugin.PrivateField;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.slf4j.LoggerFactory;

/**
 * Makes HBase sync its own records to disk: {@code hbase:meta}, {@code hbase:namespace}, and the
 * master's local region with its procedures. If a power loss undid a split, a merge or a table's
 * creation there, nobody would open the regions to which the standby's synced cells were written.
 *
 * <p>{@code hbase.wal.hsync} would do that too, but also for every write of every table.
 */
final class MetadataSync {
  private MetadataSync() {}

  /** A RegionServer cannot know whether its site hosts a standby, and these writes are few. */
  static void enableForMeta(HRegion region) {
    RegionInfo info = region.getRegionInfo();
    if (info.isMetaRegion() && info.getReplicaId() == RegionInfo.DEFAULT_REPLICA_ID) {
      // This region ignores its durability, and has a WAL of its own.
      runOrReport(() -> PrivateField.WAL_USES_HSYNC.getField().set(region.getWAL(), true));
    } else if (info.getTable().equals(TableName.NAMESPACE_TABLE_NAME)) {
      runOrReport(() -> raiseDurability(region));
    }
  }

  /** May be repeated. */
  static void enableForMaster(MasterServices master) {
    runOrReport(
        () ->
            raiseDurability(
                PrivateField.MASTER_REGION_DELEGATE
                    .getField()
                    .get(PrivateField.MASTER_LOCAL_REGION.getField().get(master))));
  }

  private static void raiseDurability(Object region) throws ReflectiveOperationException {
    PrivateField.REGION_DURABILITY.getField().set(region, Durability.FSYNC_WAL);
  }

  @FunctionalInterface
  private interface FieldUpdate {
    void run() throws ReflectiveOperationException;
  }

  private static void runOrReport(FieldUpdate update) {
    try {
      update.run();
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      LoggerFactory.getLogger(MetadataSync.class)
          .error("Tallow cannot sync HBase's own records to disk; set hbase.wal.hsync=true", e);
    }
  }
}
