package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.plugin.source.SourceRegionObserver;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionCoprocessorHost;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real region whose coprocessors a configuration update replaces. */
class CoprocessorReloadTest {
  private final Closer resources = Closer.create();
  private HRegion region;

  @BeforeEach
  void createRegion(@TempDir Path directory) throws IOException {
    region =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(new byte[] {'f'}), resources);
  }

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(classes = {SourceRegionObserver.class, StandbyRegionObserver.class})
  void newInstanceKeepsTheRunningObserver(Class<RegionCoprocessor> type) {
    RegionCoprocessor original = loadCoprocessor(type);

    for (int updateCount = 0; updateCount < 2; updateCount++) {
      region.onConfigurationChange(createConfiguration(type.getName()));

      RegionCoprocessor reloaded = region.getCoprocessorHost().findCoprocessor(type);
      assertThat(reloaded).isNotSameAs(original);
      assertThat(reloaded.getRegionObserver())
          .containsSame(original.getRegionObserver().orElseThrow());
    }
  }

  /** A server reports such a region as a fault until it reopens. */
  @Test
  void regionThatRanWithoutThePluginGetsNoObserver() {
    loadCoprocessor(SourceRegionObserver.class);

    region.onConfigurationChange(createConfiguration(""));
    region.onConfigurationChange(createConfiguration(SourceRegionObserver.class.getName()));

    assertThat(
            region
                .getCoprocessorHost()
                .findCoprocessor(SourceRegionObserver.class)
                .getRegionObserver())
        .isEmpty();
  }

  private RegionCoprocessor loadCoprocessor(Class<? extends RegionCoprocessor> type) {
    region.setCoprocessorHost(
        new RegionCoprocessorHost(region, null, createConfiguration(type.getName())));
    return region.getCoprocessorHost().findCoprocessor(type);
  }

  private static Configuration createConfiguration(String classNames) {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(CoprocessorHost.REGION_COPROCESSOR_CONF_KEY, classNames);
    return configuration;
  }
}
