package dev.tallow.hbase;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.standby.SourcePeerFilter;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.ipc.HBaseRpcController;
import org.junit.jupiter.api.Test;

class RecordTablePriorityTest {
  @Test
  void onlyTheRecordTableLosesItsPriority() {
    assertThat(computePriority(SourcePeerFilter.RECORD_TABLE)).isEqualTo(HConstants.NORMAL_QOS);
    assertThat(computePriority(TableName.META_TABLE_NAME)).isEqualTo(HConstants.SYSTEMTABLE_QOS);
  }

  private static int computePriority(TableName table) {
    HBaseRpcController controller =
        new RecordTablePriority(new Configuration(false)).newController();
    controller.setPriority(table);
    return controller.getPriority();
  }
}
