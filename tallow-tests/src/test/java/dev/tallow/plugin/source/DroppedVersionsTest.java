package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.Operation;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.snapshot.LocalSnapshots;
import dev.tallow.hbase.wal.LoggedCells;
import dev.tallow.plugin.ForwardingScanner;
import dev.tallow.plugin.PluginSettings;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.ScanOptions;
import org.apache.hadoop.hbase.regionserver.ScanType;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A real region with the source's hooks must equal its log and its fulls after cells expire. */
class DroppedVersionsTest {
  private static final byte[] KEY = {'k'};
  private static final long DAY_MILLIS = 86_400_000;
  private static final long NO_TTL = Long.MAX_VALUE;

  private final Closer resources = Closer.create();
  private final LoggedCells log = new LoggedCells();
  private final long now = System.currentTimeMillis();

  @TempDir private Path directory;
  private HRegion region;
  private RegionHooks plugin;
  private ControlDirectory control;

  @AfterEach
  void closeRegion() throws IOException {
    EnvironmentEdgeManager.reset();
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logOmitsAVersionThatWasDroppedBelowAnExpiringOne(boolean compacts) throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    if (compacts) {
      region.flush(true);
    }
    writePut(KEY, 2, DAY_MILLIS);
    region.flush(true);
    if (compacts) {
      region.compact(true);
    }
    waitForResets();

    assertThat(assertRestoreAfterDays(2, log.listCells())).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "HBase drops an overwritten put before any hook sees it",
      withExceptions = AssertionError.class)
  void logOmitsAPutThatAnExpiringOneWithItsTimestampOverwrote() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 1, DAY_MILLIS);
    region.flush(true);
    waitForResets();

    assertRestoreAfterDays(2, log.listCells());
  }

  @Test
  void fullKeepsAVersionThatAnExpiryUncovers() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    writePut(KEY, 2, DAY_MILLIS);
    region.flush(true);
    List<Cell> full = readFull();

    assertThat(assertRestoreAfterDays(0, full)).hasSize(1);
    assertThat(assertRestoreAfterDays(2, full)).hasSize(1);
  }

  @Test
  void standbyKeepsSuchAVersionUntilTheLogDropsIt() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, DAY_MILLIS);
    LocalRegions.loadObserver(region, new StandbyRegionObserver());
    region.flush(true);

    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(1);
  }

  @Test
  void equalTtlsLogNoReset() throws IOException {
    openRegion(1);
    writePut(KEY, 1, DAY_MILLIS);
    writePut(KEY, 2, DAY_MILLIS);
    region.flush(true);
    waitForResets();

    assertThat(log.listCells()).extracting(Cell::type).containsOnly(CellType.PUT);
  }

  @Test
  void closeWaitsForTheResets() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    writePut(KEY, 2, DAY_MILLIS);
    region.flush(true);
    region.close();

    assertThat(log.listCells()).extracting(Cell::type).contains(CellType.COLUMN_RESET);
    assertThat(listPendingLosses()).isEmpty();
    assertThat(control.listLosses("")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8 << 20})
  void versionsBeyondThePendingLimitStayUntilALaterCompaction(int valueLength) throws IOException {
    openRegion(1);
    int droppedCount = valueLength == 1 ? DroppedVersions.MAX_PENDING_COLUMN_COUNT : 7;
    Put put = new Put(KEY).setDurability(Durability.SYNC_WAL);
    for (int index = 0; index < droppedCount + 2; index++) {
      put.addColumn(KEY, Bytes.toBytes(index), now + 1, KEY);
    }
    region.put(put);
    put = new Put(KEY).setDurability(Durability.SYNC_WAL).setTTL(DAY_MILLIS);
    for (int index = 0; index < droppedCount + 2; index++) {
      put.addColumn(KEY, Bytes.toBytes(index), now + 2, new byte[valueLength]);
    }
    region.put(put);
    region.flush(true);
    waitForResets();

    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(2);

    // The first resets release their share of the limit just after their record ends.
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () -> {
              EnvironmentEdgeManager.reset();
              region.compact(true);
              waitForResets();
              assertThat(assertRestoreAfterDays(2, log.listCells())).isEmpty();
            });
  }

  @Test
  void closeCancelsARunningCompactionThatDropsSuchVersions() throws IOException {
    openRegion(1);
    for (long ttlMillis : new long[] {NO_TTL, DAY_MILLIS}) {
      for (int row = 0; row < 3; row++) {
        writePut(Bytes.toBytes(row), ttlMillis == NO_TTL ? 1 : 2, ttlMillis);
      }
      region.flush(true);
    }
    LocalRegions.loadObserver(region, new CloseDuringCompaction());
    region.compact(true);
    waitForResets();

    assertThat(region.getStore(KEY).getStorefilesCount()).isEqualTo(2);
    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(3);
  }

  @Test
  void versionThatADeleteMakesOutlivingSurvivesACompactionWithoutThatDelete() throws IOException {
    openRegion(1);
    for (int version = 1; version <= 3; version++) {
      writePut(KEY, version, version == 2 ? DAY_MILLIS : NO_TTL);
      region.flush(true);
    }
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now + 3));
    region.compact(true);
    waitForResets();

    assertThat(assertRestoreAfterDays(2, log.listCells())).hasSize(1);
  }

  @Test
  void dropIsLoggedBelowAPutThatAnEarlierFileMasks() throws IOException {
    openRegion(1);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now + 3));
    region.flush(true);
    for (int version = 1; version <= 3; version++) {
      writePut(KEY, version, version == 2 ? DAY_MILLIS : 3 * DAY_MILLIS);
    }
    region.flush(true);
    waitForResets();

    assertThat(assertRestoreAfterDays(2, log.listCells())).isEmpty();
  }

  @Test
  void raisedLimitLogsTheVersionsThatBecomeOutliving() throws IOException {
    openRegion(2);
    for (int version = 1; version <= 3; version++) {
      writePut(KEY, version, version == 3 ? DAY_MILLIS : NO_TTL);
    }
    TableSchema before =
        SchemaConverter.fromHBase(
            TableDescriptorBuilder.newBuilder(region.getTableDescriptor())
                .modifyColumnFamily(ColumnFamilyDescriptorBuilder.of(KEY))
                .build());
    var change =
        new Operation.UncoverCells(
            "t", KeyRange.ALL, before.families().get(0), getSchema().families().get(0));
    List<Cell> uncovered =
        Rows.readCells(
            CellResolver.selectUncovered(CellCursor.of(sortCells(log.listCells())), change, now),
            Long.MAX_VALUE);

    assertThat(assertRestoreAfterDays(2, uncovered)).hasSize(2);
  }

  @Test
  void crashBeforeTheResetsIsALossAtTheNextOpening() throws IOException {
    openRegion(1);
    writePut(KEY, 1, NO_TTL);
    region.flush(true);
    writePut(KEY, 2, DAY_MILLIS);
    region.flush(true);
    region.getWAL().shutdown();
    assertThatThrownBy(() -> region.compact(true)).hasMessageContaining("log is closed");
    region.close(/* abort= */ true);

    assertThat(listPendingLosses()).singleElement().asString().contains("versions that it dropped");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void logFullAndStandbyBaselineFollowEveryExpiry(int maxVersions) throws IOException {
    openRegion(maxVersions);
    Random random = new Random(maxVersions);
    List<Cell> full = List.of();
    List<Cell> baseline = List.of();
    int coveredCount = 0;
    for (int round = 0; round < 4; round++) {
      for (int row = 0; row < 60; row++) {
        writeVersions(Bytes.toBytes(row), round, random);
      }
      region.flush(true);
      waitForResets();
      if (round == 1) {
        full = readFull();
        coveredCount = log.listCells().size();
        baseline =
            Rows.readCells(
                CellResolver.resolveWithOutlivingVersions(
                    CellCursor.of(sortCells(log.listCells())), getSchema(), List.of(), now),
                Long.MAX_VALUE);
      } else if (round == 2) {
        region.compact(true);
        waitForResets();
      }
    }

    List<Cell> cells = log.listCells();
    List<Cell> later = cells.subList(coveredCount, cells.size());
    for (int dayCount = 0; dayCount <= 8; dayCount += 2) {
      assertRestoreAfterDays(dayCount, cells);
      assertRestoreAfterDays(dayCount, Stream.concat(full.stream(), later.stream()).toList());
      assertRestoreAfterDays(dayCount, Stream.concat(baseline.stream(), later.stream()).toList());
    }
  }

  /** Each timestamp is written at most once, and only an earlier one is deleted. */
  private void writeVersions(byte[] row, int round, Random random) throws IOException {
    for (int index = 1; index <= 3; index++) {
      int choice = random.nextInt(7);
      if (choice < 5) {
        writePut(row, 3L * round + index, choice == 0 ? NO_TTL : (2L * choice - 1) * DAY_MILLIS);
      } else if (choice == 5) {
        region.delete(new Delete(row).addColumn(KEY, KEY, now + random.nextInt(3 * round + index)));
      }
    }
  }

  private void openRegion(int maxVersions) throws IOException {
    HRegion created =
        LocalRegions.createRegion(
            directory,
            ColumnFamilyDescriptorBuilder.newBuilder(KEY).setMaxVersions(maxVersions),
            resources);
    created.close();
    region = HRegion.openHRegion(created, null);
    resources.register(region::close);
    Configuration configuration = LocalRegions.createConfiguration(directory);
    configuration.set(PluginSettings.SPOOL_KEY, directory.resolve("spool").toUri().toString());
    control = ControlDirectory.open(configuration);
    plugin = new RegionHooks(region, ClosedWalTest.createServices(configuration));
    plugin.postOpen(null);
    LocalRegions.loadObserver(region, plugin);
    region.getWAL().registerWALActionsListener(log);
  }

  private void writePut(byte[] row, long offset, long ttlMillis) throws IOException {
    Put put =
        new Put(row).addColumn(KEY, KEY, now + offset, KEY).setDurability(Durability.SYNC_WAL);
    region.put(ttlMillis == NO_TTL ? put : put.setTTL(ttlMillis));
  }

  private void waitForResets() throws IOException {
    await().atMost(Duration.ofMinutes(2)).until(() -> listPendingLosses().isEmpty());
    assertThat(control.listLosses("")).isEmpty();
  }

  private Set<String> listPendingLosses() throws IOException {
    return control
        .getPendingChanges(region.getRegionInfo().getEncodedName())
        .read(control)
        .lossCauses();
  }

  private List<Cell> readFull() throws IOException {
    return Rows.readCells(LocalSnapshots.readSnapshot(region), Long.MAX_VALUE).stream()
        .map(Rows::toStoredCell)
        .toList();
  }

  /** Returns what both the region and a restore of {@code cells} show. */
  private List<String> assertRestoreAfterDays(int dayCount, List<Cell> cells) throws IOException {
    long offsetMillis = dayCount * DAY_MILLIS;
    EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + offsetMillis);
    List<String> expected = LocalFiles.scanCells(region, new Scan());
    assertThat(
            LocalFiles.readPuts(
                CellResolver.resolve(
                    CellCursor.of(sortCells(cells)), getSchema(), now + offsetMillis)))
        .as("after %d days", dayCount)
        .isEqualTo(expected);
    return expected;
  }

  private TableSchema getSchema() {
    return SchemaConverter.fromHBase(region.getTableDescriptor());
  }

  private static List<Cell> sortCells(List<Cell> cells) {
    return cells.stream().sorted(Cell.ORDER).toList();
  }

  /** Begins the region's close after a compaction's first row. */
  private final class CloseDuringCompaction implements RegionObserver {
    @Override
    public void preCompactScannerOpen(
        ObserverContext<RegionCoprocessorEnvironment> context,
        Store store,
        ScanType type,
        ScanOptions options,
        CompactionLifeCycleTracker tracker,
        CompactionRequest request)
        throws IOException {
      plugin.preCompactScannerOpen(context, store, type, options, tracker, request);
    }

    @Override
    public InternalScanner preCompact(
        ObserverContext<RegionCoprocessorEnvironment> context,
        Store store,
        InternalScanner scanner,
        ScanType type,
        CompactionLifeCycleTracker tracker,
        CompactionRequest request) {
      return new ForwardingScanner(
          plugin.preCompact(context, store, scanner, type, tracker, request)) {
        @Override
        protected void processCells(List<org.apache.hadoop.hbase.Cell> cells, boolean hasMore) {
          plugin.preClose(context, /* abort= */ false);
        }
      };
    }
  }
}
