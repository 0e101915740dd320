package dev.tallow.plugin.standby;

import java.io.IOException;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Threads;
import org.slf4j.LoggerFactory;

/**
 * A cell in the appliers' record table that has a namespace scrubbed before its next step. It only
 * saves the wait for the periodic scrub. Its row has a hash of the name, which no erasure must
 * find.
 */
public final class WalLossNotice {
  private static final byte[] FAMILY = Bytes.toBytes("m");

  private WalLossNotice() {}

  private static byte[] formatRow(String namespace) {
    return Bytes.toBytes(".lost-wal/" + Integer.toHexString(namespace.hashCode()));
  }

  public static Get createGet(String namespace) {
    return new Get(formatRow(namespace));
  }

  /** Returns the time of the notice in the result of {@link #createGet}, or zero. */
  public static long parseTime(Result row) {
    return row.isEmpty() ? 0 : row.rawCells()[0].getTimestamp();
  }

  /** Does not wait, because the record table's region may open after the caller's. */
  static void publishNotice(Connection connection, String namespace) {
    Put put = new Put(formatRow(namespace)).addColumn(FAMILY, FAMILY, HConstants.EMPTY_BYTE_ARRAY);
    Runnable write =
        () -> {
          try (Table table = connection.getTable(SourcePeerFilter.RECORD_TABLE)) {
            table.put(put);
          } catch (IOException e) {
            LoggerFactory.getLogger(WalLossNotice.class)
                .warn("Cannot announce the lost WAL of namespace {}", namespace, e);
          }
        };
    Threads.setDaemonThreadRunning(new Thread(write), "tallow-wal-loss-notice");
  }
}
