package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.coprocessor.ObserverContextImpl;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HRegionFileSystem;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALSplitUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleReplayDetectorTest {
  private static final byte[] KEY = {'k'};
  private static final long CREATION_TIME = 1_000_000;

  private final WALEdit edit = new WALEdit().add(new KeyValue(KEY, KEY, KEY, 1, KEY));
  private final Closer resources = Closer.create();
  private HRegion region;

  @BeforeEach
  void createRegion(@TempDir java.nio.file.Path directory) throws IOException {
    region =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
    Path regionInfo =
        new Path(region.getRegionFileSystem().getRegionDir(), HRegionFileSystem.REGION_INFO_FILE);
    region.getFilesystem().setTimes(regionInfo, CREATION_TIME, -1);
  }

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @Test
  void editJustBeforeTheRegionsCreationIsStale() throws IOException {
    StaleReplayDetector detector = new StaleReplayDetector(region);

    assertThat(detector.isStale(createKey(100, CREATION_TIME - 1), edit)).isTrue();
    assertThat(detector.isStale(createKey(100, CREATION_TIME), edit)).isFalse();
  }

  @Test
  void standbySkipsOnlyTheEditsThatWereFlushed() throws IOException {
    WALSplitUtil.writeRegionSequenceIdFile(region.getFilesystem(), region.getWALRegionDir(), 100);

    assertThat(isSkippedByStandby(createKey(100, CREATION_TIME))).isTrue();
    assertThat(isSkippedByStandby(createKey(101, CREATION_TIME - 1))).isFalse();
  }

  private boolean isSkippedByStandby(WALKey key) throws IOException {
    ObserverContextImpl<RegionCoprocessorEnvironment> context =
        new ObserverContextImpl<>(null, true);
    context.prepare(
        Reflection.newProxy(
            RegionCoprocessorEnvironment.class, (proxy, method, arguments) -> region));
    new StandbyRegionObserver().preWALRestore(context, region.getRegionInfo(), key, edit);
    return context.shouldBypass();
  }

  private WALKey createKey(long sequenceId, long writeTime) {
    return new WALKeyImpl(
        region.getRegionInfo().getEncodedNameAsBytes(),
        region.getRegionInfo().getTable(),
        sequenceId,
        writeTime,
        HConstants.DEFAULT_CLUSTER_ID);
  }
}
