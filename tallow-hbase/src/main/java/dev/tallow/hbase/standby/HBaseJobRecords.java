package dev.tallow.hbase.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.standby.JobRecords;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.hadoop.hbase.client.CheckAndMutate;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.jspecify.annotations.Nullable;

/** A job's records as the columns of one row of {@link StandbyMarks#TABLE}. */
record HBaseJobRecords(HBaseSite site, TenantId tenant, String jobId) implements JobRecords {
  /** With one timestamp, the last write wins whatever the RegionServers' clocks show. */
  private static final long TIMESTAMP = 0;

  private byte[] formatRow(String id) {
    return Bytes.toBytes(StandbyMarks.formatRecordPrefix(tenant) + "job/" + id);
  }

  private Table openTable() throws IOException {
    return site.getConnection().getTable(StandbyMarks.TABLE);
  }

  @Override
  public Map<String, byte[]> readAll() throws IOException {
    Map<String, byte[]> values = new HashMap<>();
    try (Table table = openTable()) {
      Result row = table.get(new Get(formatRow(jobId)));
      if (!row.isEmpty()) {
        row.getFamilyMap(StandbyMarks.FAMILY)
            .forEach((name, value) -> values.put(Bytes.toString(name), value));
      }
    }
    return values;
  }

  @Override
  public boolean compareAndSet(String name, byte @Nullable [] expected, byte[] value)
      throws IOException {
    byte[] row = formatRow(jobId);
    byte[] qualifier = Bytes.toBytes(name);
    CheckAndMutate.Builder condition =
        expected == null
            ? CheckAndMutate.newBuilder(row).ifNotExists(StandbyMarks.FAMILY, qualifier)
            : CheckAndMutate.newBuilder(row).ifEquals(StandbyMarks.FAMILY, qualifier, expected);
    Put put =
        new Put(row)
            .addColumn(StandbyMarks.FAMILY, qualifier, TIMESTAMP, value)
            .setDurability(Durability.FSYNC_WAL);
    try (Table table = openTable()) {
      // The client repeats a request whose response was lost, and the repetition fails its check.
      return table.checkAndMutate(condition.build(put)).isSuccess()
          || Arrays.equals(readAll().get(name), value);
    }
  }

  @Override
  public void deleteAll() throws IOException {
    StandbyMarks.deleteRecords(
        site.getConnection(),
        new Scan().withStartRow(formatRow("")).withStopRow(formatRow(jobId), true));
  }
}
