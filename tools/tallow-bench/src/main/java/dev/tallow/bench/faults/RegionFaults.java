package dev.tallow.bench.faults;

import dev.tallow.devcluster.Site;
import dev.tallow.workload.RegionChange;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;

/**
 * Changes regions through the stock HBase client. Only requests that HBase confirms are counted.
 */
record RegionFaults(Site site, Connection connection, List<TableName> tables, CampaignLog log) {
  private static final int MAX_REGION_COUNT = 10;

  void injectFault(FaultKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    TableName table = tables.get(random.nextInt(tables.size()));
    try (Admin admin = connection.getAdmin()) {
      if (RegionChange.valueOf(kind.name()).applyTo(admin, table, MAX_REGION_COUNT, random)) {
        log.addFault(kind, site.toString(), site + " " + table).markHealed();
      }
    }
  }
}
