package dev.tallow.hbase.restore;

import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.hbase.ClusterMetrics;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.MetaTableAccessor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Hbck;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.master.RegionState;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings back the regions of Tallow's own tables that HBase has left offline. It forces no
 * assignment, so the master refuses or ignores a request that has become obsolete.
 */
final class RegionRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RegionRepair.class);

  private RegionRepair() {}

  /** Schedules HBase's crash recovery for the servers of {@code table} that the master forgot. */
  static void recoverUnknownServers(Admin admin, TableName table) throws IOException {
    List<ServerName> unknownServers =
        admin
            .getClusterMetrics(EnumSet.of(ClusterMetrics.Option.UNKNOWN_SERVERS))
            .getUnknownServerNames();
    if (unknownServers.isEmpty()) {
      return;
    }
    try (RegionLocator locator = admin.getConnection().getRegionLocator(table);
        Hbck hbck = admin.getConnection().getHbck()) {
      List<ServerName> servers =
          locator.getAllRegionLocations().stream()
              .map(HRegionLocation::getServerName)
              .filter(server -> server != null && unknownServers.contains(server))
              .distinct()
              .toList();
      if (!servers.isEmpty()) {
        LOG.warn("table {} has regions on the unknown servers {}; recovering them", table, servers);
        hbck.scheduleServerCrashProcedures(servers);
      }
    }
  }

  /**
   * Assigns the closed regions of {@code table}, which must be enabled and have no split parent.
   */
  static void assignClosedRegions(Admin admin, TableName table) throws IOException {
    MetaTableAccessor.scanMetaForTableRegions(
        admin.getConnection(),
        row -> {
          String state =
              Bytes.toString(row.getValue(HConstants.CATALOG_FAMILY, HConstants.STATE_QUALIFIER));
          if (RegionState.State.CLOSED.name().equals(state)
              || RegionState.State.OFFLINE.name().equals(state)) {
            LOG.warn("region {} is {}; assigning it", Bytes.toStringBinary(row.getRow()), state);
            admin.assign(row.getRow());
          }
          return true;
        },
        table);
  }
}
