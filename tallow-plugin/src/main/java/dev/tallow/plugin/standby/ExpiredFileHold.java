package dev.tallow.plugin.standby;

import dev.tallow.plugin.PrivateField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.regionserver.Region;
import org.apache.hadoop.hbase.regionserver.Store;

/**
 * Keeps a region's expired store files for one cut. HBase removes them on each request for a
 * compaction and calls no coprocessor first, so this switches that off in the stores' own
 * configurations.
 */
final class ExpiredFileHold {
  private static final String REMOVAL_KEY = "hbase.store.delete.expired.storefile";

  private final List<Configuration> changedConfigurations = new ArrayList<>();
  private long cutId;

  /** Takes over the hold of any earlier cut. */
  synchronized void holdFiles(Region region, long id) throws IOException {
    cutId = id;
    for (Configuration configuration : listRemovingConfigurations(region)) {
      configuration.setBoolean(REMOVAL_KEY, false);
      changedConfigurations.add(configuration);
    }
  }

  /** An online configuration change replaces the stores' configurations, and so ends the hold. */
  synchronized boolean isHeld(Region region, long id) throws IOException {
    return cutId == id && listRemovingConfigurations(region).isEmpty();
  }

  synchronized void releaseFiles(long id) {
    if (cutId == id) {
      changedConfigurations.forEach(configuration -> configuration.setBoolean(REMOVAL_KEY, true));
      changedConfigurations.clear();
    }
  }

  private static List<Configuration> listRemovingConfigurations(Region region) throws IOException {
    List<Configuration> configurations = new ArrayList<>();
    for (Store store : region.getStores()) {
      if (store.getColumnFamilyDescriptor().getTimeToLive() != HConstants.FOREVER) {
        Configuration configuration = getConfiguration(store);
        if (configuration.getBoolean(REMOVAL_KEY, true)) {
          configurations.add(configuration);
        }
      }
    }
    return configurations;
  }

  private static Configuration getConfiguration(Store store) throws IOException {
    try {
      return (Configuration) PrivateField.STORE_CONFIGURATION.getField().get(store);
    } catch (ReflectiveOperationException | RuntimeException e) {
      throw new DoNotRetryIOException("cannot hold the expired files of store " + store, e);
    }
  }
}
