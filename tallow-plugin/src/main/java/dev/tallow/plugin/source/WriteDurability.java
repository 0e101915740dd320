package dev.tallow.plugin.source;

import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.regionserver.Region;

/** Makes each write reach the WAL before it is acknowledged. */
final class WriteDurability {
  private WriteDurability() {}

  /** Must precede {@code preBatchMutate}, by which time HBase has chosen not to sync. */
  static void upgradeDurability(Mutation mutation, Region region) {
    Durability durability = getDurability(mutation, region);
    if (durability == Durability.SKIP_WAL || durability == Durability.ASYNC_WAL) {
      mutation.setDurability(Durability.SYNC_WAL);
    }
  }

  static boolean isHsyncDefault(Configuration configuration) {
    return configuration.getBoolean(HRegion.WAL_HSYNC_CONF_KEY, HRegion.DEFAULT_WAL_HSYNC);
  }

  static boolean requestsHsync(Mutation mutation, Region region) {
    Durability durability = getDurability(mutation, region);
    return durability == Durability.USE_DEFAULT
        ? isHsyncDefault(region.getReadOnlyConfiguration())
        : durability == Durability.FSYNC_WAL;
  }

  private static Durability getDurability(Mutation mutation, Region region) {
    return mutation.getDurability() == Durability.USE_DEFAULT
        ? region.getTableDescriptor().getDurability()
        : mutation.getDurability();
  }

  static boolean skipsWal(Mutation mutation, Region region) {
    return getDurability(mutation, region) == Durability.SKIP_WAL;
  }

  static boolean skipsWal(MiniBatchOperationInProgress<Mutation> batch, Region region) {
    for (int index = 0; index < batch.size(); index++) {
      if (batch.getOperationStatus(index).getOperationStatusCode()
              == HConstants.OperationStatusCode.NOT_RUN
          && skipsWal(batch.getOperation(index), region)) {
        return true;
      }
    }
    return false;
  }
}
