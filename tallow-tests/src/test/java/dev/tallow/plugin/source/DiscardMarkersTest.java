package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.plugin.discard.DiscardMarkers;
import dev.tallow.tests.plugin.LocalFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.DefaultStoreEngine;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What discard markers mean to other readers, and what they cost a store. */
class DiscardMarkersTest extends LoggedRegionFixture {
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 2", "true, 1", "true, 2"})
  void markerHidesNoLivePutFromAReaderWithoutThePlugin(boolean ordered, int offset)
      throws IOException {
    openRegion(ColumnFamilyDescriptorBuilder.newBuilder(KEY).setNewVersionBehavior(ordered));
    writePut(new byte[] {0}, 0, 2 * DAY_MILLIS);
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, offset, DAY_MILLIS);
    region.flush(true);
    List<String> beforeExpiry = LocalFiles.scanCells(region, new Scan());
    var hooks = region.getCoprocessorHost();
    removeHooks();
    assertThat(LocalFiles.scanCells(region, new Scan())).hasSize(2).isEqualTo(beforeExpiry);

    region.setCoprocessorHost(hooks);
    assertThat(assertRestoreAfterDays(3, log.listCells())).isEmpty();
    writePut(KEY, 1, NO_TTL);
    List<String> afterExpiry = assertRestoreAfterDays(3, log.listCells());
    removeHooks();
    region.flush(true);
    region.compact(true);
    assertThat(LocalFiles.scanCells(region, new Scan())).hasSize(1).isEqualTo(afterExpiry);
  }

  @Test
  void rawScanReturnsNeitherMarkersNorDiscardedPuts() throws IOException {
    openRegion(1);
    for (int version = 1; version <= 3; version++) {
      writePut(KEY, version, (5 - version) * DAY_MILLIS);
      if (version < 3) {
        region.flush(true);
      }
    }
    writePut(KEY, 4, NO_TTL);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now + 5));

    assertThat(scanRawOffsets(new Scan().readAllVersions())).containsExactly(5L, 4L, 3L);
    assertThat(scanRawOffsets(new Scan())).containsExactly(5L, 4L);
  }

  private List<Long> scanRawOffsets(Scan scan) throws IOException {
    region.getCoprocessorHost().preScannerOpen(scan.setRaw(true));
    List<org.apache.hadoop.hbase.Cell> cells = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(scan)) {
      scanner.next(cells);
    }
    return cells.stream().map(cell -> cell.getTimestamp() - now).toList();
  }

  @Test
  void scannerThatPrecedesADiscardStillReadsItsVersion() throws IOException {
    openRegion(1);
    writePut(new byte[] {0}, 0, DAY_MILLIS);
    writePut(new byte[] {0}, 0, 1 + DAY_MILLIS / 2);
    writePut(KEY, 1, NO_TTL);
    List<org.apache.hadoop.hbase.Cell> cells = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(new Scan())) {
      writePut(KEY, 2, DAY_MILLIS);
      region.flush(true);
      region.compact(true);
      scanner.next(new ArrayList<>());
      scanner.next(cells);
      assertThat(cells).extracting(cell -> cell.getTimestamp() - now).containsExactly(1L);
    }
    assertThat(assertRestoreAfterDays(2, log.listCells())).isEmpty();
  }

  @Test
  void flushKeepsOneMarkerOfAColumnAndAMajorCompactionNone() throws IOException {
    openRegion(1);
    writePut(KEY, 0, NO_TTL);
    region.flush(true);
    for (int version = 1; version <= 50; version++) {
      writePut(KEY, version, (100 - version) * DAY_MILLIS);
    }
    region.flush(true);
    assertThat(countStoredCells()).isEqualTo(3);

    region.compact(true);
    assertThat(countStoredCells()).isEqualTo(1);
    assertThat(region.getMemStoreDataSize()).isZero();
  }

  private long countStoredCells() {
    return region.getStore(KEY).getStorefiles().stream()
        .mapToLong(file -> file.getReader().getEntries())
        .sum();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void markersFromFifoCompactionHideNoLivePutUnderAnotherPolicy(boolean ordered)
      throws IOException {
    var family =
        ColumnFamilyDescriptorBuilder.newBuilder(KEY)
            .setNewVersionBehavior(ordered)
            .setTimeToLive(30 * 86_400);
    String policyKey = DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY;
    openRegion(family.setConfiguration(policyKey, FIFOCompactionPolicy.class.getName()));
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 1, DAY_MILLIS);
    region.flush(true);
    List<String> expected = LocalFiles.scanCells(region, new Scan());
    assertThat(expected).hasSize(1);
    region.close();

    reopenRegion(
        TableDescriptorBuilder.newBuilder(region.getTableDescriptor())
            .modifyColumnFamily(family.removeConfiguration(policyKey).build())
            .build());

    assertThat(LocalFiles.scanCells(region, new Scan())).isEqualTo(expected);
    Scan raw = new Scan().setRaw(true);
    region.getCoprocessorHost().preScannerOpen(raw);
    assertThat(LocalFiles.scanCells(region, raw)).isEqualTo(expected);
    region.compact(/* majorCompaction= */ true);
    removeHooks();
    assertThat(LocalFiles.scanCells(region, new Scan().setRaw(true))).isEqualTo(expected);
  }

  private void overwritePutUnderFifoCompaction() throws IOException {
    openRegion(
        ColumnFamilyDescriptorBuilder.newBuilder(KEY)
            .setTimeToLive(30 * 86_400)
            .setConfiguration(
                DefaultStoreEngine.DEFAULT_COMPACTION_POLICY_CLASS_KEY,
                FIFOCompactionPolicy.class.getName()));
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    writePut(KEY, 1, DAY_MILLIS);
  }

  @Test
  void markerOfAFifoStoreHidesNoLivePutFromAReaderWithoutThePlugin() throws IOException {
    overwritePutUnderFifoCompaction();
    region.flush(true);

    removeHooks();

    assertThat(LocalFiles.scanCells(region, new Scan())).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "under FIFO compaction, a later put can have the timestamp of a stored marker",
      withExceptions = AssertionError.class)
  void markerOfAFifoStoreHidesNoLaterPutFromAReaderWithoutThePlugin() throws IOException {
    overwritePutUnderFifoCompaction();
    region.flush(true);
    writePut(KEY, 2, DAY_MILLIS);
    List<String> expected = LocalFiles.scanCells(region, new Scan());

    removeHooks();

    assertThat(LocalFiles.scanCells(region, new Scan())).isEqualTo(expected);
  }

  /** HBase's Import writes a row's puts, and then its tombstones with their values. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importOfARawExportRemovesNoLivePut(boolean usesFifo) throws IOException {
    if (usesFifo) {
      overwritePutUnderFifoCompaction();
    } else {
      openRegion(1);
      writePut(KEY, 1, NO_TTL);
      writePut(KEY, 1, DAY_MILLIS);
    }
    region.flush(true);
    var hooks = region.getCoprocessorHost();
    removeHooks();
    List<org.apache.hadoop.hbase.Cell> exported = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(new Scan().setRaw(true).readAllVersions())) {
      scanner.next(exported);
    }
    region.setCoprocessorHost(hooks);
    byte[] row = {'z'};
    Put puts = new Put(row);
    Delete tombstones = new Delete(row);
    for (org.apache.hadoop.hbase.Cell cell : exported) {
      KeyValue copy = KeyValueUtil.copyToNewKeyValue(cell);
      copy.getBuffer()[copy.getRowOffset()] = row[0];
      copy.setSequenceId(0);
      (CellUtil.isDelete(copy) ? tombstones : puts)
          .getFamilyCellMap()
          .computeIfAbsent(KEY, family -> new ArrayList<>())
          .add(copy);
    }
    assertThat(tombstones.size()).isOne();

    region.put(puts);
    region.delete(tombstones);

    assertThat(assertRestoreAfterDays(0, log.listCells())).hasSize(2);
    region.flush(true);
    assertThat(assertRestoreAfterDays(0, log.listCells())).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "under KEEP_DELETED_CELLS, HBase passes no tombstone above a scan's time range",
      withExceptions = AssertionError.class)
  void discardedPutDisplacesNoLivePutInATimeRange() throws IOException {
    openRegion(
        ColumnFamilyDescriptorBuilder.newBuilder(KEY).setKeepDeletedCells(KeepDeletedCells.TRUE));
    writePut(KEY, 5, NO_TTL);
    region.flush(true);
    writePut(KEY, 10, DAY_MILLIS);
    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 2 * DAY_MILLIS);
    writePut(KEY, 3, NO_TTL);

    assertThat(LocalFiles.scanCells(region, new Scan().setTimeRange(0, now + 8)))
        .isEqualTo(LocalFiles.scanCells(region, new Scan()));
  }

  @Test
  void fileOfAFifoStoreCanStillExpire() throws IOException {
    overwritePutUnderFifoCompaction();
    region.close();
    reopenRegion();
    assertThat(assertRestoreAfterDays(2, log.listCells())).isEmpty();

    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 40 * DAY_MILLIS);
    assertThat(region.getStore(KEY).requestCompaction().orElseThrow().getRequest().getFiles())
        .containsExactlyElementsOf(region.getStore(KEY).getStorefiles());
  }

  @ParameterizedTest
  @ValueSource(longs = {NO_TTL, DAY_MILLIS})
  void storeWithOneTtlGetsNoMarkerAfterItReopens(long ttlMillis) throws IOException {
    openRegion(1);
    writePut(KEY, 2, ttlMillis);
    region.close();
    reopenRegion();
    for (int version = 1; version <= 3; version++) {
      writePut(KEY, version, ttlMillis);
    }

    assertThat(log.listCells()).extracting(Cell::type).containsOnly(CellType.PUT);
    assertThat(plugin.mayHaveDiscards()).isFalse();
  }

  @Test
  void editHasNoMarkerAndAnEarlierAgentRefusesItsKey() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    List<WALKey> keys = new CopyOnWriteArrayList<>();
    List<org.apache.hadoop.hbase.Cell> replicated = new CopyOnWriteArrayList<>();
    region
        .getWAL()
        .registerWALActionsListener(
            new WALActionsListener() {
              @Override
              public void visitLogEntryBeforeWrite(RegionInfo info, WALKey key, WALEdit edit) {
                keys.add(key);
                replicated.addAll(edit.getCells());
              }
            });
    writePut(KEY, 2, DAY_MILLIS);

    assertThat(replicated).hasSize(1).noneMatch(DiscardMarkers::isMarker);
    assertThat(LoggedDiscards.readCells(keys.get(0))).hasSize(1).allMatch(DiscardMarkers::isMarker);
    assertThatThrownBy(
            () ->
                RecordCodec.decode(
                    keys.get(0).getExtendedAttribute("tallow.resets"), input -> input.readInt()))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("upgrade Tallow");
  }

  @Test
  void markerDuringABulkLoadPrecedesTheLoadInTheStoreAndTheLog() throws IOException {
    openRegion(1);
    writePut(KEY, 0, NO_TTL);
    loadCells(
        () -> writePut(KEY, 2, DAY_MILLIS),
        new KeyValue(KEY, KEY, KEY, now + 1, Bytes.toBytes("loaded")));

    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(1);
    assertNoLoss();
  }

  /** With the order of the log, the history must give what a compaction after each write gives. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void concurrentWritersLeaveNoVersionThatAnExpiryUncovers(int maxVersions) throws Exception {
    openRegion(maxVersions);
    List<Callable<Void>> writers = new ArrayList<>();
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      writers.add(
          () -> {
            for (int round = 0; round < 200; round++) {
              // Each row is written by all threads at about the same time, and then left.
              region.batchMutate(createPuts(round / 2, random));
            }
            return null;
          });
    }
    ExecutorService executor = Executors.newFixedThreadPool(writers.size());
    resources.register(executor::shutdownNow);
    for (Future<Void> writer : executor.invokeAll(writers)) {
      writer.get();
    }

    List<String> visible = assertRestoreAfterDays(0, log.listCells());
    for (int dayCount = 2; dayCount <= 6; dayCount += 2) {
      assertThat(assertRestoreAfterDays(dayCount, log.listCells())).isSubsetOf(visible);
    }
    assertNoLoss();
  }

  private Put[] createPuts(int group, Random random) {
    return IntStream.range(5 * group, 5 * group + 5)
        .mapToObj(
            row ->
                new Put(Bytes.toBytes(row))
                    .addColumn(
                        KEY,
                        KEY,
                        now + 10L * group + random.nextInt(8),
                        Bytes.toBytes(random.nextInt()))
                    .setTTL((1 + 2 * random.nextInt(4)) * DAY_MILLIS)
                    .setDurability(Durability.SYNC_WAL))
        .toArray(Put[]::new);
  }
}
