package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.hbase.FakeSites;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.ObserverContextImpl;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RowProcessor;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes through {@code processRowsWithLocks}, which runs none of the hooks of a batch. */
@SuppressWarnings("deprecation")
class RowProcessorFenceTest {
  private static final byte[] KEY = {'k'};

  private final Closer resources = Closer.create();
  private Configuration configuration;
  private HRegion region;

  @BeforeEach
  void createRegion(@TempDir Path directory) throws IOException {
    configuration = LocalRegions.createConfiguration(directory);
    configuration.set(PluginSettings.SPOOL_KEY, directory.resolve("spool").toUri().toString());
    region =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
  }

  @AfterEach
  void closeRegion() throws IOException {
    region.setCoprocessorHost(null);
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fenceOfAPromotionRefusesTheWrite(boolean logsCell) throws IOException {
    new ClusterFlags(configuration).setFence("default@1", true);
    region.close();
    region = HRegion.openHRegion(region, null);
    resources.register(region::close);
    RegionHooks hooks = new RegionHooks(region, ClosedWalTest.createServices(configuration));
    hooks.postOpen(null);
    LocalRegions.loadObserver(region, hooks);

    assertWriteIsRefused(logsCell, "is fenced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readOnlyRoleRefusesTheWrite(boolean logsCell) throws IOException {
    new RoleStore(configuration)
        .tryAppend("default", RoleStore.Entry.INITIAL, "1:FENCED:1:REMOTE:", true);
    ObserverContext<RegionCoprocessorEnvironment> serverContext =
        ObserverContextImpl.createAndPrepare(createEnvironment(region, configuration));
    RegionObserver standby = new StandbyRegionObserver().getRegionObserver().orElseThrow();
    standby.preOpen(serverContext);
    LocalRegions.loadObserver(
        region,
        new RegionObserver() {
          @Override
          public void preWALAppend(
              ObserverContext<RegionCoprocessorEnvironment> context, WALKey key, WALEdit edit)
              throws IOException {
            standby.preWALAppend(serverContext, key, edit);
          }
        });

    assertWriteIsRefused(logsCell, "is read-only at this site");
  }

  /** The environment of a local region has no server, whose configuration locates the role. */
  static RegionCoprocessorEnvironment createEnvironment(
      HRegion region, Configuration configuration) {
    NamespaceDescriptor namespace = NamespaceDescriptor.create("default").build();
    return Reflection.newProxy(
        RegionCoprocessorEnvironment.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getOnlineRegions" -> ClosedWalTest.createServices(configuration);
              case "getConfiguration" -> configuration;
              case "getConnection" -> FakeSites.createConnection((admin, call, names) -> namespace);
              case "getRegion" -> region;
              case "getRegionInfo" -> region.getRegionInfo();
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private void assertWriteIsRefused(boolean logsCell, String expectedMessage) throws IOException {
    assertThatThrownBy(() -> region.processRowsWithLocks(createProcessor(true, logsCell), -1, 0, 0))
        .isInstanceOf(DoNotRetryIOException.class)
        .hasMessageContaining(expectedMessage);
    region.setCoprocessorHost(null);
    assertThat(region.get(new Get(KEY)).isEmpty()).isTrue();
  }

  /** Returns a processor that may put and log one cell. */
  @SuppressWarnings("unchecked")
  static RowProcessor<?, ?> createProcessor(boolean putsCell, boolean logsCell) {
    return Reflection.newProxy(
        RowProcessor.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getRowsToLock" -> List.of(KEY);
              case "getClusterIds" -> List.of();
              case "readOnly" -> false;
              case "useDurability" -> Durability.SYNC_WAL;
              case "process" -> {
                KeyValue cell = new KeyValue(KEY, KEY, KEY, 1L, KEY);
                if (putsCell) {
                  ((List<Mutation>) arguments[2]).add(new Put(KEY).add(cell));
                }
                yield logsCell ? ((WALEdit) arguments[3]).add(cell) : null;
              }
              default -> null;
            });
  }
}
