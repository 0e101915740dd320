package dev.tallow.hbase.snapshot;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.MetaTableAccessor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.master.RegionState;
import org.apache.hadoop.hbase.util.Bytes;

/** Finds the regions for which a snapshot of an enabled table would wait. */
final class OfflineRegions {
  private OfflineRegions() {}

  /** Describes the first such region, and counts the others; empty if the table is not enabled. */
  static Optional<String> describeRegions(Admin admin, TableName table) throws IOException {
    if (!admin.tableExists(table) || !admin.isTableEnabled(table)) {
      return Optional.empty();
    }
    Set<ServerName> liveServers = Set.copyOf(admin.getRegionServers());
    List<String> causes = new ArrayList<>();
    MetaTableAccessor.scanMetaForTableRegions(
        admin.getConnection(),
        row -> {
          describeRegion(row, liveServers).ifPresent(causes::add);
          return true;
        },
        table);
    return causes.stream()
        .findFirst()
        .map(
            cause ->
                causes.size() == 1
                    ? cause
                    : "%s, and %d more are offline".formatted(cause, causes.size() - 1));
  }

  private static Optional<String> describeRegion(Result row, Set<ServerName> liveServers) {
    RegionInfo region = MetaTableAccessor.getRegionInfo(row);
    if (region == null || region.isSplit()) {
      return Optional.empty();
    }
    String state =
        Objects.requireNonNullElse(
            Bytes.toString(row.getValue(HConstants.CATALOG_FAMILY, HConstants.STATE_QUALIFIER)),
            RegionState.State.OFFLINE.name());
    ServerName server = MetaTableAccessor.getServerName(row, RegionInfo.DEFAULT_REPLICA_ID);
    boolean open = state.equals(RegionState.State.OPEN.name());
    return open && server != null && liveServers.contains(server)
        ? Optional.empty()
        : Optional.of(
            "region %s of table %s is %s"
                .formatted(
                    region.getEncodedName(),
                    region.getTable(),
                    open ? "on the dead server " + server : state));
  }
}
