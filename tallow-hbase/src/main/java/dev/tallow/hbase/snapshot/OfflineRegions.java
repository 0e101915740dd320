package dev.tallow.hbase.snapshot;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.MetaTableAccessor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.master.RegionState;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the regions for which a snapshot of an enabled table would wait. */
public final class OfflineRegions {
  private static final Logger LOG = LoggerFactory.getLogger(OfflineRegions.class);

  private OfflineRegions() {}

  /** Describes the first such region, and counts the others; empty if the table is not enabled. */
  public static Optional<String> describeRegions(Admin admin, TableName table) throws IOException {
    if (!admin.tableExists(table) || !admin.isTableEnabled(table)) {
      return Optional.empty();
    }
    Set<ServerName> liveServers = Set.copyOf(admin.getRegionServers());
    List<String> causes = new ArrayList<>();
    List<Result> rows = new ArrayList<>();
    MetaTableAccessor.scanMetaForTableRegions(admin.getConnection(), rows::add, table);
    Map<ServerName, Set<String>> servedRegions = new HashMap<>();
    for (Result row : rows) {
      ServerName server = MetaTableAccessor.getServerName(row, RegionInfo.DEFAULT_REPLICA_ID);
      if (server != null && liveServers.contains(server)) {
        servedRegions.computeIfAbsent(server, key -> listServedRegions(admin, key, table));
      }
      describeRegion(row, servedRegions).ifPresent(causes::add);
    }
    return causes.stream()
        .findFirst()
        .map(
            cause ->
                causes.size() == 1
                    ? cause
                    : "%s, and %d more are offline".formatted(cause, causes.size() - 1));
  }

  /** Returns encoded region names; none if {@code server} does not reply. */
  private static Set<String> listServedRegions(Admin admin, ServerName server, TableName table) {
    try {
      return admin.getRegionMetrics(server, table).stream()
          .map(region -> RegionInfo.encodeRegionName(region.getRegionName()))
          .collect(Collectors.toSet());
    } catch (IOException e) {
      LOG.warn("cannot list the regions of table {} on {}: {}", table, server, e.toString());
      return Set.of();
    }
  }

  /** {@code servedRegions} has no entry for a dead server. */
  private static Optional<String> describeRegion(
      Result row, Map<ServerName, Set<String>> servedRegions) {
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
    Set<String> served = servedRegions.get(server);
    String location =
        (served == null ? "on the dead server " : "OPEN, but not served by ") + server;
    return open && served != null && served.contains(region.getEncodedName())
        ? Optional.empty()
        : Optional.of(
            "region %s of table %s is %s"
                .formatted(region.getEncodedName(), region.getTable(), open ? location : state));
  }
}
