package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.tallow.plugin.FlushProbe;
import dev.tallow.plugin.LoadingTable;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoadingTableTest {
  private static final byte[] KEY = {'k'};

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheNamedTableRefusesReads(boolean atSource, @TempDir Path directory) throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
      var services = ClosedWalTest.createServices(region.getReadOnlyConfiguration());
      LocalRegions.loadObserver(
          region, atSource ? new RegionHooks(region, services) : new StandbyRegionObserver());
      TableDescriptor table = region.getTableDescriptor();

      region.setTableDescriptor(LoadingTable.addMarker(table, TableName.valueOf("other")));
      assertThat(region.get(new Get(KEY)).isEmpty()).isTrue();

      region.setTableDescriptor(LoadingTable.addMarker(table, table.getTableName()));
      assertThatThrownBy(() -> region.get(new Get(KEY))).isInstanceOf(DoNotRetryIOException.class);
      assertThatThrownBy(() -> region.getCoprocessorHost().preScannerOpen(new Scan()))
          .hasMessageContaining("until its restore is complete");
      assertThat(FlushProbe.isFlushed(region.get(FlushProbe.createRequest(KEY)))).isTrue();
      region.setCoprocessorHost(null);
    }
  }
}
