package dev.tallow.workload;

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
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.util.Bytes;

/** An administrative request that changes regions or their files, and no row. */
public enum RegionChange {
  REGION_MOVE,
  REGION_SPLIT,
  REGION_MERGE,
  FLUSH,
  /** Compacts every region of the table. */
  MAJOR_COMPACTION,
  /** Flushes one region, then major-compacts it, which purges its recent tombstones. */
  REGION_PURGE,
  WAL_ROLL;

  private static final int TIMEOUT_SECONDS = 5;

  /**
   * Applies this change to a random region of {@code table}, and returns whether HBase confirmed
   * it. A table with {@code maxRegionCount} regions is not split.
   */
  public boolean applyTo(Admin admin, TableName table, int maxRegionCount, SplittableRandom random)
      throws IOException, InterruptedException {
    try {
      List<RegionInfo> regions = admin.getRegions(table).stream().sorted().toList();
      return !regions.isEmpty()
          && (this != REGION_SPLIT || regions.size() < maxRegionCount)
          && changeRegion(admin, regions, random);
    } catch (ExecutionException | TimeoutException | IllegalArgumentException e) {
      // HBase throws the last for a region that was split or merged since the listing.
      throw new IOException(this + " of " + table + " did not complete: " + e.getMessage(), e);
    }
  }

  private boolean changeRegion(Admin admin, List<RegionInfo> regions, SplittableRandom random)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    int index = random.nextInt(regions.size());
    RegionInfo region = regions.get(index);
    switch (this) {
      case REGION_MOVE -> admin.move(region.getEncodedNameAsBytes());
      case FLUSH -> admin.flushRegion(region.getRegionName());
      case MAJOR_COMPACTION -> admin.majorCompact(region.getTable());
      case REGION_PURGE -> {
        admin.flushRegion(region.getRegionName());
        admin.majorCompactRegion(region.getRegionName());
      }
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
        if (parent == null) {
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
    }
    return true;
  }
}
