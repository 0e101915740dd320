package dev.tallow.bench.faults;

import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Changes regions through the stock HBase client. Only requests that HBase confirms are counted.
 */
record RegionFaults(Site site, Connection connection, List<TableName> tables, CampaignLog log) {
  private static final int MAX_REGION_COUNT = 10;
  private static final int TIMEOUT_SECONDS = 5;

  void injectFault(FaultKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    TableName table = tables.get(random.nextInt(tables.size()));
    try (Admin admin = connection.getAdmin()) {
      List<RegionInfo> regions = admin.getRegions(table).stream().sorted().toList();
      if (!regions.isEmpty() && changeRegion(kind, admin, regions, random)) {
        log.addFault(kind, site.toString(), site + " " + table).markHealed();
      }
    } catch (ExecutionException | TimeoutException | IllegalArgumentException e) {
      // HBase throws the last for a region that was split or merged since the listing.
      throw new IOException(kind + " of " + table + " did not complete: " + e.getMessage(), e);
    }
  }

  private static boolean changeRegion(
      FaultKind kind, Admin admin, List<RegionInfo> regions, SplittableRandom random)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    int index = random.nextInt(regions.size());
    RegionInfo region = regions.get(index);
    switch (kind) {
      case REGION_MOVE -> admin.move(region.getEncodedNameAsBytes());
      case FLUSH -> admin.flushRegion(region.getRegionName());
      case MAJOR_COMPACTION -> admin.majorCompact(region.getTable());
      case WAL_ROLL -> {
        List<ServerName> servers = List.copyOf(admin.getRegionServers());
        if (servers.isEmpty()) {
          return false;
        }
        admin.rollWALWriter(servers.get(random.nextInt(servers.size())));
      }
      case REGION_SPLIT -> {
        byte[] key = Bytes.toBytes(HexFormat.of().toHexDigits(random.nextInt()));
        RegionInfo parent =
            regions.stream().filter(candidate -> candidate.containsRow(key)).findAny().orElse(null);
        if (parent == null || regions.size() >= MAX_REGION_COUNT) {
          return false;
        }
        admin.splitRegionAsync(parent.getRegionName(), key).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
      case REGION_MERGE -> {
        if (index == 0) {
          return false;
        }
        byte[][] names = {regions.get(index - 1).getRegionName(), region.getRegionName()};
        admin.mergeRegionsAsync(names, false).get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
      default -> throw new IllegalArgumentException(kind + " is not a region fault");
    }
    return true;
  }
}
