package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tallow.common.model.Cell;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionContext;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.wal.FSHLogProvider;
import org.apache.hadoop.hbase.wal.WAL;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.apache.hadoop.hbase.wal.WALProvider;
import org.apache.hadoop.hbase.wal.WALSplitUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open cases in which a cell's own TTL uncovers the wrong version in a region or a copy. */
class UnloggedVersionsTest extends LoggedRegionFixture {
  @Test
  @ExpectedToFail(
      value = "HBase drops an overwritten put before any hook sees it",
      withExceptions = AssertionError.class)
  void logOmitsAPutThatAnExpiringOneWithItsTimestampOverwrote() throws IOException {
    replacePut(/* newVersionBehavior= */ false, /* separateFiles= */ false);

    assertRestoreAfterDays(2, log.listCells());
  }

  @Test
  @ExpectedToFail(
      value = "the cells of a full have distinct keys",
      withExceptions = AssertionError.class)
  void fullKeepsAnOverwrittenPutOfAnEarlierFile() throws IOException {
    replacePut(/* newVersionBehavior= */ false, /* separateFiles= */ true);

    assertRestoreAfterDays(2, readFull());
  }

  @Test
  @ExpectedToFail(
      value = "a full has only the versions that the tracker accepts",
      withExceptions = AssertionError.class)
  void fullKeepsAnOutlivingVersionUnderNewVersionBehavior() throws IOException {
    replacePut(/* newVersionBehavior= */ true, /* separateFiles= */ true);

    assertRestoreAfterDays(2, readFull());
  }

  @Test
  @ExpectedToFail(
      value = "HBase drops the excess version before any hook sees it",
      withExceptions = AssertionError.class)
  void logOmitsAVersionThatAMajorCompactionDroppedUnderNewVersionBehavior() throws IOException {
    replacePut(/* newVersionBehavior= */ true, /* separateFiles= */ true);
    region.compact(true);
    waitForResets();

    assertRestoreAfterDays(2, log.listCells());
  }

  @Test
  @ExpectedToFail(
      value = "no reset can be logged before the region's open marker",
      withExceptions = AssertionError.class)
  void flushOfRecoveredEditsDropsAReplacedVersion() throws IOException {
    openRegion(1);
    List<WAL.Entry> entries = new CopyOnWriteArrayList<>();
    region
        .getWAL()
        .registerWALActionsListener(
            new WALActionsListener() {
              @Override
              public void visitLogEntryBeforeWrite(RegionInfo info, WALKey key, WALEdit edit) {
                entries.add(new WAL.Entry((WALKeyImpl) key, edit));
              }
            });
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, DAY_MILLIS);
    List<WAL.Entry> recovered = List.copyOf(entries);
    region.close(/* abort= */ true);
    try (WALProvider.Writer writer =
        FSHLogProvider.createWriter(
            region.getReadOnlyConfiguration(),
            region.getFilesystem(),
            new org.apache.hadoop.fs.Path(
                WALSplitUtil.getRegionDirRecoveredEditsDir(region.getWALRegionDir()),
                "%019d".formatted(recovered.get(1).getKey().getSequenceId())),
            /* overwritable= */ true)) {
      for (WAL.Entry entry : recovered) {
        writer.append(entry);
      }
    }
    reopenRegion();
    waitForResets();
    Preconditions.checkState(
        region.getStore(KEY).getStorefilesCount() == 1, "nothing was replayed");

    assertThat(assertRestoreAfterDays(2, log.listCells())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logKeepsAReplacedPutOfAnEarlierFile(boolean newVersionBehavior) throws IOException {
    replacePut(newVersionBehavior, /* separateFiles= */ true);

    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "the compaction counts the deleted put, and so logs no reset",
      withExceptions = AssertionError.class)
  void logOmitsAVersionThatAnOverlappingCompactionDroppedBelowADeletedPut() throws IOException {
    CompactionContext compaction = selectCompactionOfTwoVersions();
    writePut(KEY, 3, NO_TTL);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now + 2));
    writePut(KEY, 4, DAY_MILLIS);
    flushAndCompact(compaction);

    assertRestoreAfterDays(2, log.listCells());
  }

  @Test
  @ExpectedToFail(
      value = "a background thread logs the resets after the flush has committed",
      withExceptions = AssertionError.class)
  void logOmitsADroppedVersionAsSoonAsItsFlushHasCommitted() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, DAY_MILLIS);
    CountDownLatch logRead = new CountDownLatch(1);
    EnvironmentEdgeManager.injectEdge(
        () -> {
          if (Thread.currentThread().getName().equals("tallow-column-resets")) {
            Uninterruptibles.awaitUninterruptibly(logRead);
          }
          return System.currentTimeMillis();
        });
    List<Cell> loggedCells;
    try {
      region.flush(true);
      loggedCells = List.copyOf(log.listCells());
    } finally {
      logRead.countDown();
    }
    waitForResets();

    assertRestoreAfterDays(2, loggedCells);
  }

  /** Under the default rules, both puts have the same timestamp. */
  private void replacePut(boolean newVersionBehavior, boolean separateFiles) throws IOException {
    openRegion(
        ColumnFamilyDescriptorBuilder.newBuilder(KEY).setNewVersionBehavior(newVersionBehavior));
    writePut(KEY, 1, NO_TTL);
    if (separateFiles) {
      region.flush(true);
    }
    writePut(KEY, newVersionBehavior ? 2 : 1, DAY_MILLIS);
    region.flush(true);
    waitForResets();
  }
}
