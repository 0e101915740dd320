package dev.tallow.hbase.adapt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;
import org.apache.hadoop.hbase.util.TableDescriptorChecker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteProbeTest {
  /** Returns a connection whose master only runs HBase's sanity checks. */
  private static Connection createConnection() {
    Configuration configuration = HBaseConfiguration.create();
    Admin admin =
        Reflection.newProxy(
            Admin.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("createTable")) {
                TableDescriptorChecker.sanityCheck(configuration, (TableDescriptor) arguments[0]);
              }
              return null;
            });
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> method.getName().equals("getAdmin") ? admin : configuration);
  }

  @ParameterizedTest
  @CsvSource({"1000, true", "999, false"})
  void fifoCompactionOfAWholeTableIsCheckedOnlyForItsOwnFamilies(
      String blockingFileCount, boolean isAccepted) throws IOException {
    TableDescriptor table =
        TableDescriptorBuilder.newBuilder(TableName.valueOf("fifo"))
            .setValue(
                DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY,
                FIFOCompactionPolicy.class.getName())
            .setValue(HStore.BLOCKING_STOREFILES_KEY, blockingFileCount)
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(new byte[] {'d'})
                    .setTimeToLive(86_400)
                    .build())
            .build();

    assertThat(new SiteProbe(createConnection()).acceptsTable(table)).isEqualTo(isAccepted);
  }
}
