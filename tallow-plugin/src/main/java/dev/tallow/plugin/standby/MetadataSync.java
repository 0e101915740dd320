package dev.tallow.plugin.standby;

import dev.tallow.plugin.PrivateField;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.master.MasterServices;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.slf4j.LoggerFactory;

/**
 * Makes HBase sync its own records to disk: {@code hbase:meta}, and the master's local region with
 * its procedures. If a power loss undid a split, a merge or a table's creation there, nobody would
 * open the regions to which the standby's synced cells were written.
 *
 * <p>{@code hbase.wal.hsync} would do that too, but also for every write of every table.
 */
final class MetadataSync {
  private MetadataSync() {}

  /** A RegionServer cannot know whether its site hosts a standby, and these writes are few. */
  static void enableForMeta(HRegion region) {
    if (region.getRegionInfo().isMetaRegion()) {
      enableSync(() -> region);
    }
  }

  /** May be repeated. */
  static void enableForMaster(MasterServices master) {
    enableSync(
        () ->
            PrivateField.MASTER_REGION_DELEGATE
                .getField()
                .get(PrivateField.MASTER_LOCAL_REGION.getField().get(master)));
  }

  @FunctionalInterface
  private interface RegionReader {
    Object readRegion() throws ReflectiveOperationException;
  }

  private static void enableSync(RegionReader region) {
    try {
      PrivateField.REGION_DURABILITY.getField().set(region.readRegion(), Durability.FSYNC_WAL);
    } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
      LoggerFactory.getLogger(MetadataSync.class)
          .error("Tallow cannot sync HBase's own records to disk; set hbase.wal.hsync=true", e);
    }
  }
}
