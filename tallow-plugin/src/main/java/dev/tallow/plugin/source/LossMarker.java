package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.regionserver.MultiVersionConcurrencyControl;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;

/**
 * A WAL marker with a loss that the spool has not accepted. Without a NameNode, an open WAL is the
 * only file that a RegionServer can write, and it acknowledges no write unless it can.
 *
 * <p>The marker belongs to a region that does not exist, so it takes no sequence id from a real
 * one, and HBase's recovery skips it.
 */
public final class LossMarker {
  private static final byte[] QUALIFIER = Bytes.toBytes("TALLOW::LOSS");
  private static final RegionInfo REGION =
      RegionInfoBuilder.newBuilder(TableName.valueOf("hbase:tallow_losses")).build();
  private static final MultiVersionConcurrencyControl MVCC = new MultiVersionConcurrencyControl();

  private LossMarker() {}

  /** Returns empty for any other entry. */
  public static Optional<LossRecord> tryParse(WAL.Entry entry) throws IOException {
    if (!entry.getKey().getTableName().equals(REGION.getTable())) {
      return Optional.empty();
    }
    byte[] value = CellUtil.cloneValue(entry.getEdit().getCells().get(0));
    return Optional.of(RecordCodec.decode(value, LossRecord::read));
  }

  static void appendLoss(WAL wal, LossRecord loss) throws IOException {
    WalMarkers.appendMarker(wal, REGION, MVCC, QUALIFIER, RecordCodec.encode(loss::write));
  }
}
