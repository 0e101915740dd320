package dev.tallow.hbase.standby;

import dev.tallow.common.model.RefusedException;
import dev.tallow.hbase.NamespaceTables;
import dev.tallow.hbase.RegionProbes;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.StandbyPluginSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ConnectionUtils;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.util.Bytes;

/** Makes the regions of a namespace enforce {@code fence}, and end the writes of earlier ones. */
record FenceReloader(Session session, String namespace, Fence fence) {
  /** The retries take about 4 s. */
  private static final int MAX_RETRY_COUNT = 6;

  private static final long RETRY_DELAY_MILLIS = 100;

  void reloadFences(Admin admin) throws IOException {
    for (TableName table : NamespaceTables.listNames(admin, namespace)) {
      if (admin.isTableEnabled(table)) {
        reloadFences(table);
      }
    }
  }

  /**
   * The master's cache of namespaces returns to older descriptors while it reads all of them again,
   * which takes seconds with thousands.
   */
  void reloadFences(TableName table) throws IOException {
    for (int retryCount = 0; !tryReloadFences(table); retryCount++) {
      if (retryCount == MAX_RETRY_COUNT) {
        throw new IOException(
            "a region of standby table %s loaded another fence than epoch %d"
                .formatted(table, fence.epoch()));
      }
      CellClient.sleep(ConnectionUtils.getPauseTime(RETRY_DELAY_MILLIS, retryCount));
    }
  }

  /** A region that opens after the listing of start keys reads the new fence by itself. */
  private boolean tryReloadFences(TableName table) throws IOException {
    byte[] attribute = Bytes.toBytes(Fence.RELOAD_ATTRIBUTE);
    List<Get> gets = new ArrayList<>();
    try (RegionLocator locator = session.getSite().getConnection().getRegionLocator(table)) {
      for (byte[] startKey : locator.getStartKeys()) {
        gets.add(RegionProbes.createProbe(startKey, Fence.RELOAD_ATTRIBUTE));
      }
    }
    for (Result result : RegionProbes.sendProbes(session.getSite().getConnection(), table, gets)) {
      if (!result.containsColumn(attribute, attribute)) {
        throw new RefusedException(
            "a region of standby table %s runs without the Tallow plugin; set %s in the remote hbase-site.xml, and read the RegionServer's log for a linkage fault"
                .formatted(table, StandbyPluginSettings.getProperties()));
      }
      if (!fence.session().equals(Bytes.toString(result.getValue(attribute, attribute)))) {
        return false;
      }
    }
    return true;
  }
}
