package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import java.io.Closeable;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionCoprocessorHost;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real region of the remote site opens after its RegionServer has crashed. */
class StandbyReplayTest {
  private static final byte[] FAMILY = {'f', (byte) 0xff};
  private static final byte[] KEY = Bytes.toBytes("k");

  /** An unchecked exception while a region opens aborts the RegionServer, and then the next one. */
  @Test
  @SuppressWarnings("deprecation")
  void editOfAFamilyWhoseNameIsNotUtf8IsReplayed(@TempDir java.nio.file.Path directory)
      throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion crashed =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(FAMILY), resources);
      crashed.close();
      Configuration configuration = LocalRegions.createConfiguration(directory);
      configuration.set(
          CoprocessorHost.REGION_COPROCESSOR_CONF_KEY, StandbyRegionObserver.class.getName());
      writeRecoveredEdit(crashed, configuration);
      HRegion region =
          new HRegion(
              crashed.getRegionFileSystem(),
              crashed.getWAL(),
              configuration,
              crashed.getTableDescriptor(),
              null);
      region.setCoprocessorHost(new RegionCoprocessorHost(region, null, configuration));

      region.initialize();

      resources.register(region::close);
      assertThat(region.get(new Get(KEY)).getValue(FAMILY, KEY)).isEqualTo(KEY);
    }
  }

  private static void writeRecoveredEdit(HRegion region, Configuration configuration)
      throws IOException {
    Path file =
        new Path(
            region.getRegionFileSystem().getRegionDir(),
            HConstants.RECOVERED_EDITS_DIR + "/%019d".formatted(100));
    RegionInfo info = region.getRegionInfo();
    WALFactory wals = new WALFactory(configuration, "edits");
    try (Closeable factory = wals::close;
        WALProvider.Writer writer = wals.createRecoveredEditsWriter(region.getFilesystem(), file)) {
      writer.append(
          new WAL.Entry(
              new WALKeyImpl(
                  info.getEncodedNameAsBytes(),
                  info.getTable(),
                  100,
                  1,
                  HConstants.DEFAULT_CLUSTER_ID),
              new WALEdit().add(new KeyValue(KEY, FAMILY, KEY, 1, KEY))));
    }
  }
}
