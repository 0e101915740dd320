package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The hook that records a region's opening fails, and HBase opens the region. */
class UnrecordedRegionTest {
  private final Closer resources = Closer.create();
  @TempDir private Path directory;
  private HRegion region;
  private RegionServerServices services;

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @Test
  void regionWithoutAWalHoldsItsTenantUntilItCloses() throws IOException {
    Configuration configuration = createConfiguration();
    configuration.setBoolean(WALFactory.WAL_ENABLED, false);
    openRegion(configuration);
    new RegionHooks(region, services).postOpen(null);
    takeSample();

    ServerSample open = takeSample();
    assertThat(open.heldTenants()).containsExactly("default");
    assertThat(open.faults()).singleElement().asString().contains(WALFactory.WAL_ENABLED);

    region.close();

    ServerSample closed = takeSample();
    assertThat(closed.heldTenants()).isEmpty();
    assertThat(closed.losses()).hasSizeGreaterThan(open.losses().size());
  }

  @Test
  void sampleRecordsTheOpeningAfterATransientFailure() throws IOException {
    Configuration configuration = createConfiguration();
    openRegion(configuration);
    ServerRecorder.getInstance(services);
    configuration.set("hbase.wal.dir", "unavailable:/wals");
    new RegionHooks(region, services).postOpen(null);
    configuration.unset("hbase.wal.dir");

    ServerSample sample = takeSample();

    assertThat(sample.heldTenants()).isEmpty();
    assertThat(sample.presenceCount()).isOne();
    assertThat(sample.losses())
        .anyMatch(loss -> loss.message().contains("accepted writes before it was recorded"));
    assertThat(takeSample().losses()).hasSameSizeAs(sample.losses());
  }

  @Test
  void readIsRetriedWhileTheOpeningsRecoveryWaitsForTheSpool() throws IOException {
    Configuration configuration = createConfiguration();
    openRegion(configuration);
    ServerRecorder.getInstance(services).addFailedPurge(region.getRegionInfo());
    RegionHooks hooks = new RegionHooks(region, services);
    hooks.postOpen(null);
    String spool = configuration.get(PluginSettings.SPOOL_KEY);
    configuration.set(PluginSettings.SPOOL_KEY, "unavailable:/spool");

    assertThatThrownBy(() -> hooks.preScannerOpen(null, new Scan()))
        .isInstanceOf(RegionTooBusyException.class);

    configuration.set(PluginSettings.SPOOL_KEY, spool);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(() -> hooks.preScannerOpen(null, new Scan()));
  }

  private Configuration createConfiguration() {
    Configuration configuration = LocalRegions.createConfiguration(directory);
    configuration.set(PluginSettings.SPOOL_KEY, directory.resolve("spool").toUri().toString());
    return configuration;
  }

  private void openRegion(Configuration configuration) throws IOException {
    HRegion created =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(new byte[] {'f'}), resources);
    created.close();
    RegionInfo info = created.getRegionInfo();
    WAL wal =
        configuration.getBoolean(WALFactory.WAL_ENABLED, true)
            ? created.getWAL()
            : new WALFactory(configuration, LocalRegions.SERVER_NAME).getWAL(info);
    region = HRegion.openHRegion(info, created.getTableDescriptor(), wal, configuration);
    resources.register(region::close);
    services =
        Reflection.newProxy(
            RegionServerServices.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getConfiguration" -> configuration;
                  case "getServerName" -> ServerName.valueOf(LocalRegions.SERVER_NAME);
                  case "getRegions" -> List.of();
                  case "getRegion" -> null;
                  case "isAborted", "isStopped" -> false;
                  case "hashCode" -> System.identityHashCode(proxy);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private ServerSample takeSample() throws IOException {
    return ServerRecorder.getInstance(services).takeSample(SampleService.Purpose.CAPTURE, null);
  }
}
