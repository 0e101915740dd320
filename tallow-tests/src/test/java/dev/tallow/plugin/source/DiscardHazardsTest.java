package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileScanner;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Discards with the kill switch, with family version tombstones, and in copied store files. */
class DiscardHazardsTest extends LoggedRegionFixture {
  private static final byte[] OTHER_ROW = {'z'};

  /** Ends a sweep that would otherwise repeat forever. */
  private static final int MAX_PROBE_COUNT = 5;

  @TempDir private java.nio.file.Path exportDirectory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void killSwitchEndsARunningSweep(boolean setsKillSwitch) throws IOException {
    openRegion(1);
    removeHooks();
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    writePut(KEY, 2, DAY_MILLIS);
    region.close();
    reopenRegion();
    AtomicInteger probeCount = new AtomicInteger();
    LocalRegions.loadObserver(
        region,
        Reflection.newProxy(
            RegionObserver.class,
            (proxy, hook, arguments) -> {
              if (hook.getName().equals("preDelete")) {
                if (probeCount.incrementAndGet() == MAX_PROBE_COUNT) {
                  throw new DoNotRetryIOException("probeCount has reached MAX_PROBE_COUNT");
                }
                setKillSwitch(setsKillSwitch);
              }
              return hook.invoke(plugin, arguments);
            }));
    region.compact(true);

    assertThat(probeCount).hasValue(1);
    assertThat(region.getStore(KEY).getStorefilesCount()).isEqualTo(1);
  }

  enum TombstoneOrigin {
    WRITTEN,
    BEFORE_OPENING,
    UNLOGGED
  }

  @ParameterizedTest
  @EnumSource
  void flushFindsTheTombstonesOfAFileWithMarkers(TombstoneOrigin origin) throws IOException {
    openRegion(1);
    writePut(OTHER_ROW, 1, NO_TTL);
    writePut(OTHER_ROW, 2, DAY_MILLIS);
    region.flush(true);
    assertThat(plugin.getMaxTombstoneTimestamp(region.getStore(KEY))).isLessThan(now);

    setKillSwitch(origin == TombstoneOrigin.UNLOGGED);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now + 10).setDurability(Durability.SKIP_WAL));
    setKillSwitch(false);
    writePut(OTHER_ROW, 3, DAY_MILLIS);
    region.flush(true);
    if (origin == TombstoneOrigin.BEFORE_OPENING) {
      region.close();
      reopenRegion();
    }
    writePut(KEY, 5, NO_TTL);
    writePut(KEY, 10, NO_TTL);
    region.flush(true);

    assertThat(LocalFiles.scanCells(region, new Scan().withStopRow(OTHER_ROW)))
        .singleElement(STRING)
        .contains("/" + (now + 5));
  }

  @Test
  void putThatSkippedTheWalUnderTheKillSwitchIsSwept() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    setKillSwitch(true);
    Put put = new Put(KEY).addColumn(KEY, KEY, now + 2, KEY).setTTL(DAY_MILLIS);
    region.put(put.setDurability(Durability.SKIP_WAL));
    setKillSwitch(false);
    region.flush(true);

    region.compact(/* majorCompaction= */ true);

    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 2 * DAY_MILLIS);
    assertThat(LocalFiles.scanCells(region, new Scan())).isEmpty();
  }

  private void setKillSwitch(boolean disabled) throws IOException {
    new ClusterFlags(region.getReadOnlyConfiguration()).setDisabled(disabled);
    await().atMost(Duration.ofMinutes(2)).until(() -> plugin.keepsOutlivingVersions() != disabled);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void putThatAFamilyVersionTombstoneMasksDisplacesNothing(boolean reopens) throws IOException {
    openRegion(1);
    writePut(OTHER_ROW, 0, DAY_MILLIS);
    writePut(KEY, 1, NO_TTL);
    region.delete(new Delete(KEY).addFamilyVersion(KEY, now + 10));
    if (reopens) {
      region.close();
      reopenRegion();
    }
    // The first write after an opening always reads its column.
    writePut(OTHER_ROW, 0, DAY_MILLIS);
    writePut(KEY, 10, DAY_MILLIS);

    assertThat(assertRestoreAfterDays(2, log.listCells()))
        .containsExactly("k/k:k/%d=k".formatted(now + 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadOfAStoreFileIsALossOnlyIfItHasMarkers(boolean hasMarkers) throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, hasMarkers ? DAY_MILLIS : NO_TTL);
    Path copy = new Path(exportDirectory.resolve("copy").toUri());
    FileUtil.copy(
        region.getFilesystem(),
        flushOnlyFile().getPath(),
        region.getFilesystem(),
        copy,
        /* deleteSource= */ false,
        region.getReadOnlyConfiguration());
    loadFile(() -> {}, copy);

    if (hasMarkers) {
      await().atMost(Duration.ofMinutes(2)).until(() -> !control.listLosses("").isEmpty());
    } else {
      assertNoLoss();
    }
  }

  @Test
  void loadedMarkerHidesNoLivePutOfItsFile() throws IOException {
    openRegion(1);
    writePut(KEY, -2 * DAY_MILLIS, NO_TTL);
    writePut(KEY, -2 * DAY_MILLIS, DAY_MILLIS);
    loadCells(() -> {}, copyToOtherRow(flushOnlyFile()));

    assertThat(LocalFiles.scanCells(region, new Scan())).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateSweepLogsTheVersionThatAnExpiryHasUncovered(boolean isOrdered) throws IOException {
    openRegion(ColumnFamilyDescriptorBuilder.newBuilder(KEY).setNewVersionBehavior(isOrdered));
    removeHooks();
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    writePut(KEY, isOrdered ? 2 : 1, DAY_MILLIS);
    region.flush(true);
    List<dev.tallow.common.model.Cell> backup = new ArrayList<>(readFull());
    region.close();
    int earlierCount = log.listCells().size();
    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 2 * DAY_MILLIS);
    reopenRegion();

    region.compact(true);

    log.listCells().stream().skip(earlierCount).forEach(backup::add);
    assertThat(assertRestoreAfterDays(2, backup)).containsExactly("k/k:k/%d=k".formatted(now + 1));
    assertNoLoss();
  }

  @Test
  @ExpectedToFail(
      value = "a sweep does not remove a version that clients have read since an expiry",
      withExceptions = AssertionError.class)
  void putThatExpiresBeforeItsSweepUncoversNoVersion() throws IOException {
    openRegion(1);
    removeHooks();
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    writePut(KEY, 2, DAY_MILLIS);
    region.close();
    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 2 * DAY_MILLIS);
    reopenRegion();

    region.compact(true);

    assertThat(LocalFiles.scanCells(region, new Scan())).isEmpty();
  }

  private HStoreFile flushOnlyFile() throws IOException {
    region.flush(true);
    return Iterables.getOnlyElement(region.getStore(KEY).getStorefiles());
  }

  /** Returns the cells of {@code file}, with {@link #OTHER_ROW} as their row. */
  private static KeyValue[] copyToOtherRow(HStoreFile file) throws IOException {
    List<KeyValue> cells = new ArrayList<>();
    try (StoreFileScanner scanner = file.getPreadScanner(false, Long.MAX_VALUE, 0, false)) {
      scanner.seek(KeyValue.LOWESTKEY);
      for (Cell cell = scanner.next(); cell != null; cell = scanner.next()) {
        KeyValue copy = KeyValueUtil.copyToNewKeyValue(cell);
        copy.getBuffer()[copy.getRowOffset()] = OTHER_ROW[0];
        copy.setSequenceId(0);
        cells.add(copy);
      }
    }
    return cells.toArray(KeyValue[]::new);
  }
}
