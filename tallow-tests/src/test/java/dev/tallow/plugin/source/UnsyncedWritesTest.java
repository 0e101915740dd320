package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.tests.plugin.LocalRegions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnsyncedWritesTest {
  /** A power loss would otherwise take an acknowledged write, and its tenant would get no gap. */
  @Test
  void overridingWriteIsSyncedUntilItsTenantsMarkerIsDurable(@TempDir Path directory)
      throws Exception {
    Configuration configuration = LocalRegions.createConfiguration(directory);
    configuration.set(PluginSettings.SPOOL_KEY, directory.resolve("spool").toUri().toString());
    configuration.setBoolean(HRegion.WAL_HSYNC_CONF_KEY, true);
    RecordWriter writer =
        new RecordWriter(configuration, "server", cause -> control -> {}, control -> {});
    WalTails tails =
        new WalTails(
            new RecordDirectory(
                new org.apache.hadoop.fs.Path(directory.resolve("records").toUri()), configuration),
            "server");
    UnsyncedWrites writes = new UnsyncedWrites(configuration, tails, writer);
    Semaphore spool = new Semaphore(0);
    writer.submitWrite(control -> spool.acquireUninterruptibly());
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(new byte[] {'f'}), resources);

      assertThat(trackPut(writes, region)).isEqualTo(Durability.FSYNC_WAL);
      assertThat(trackPut(writes, region)).isEqualTo(Durability.FSYNC_WAL);

      spool.release();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> trackPut(writes, region) == Durability.SYNC_WAL);
      assertThat(tails.findUnsyncedTenants()).contains(Set.of("default"));
    }
  }

  private static Durability trackPut(UnsyncedWrites writes, HRegion region) {
    Put put = new Put(new byte[] {'r'}).setDurability(Durability.SYNC_WAL);
    writes.trackMutation(put, region);
    return put.getDurability();
  }
}
