package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.RemoteRegion;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionContext;
import org.apache.hadoop.hbase.regionserver.throttle.NoLimitThroughputController;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version delete uncovers no put that a compaction then drops. */
class VersionDeleteTest extends LoggedRegionFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionBeyondMinVersionsDoesNotReturn(boolean deletesFamilyVersion) throws IOException {
    openRegion(createFamily().setMinVersions(1).setTimeToLive((int) (DAY_MILLIS / 1000)));
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, NO_TTL);
    region.flush(true);
    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(1);

    assertThat(deleteAndCompact(deletesFamilyVersion, 2)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionBelowTwoPutsOfOneEditDoesNotReturn(boolean deletesFamilyVersion) throws IOException {
    openRegion(createFamily());
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    region.put(new Put(KEY).addColumn(KEY, KEY, now + 2, KEY).addColumn(KEY, KEY, now + 3, KEY));
    region.flush(true);

    assertThat(deleteAndCompact(deletesFamilyVersion, 2)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionKeepsAVersionThatAnEarlierDeleteBroughtWithinMinVersions(boolean ordered)
      throws IOException {
    openRegion(
        createFamily()
            .setNewVersionBehavior(ordered)
            .setMinVersions(1)
            .setTimeToLive((int) (DAY_MILLIS / 1000)));
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, NO_TTL);
    region.flush(true);

    assertThat(deleteAndCompact(/* deletesFamilyVersion= */ false, 2)).hasSize(1);
  }

  @Test
  void compactionKeepsAVersionThatALoadedDeleteBroughtWithinMinVersions() throws IOException {
    CompactionContext compaction = selectCompactionUnderMinVersions();
    loadCells(() -> {}, new KeyValue(KEY, KEY, KEY, now + 2, KeyValue.Type.Delete));

    assertFirstVersionOutlastsTtl(compaction);
  }

  @ParameterizedTest
  @EnumSource(names = {"SYNC_WAL", "SKIP_WAL"})
  void compactionAfterAPromotionKeepsAVersionThatAnAppliedDeleteBroughtWithinMinVersions(
      Durability durability) throws IOException {
    CompactionContext compaction = selectCompactionUnderMinVersions();
    RemoteRegion remote = RemoteRegion.getInstance(region);
    remote.addStandbyObserver();
    remote.setFence(/* isStandby= */ true, /* isFrozen= */ false);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now + 2).setDurability(durability));
    remote.setFence(/* isStandby= */ false, /* isFrozen= */ false);

    assertFirstVersionOutlastsTtl(compaction);
  }

  private CompactionContext selectCompactionUnderMinVersions() throws IOException {
    openRegion(
        createFamily()
            .setNewVersionBehavior(false)
            .setMinVersions(1)
            .setTimeToLive((int) (DAY_MILLIS / 1000)));
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, NO_TTL);
    region.flush(true);
    region.getStore(KEY).triggerMajorCompaction();
    return region.getStore(KEY).requestCompaction().orElseThrow();
  }

  private void assertFirstVersionOutlastsTtl(CompactionContext compaction) throws IOException {
    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 2 * DAY_MILLIS);
    region.compact(compaction, region.getStore(KEY), NoLimitThroughputController.INSTANCE);

    assertThat(region.get(new Get(KEY)).rawCells())
        .extracting(Cell::getTimestamp)
        .containsExactly(now + 1);
  }

  private static ColumnFamilyDescriptorBuilder createFamily() {
    return ColumnFamilyDescriptorBuilder.newBuilder(KEY)
        .setMaxVersions(2)
        .setNewVersionBehavior(true);
  }

  /** Returns what the region and its log show, also after a compaction that lacks the delete. */
  private List<String> deleteAndCompact(boolean deletesFamilyVersion, long offset)
      throws IOException {
    region.delete(
        deletesFamilyVersion
            ? new Delete(KEY).addFamilyVersion(KEY, now + offset)
            : new Delete(KEY).addColumn(KEY, KEY, now + offset));
    List<String> expected = assertRestoreAfterDays(2, log.listCells());
    region.compact(true);
    assertThat(assertRestoreAfterDays(2, log.listCells())).isEqualTo(expected);
    assertNoLoss();
    return expected;
  }
}
