package dev.tallow.bench;

import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.Writers;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.HRegionLocation;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Finds how far each RegionServer's WAL is replicated, by writing the time into it and reading it
 * at the remote site. A heartbeat may overtake the rest of its batch, which favors replication.
 */
final class ReplicationHeartbeat implements Closeable {
  private static final TableName TABLE = TableName.valueOf("heartbeat");
  private static final byte[] FAMILY = Bytes.toBytes("h");
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final int REGIONS_PER_SERVER = 4;

  private final Connection source;
  private final Connection remote;
  private final Map<ServerName, byte[]> rows = new HashMap<>();
  private final Writers writers = new Writers();

  /** Regions must not move afterward. */
  ReplicationHeartbeat(Connection source, Connection remote) throws IOException {
    this.source = source;
    this.remote = remote;
    TableDescriptor descriptor =
        TableDescriptorBuilder.newBuilder(TABLE)
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                    .setScope(HConstants.REPLICATION_SCOPE_GLOBAL)
                    .build())
            .build();
    RecordedTable.create(remote, descriptor, 1);
    try (Admin admin = source.getAdmin();
        RegionLocator locator = source.getRegionLocator(TABLE)) {
      RecordedTable.create(
          source, descriptor, REGIONS_PER_SERVER * admin.getRegionServers().size());
      for (HRegionLocation location : locator.getAllRegionLocations()) {
        rows.put(
            location.getServerName(), Bytes.add(location.getRegion().getStartKey(), new byte[1]));
      }
    }
    writers.start("heartbeat", 1, new SplittableRandom(), (index, random) -> writeHeartbeats());
  }

  private long writeHeartbeats() {
    long time = System.currentTimeMillis();
    try (Table table = source.getTable(TABLE)) {
      table.put(
          rows.values().stream()
              .map(row -> new Put(row, time).addColumn(FAMILY, FAMILY, FAMILY))
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return INTERVAL.toNanos();
  }

  /** Returns the time of each source server's newest heartbeat at the remote site, or 0. */
  Map<ServerName, Long> readReplicatedTimes() throws IOException {
    Map<ServerName, Long> times = new HashMap<>();
    try (Table table = remote.getTable(TABLE)) {
      for (Map.Entry<ServerName, byte[]> row : rows.entrySet()) {
        Result result = table.get(new Get(row.getValue()));
        times.put(row.getKey(), result.isEmpty() ? 0 : result.rawCells()[0].getTimestamp());
      }
    }
    return times;
  }

  @Override
  public void close() {
    writers.stop();
  }
}
