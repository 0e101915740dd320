package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.plugin.source.SourceRegionServerObserver;
import dev.tallow.plugin.standby.StandbyRegionServerObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.io.asyncfs.monitor.ExcludeDatanodeManager;
import org.apache.hadoop.hbase.regionserver.RegionServerCoprocessorHost;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The DataNodes that HBase keeps out of a RegionServer's next WAL file. */
class DataNodeExclusionTest {
  private static final DatanodeInfo DATA_NODE =
      new DatanodeInfo.DatanodeInfoBuilder()
          .setNodeID(new DatanodeID("127.0.0.1", "localhost", "uuid", 1, 2, 3, 4))
          .build();

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(classes = {SourceRegionServerObserver.class, StandbyRegionServerObserver.class})
  void nextWalMayUseADataNodeThatRefusedAConnection(Class<?> observer) throws IOException {
    Configuration configuration = LocalRegions.createConfiguration(directory);

    assertThat(listExclusionsAfterConnectError(observer, configuration)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(classes = {SourceRegionServerObserver.class, StandbyRegionServerObserver.class})
  void siteKeepsItsOwnExclusionCount(Class<?> observer) throws IOException {
    Configuration configuration = LocalRegions.createConfiguration(directory);
    configuration.setInt(ExcludeDatanodeManager.WAL_MAX_EXCLUDE_SLOW_DATANODE_COUNT_KEY, 1);

    assertThat(listExclusionsAfterConnectError(observer, configuration)).containsOnly(DATA_NODE);
  }

  /** Starts {@code observer} and then the WAL factory, in the order of a RegionServer. */
  private static Set<DatanodeInfo> listExclusionsAfterConnectError(
      Class<?> observer, Configuration configuration) throws IOException {
    configuration.set(CoprocessorHost.REGIONSERVER_COPROCESSOR_CONF_KEY, observer.getName());
    new RegionServerCoprocessorHost(
        Reflection.newProxy(
            RegionServerServices.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getConfiguration" -> configuration;
                  case "registerService" -> true;
                  default -> null;
                }),
        configuration);
    WALFactory wals = new WALFactory(configuration, "localhost,1,1");
    try {
      ExcludeDatanodeManager exclusions = wals.getExcludeDatanodeManager();
      exclusions.tryAddExcludeDN(DATA_NODE, "connect error");
      return Set.copyOf(exclusions.getExcludeDNs().keySet());
    } finally {
      wals.close();
    }
  }
}
