package dev.tallow.hbase;

import dev.tallow.plugin.standby.SourcePeerFilter;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.ipc.HBaseRpcController;
import org.apache.hadoop.hbase.ipc.HBaseRpcControllerImpl;
import org.apache.hadoop.hbase.ipc.RpcControllerFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends the calls for {@link SourcePeerFilter#RECORD_TABLE} to a RegionServer's ordinary handlers.
 * As those of a system table, its writes would share two handlers with hbase:meta and
 * hbase:namespace, and each holds its handler for a disk sync.
 */
public final class RecordTablePriority extends RpcControllerFactory {
  /** HBase's client calls this. */
  public RecordTablePriority(Configuration configuration) {
    super(configuration);
  }

  @Override
  public HBaseRpcController newController() {
    return new HBaseRpcControllerImpl() {
      @Override
      public void setPriority(@Nullable TableName table) {
        if (SourcePeerFilter.RECORD_TABLE.equals(table)) {
          setPriority(HConstants.NORMAL_QOS);
        } else {
          super.setPriority(table);
        }
      }
    };
  }
}
