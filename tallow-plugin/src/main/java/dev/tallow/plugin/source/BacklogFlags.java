package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.master.region.MasterRegion;
import org.apache.hadoop.hbase.master.region.MasterRegionFactory;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * The masters that have acknowledged operations which the journal lacks. HBase completes DDL
 * without a NameNode, so these flags need none, unlike those of {@link ClusterFlags}.
 */
interface BacklogFlags {
  List<String> listProcesses() throws IOException;

  void setFlag(String process, boolean backlogged) throws IOException;

  /**
   * One column for each flag in the master's local region. HBase stores its procedures there, so a
   * master that cannot set its flag cannot complete the step that needs it either.
   */
  record InMasterRegion(MasterRegion region) implements BacklogFlags {
    private static final byte[] ROW = Bytes.toBytes("tallow-backlogged");
    private static final byte[] FAMILY = MasterRegionFactory.STATE_FAMILY;

    /** With equal timestamps, the last put wins whatever the masters' clocks say. */
    private static final long TIMESTAMP = 1;

    @Override
    public List<String> listProcesses() throws IOException {
      Result flags = region.get(new Get(ROW).addFamily(FAMILY));
      return flags.isEmpty()
          ? List.of()
          : flags.listCells().stream()
              .filter(flag -> Bytes.toBoolean(CellUtil.cloneValue(flag)))
              .map(flag -> Bytes.toString(CellUtil.cloneQualifier(flag)))
              .toList();
    }

    @Override
    public void setFlag(String process, boolean backlogged) throws IOException {
      Put flag =
          new Put(ROW)
              .addColumn(FAMILY, Bytes.toBytes(process), TIMESTAMP, Bytes.toBytes(backlogged));
      region.update(store -> store.put(flag));
    }
  }
}
