package dev.tallow.plugin;

import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Query;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/**
 * A restored table that HBase cannot clone with its files, and that is loaded under its final name.
 * One family has a marker until then. Its value is that name, so other copies of the descriptor
 * stay readable.
 */
public final class LoadingTable {
  private static final String KEY = "tallow.restore.loading";

  private LoadingTable() {}

  /** Returns the descriptor whose clone {@code target} refuses reads. */
  public static TableDescriptor addMarker(TableDescriptor staging, TableName target) {
    var family = ColumnFamilyDescriptorBuilder.newBuilder(staging.getColumnFamilies()[0]);
    return TableDescriptorBuilder.newBuilder(staging)
        .modifyColumnFamily(family.setConfiguration(KEY, target.getNameAsString()).build())
        .build();
  }

  /** Returns the families that have the marker, without it. */
  public static List<ColumnFamilyDescriptor> removeMarkers(TableDescriptor table) {
    return Stream.of(table.getColumnFamilies())
        .filter(family -> family.getConfigurationValue(KEY) != null)
        .map(
            family ->
                ColumnFamilyDescriptorBuilder.newBuilder(family).removeConfiguration(KEY).build())
        .toList();
  }

  /** Refuses {@code read} of a loading table, unless it is one of Tallow's probes. */
  public static void checkRead(TableDescriptor table, Query read) throws DoNotRetryIOException {
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      if (table.getTableName().getNameAsString().equals(family.getConfigurationValue(KEY))
          && read.getAttributesMap().keySet().stream()
              .noneMatch(RegionProbeService::isProbeAttribute)) {
        throw new DoNotRetryIOException(
            "table %s lacks rows until its restore is complete; to read it anyway, remove the configuration %s from its family %s"
                .formatted(table.getTableName(), KEY, family.getNameAsString()));
      }
    }
  }
}
