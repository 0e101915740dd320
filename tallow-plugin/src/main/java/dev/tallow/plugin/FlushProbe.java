package dev.tallow.plugin;

import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.util.Bytes;

/** Asks a region whether all of its cells are in files. HBase's metrics round that to megabytes. */
public final class FlushProbe {
  private static final String ATTRIBUTE = "tallow.flushed";
  private static final byte[] NAME = Bytes.toBytes(ATTRIBUTE);

  private FlushProbe() {}

  public static Get createRequest(byte[] startKey) {
    return new Get(startKey.length == 0 ? new byte[1] : startKey).setAttribute(ATTRIBUTE, NAME);
  }

  /** Returns false also if the region's plugin ignored the request. */
  public static boolean isFlushed(Result reply) {
    return reply.containsColumn(NAME, NAME);
  }

  /** Does nothing unless {@code get} is a probe. */
  public static void answerRequest(
      ObserverContext<RegionCoprocessorEnvironment> context, Get get, List<Cell> result) {
    if (get.getAttribute(ATTRIBUTE) != null) {
      if (context.getEnvironment().getRegion().getMemStoreDataSize() == 0) {
        result.add(new KeyValue(get.getRow(), NAME, NAME, NAME));
      }
      context.bypass();
    }
  }
}
