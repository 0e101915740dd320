package dev.tallow.plugin.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import dev.tallow.tests.plugin.RandomRequests;
import dev.tallow.tests.plugin.RecordedAnswers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionInfoBuilder;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.io.HFileLink;
import org.apache.hadoop.hbase.io.encoding.DataBlockEncoding;
import org.apache.hadoop.hbase.io.hfile.LruBlockCache;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.regionserver.ScanOptions;
import org.apache.hadoop.hbase.regionserver.ScanType;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionContext;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.regionserver.storefiletracker.StoreFileTrackerFactory;
import org.apache.hadoop.hbase.regionserver.throttle.NoLimitThroughputController;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.util.IncrementingEnvironmentEdge;
import org.apache.hadoop.hbase.util.Pair;
import org.apache.hadoop.hbase.wal.WALFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A region with links to a standby's files equals one that has only the standby's answers. */
class InheritedFileReaderTest {
  private static final byte[] FAMILY = {'f'};
  private static final int ROW_COUNT = 60;
  private static final long PURGE_TIME = 1;
  private static final ClonedTable CLONE = new ClonedTable(Long.MAX_VALUE, "purges");
  private static final long NO_BOUND = Long.MAX_VALUE;
  private static final StaleTombstones TOMBSTONES =
      new StaleTombstones(
          List.of(
              new AppliedPurge(
                  FAMILY, new byte[0], new byte[0], PURGE_TIME, NO_BOUND, NO_BOUND, NO_BOUND)),
          Long.MAX_VALUE,
          true);

  private final Closer resources = Closer.create();
  private Callable<StaleTombstones> purgeReader = () -> TOMBSTONES;
  private final LruBlockCache blockCache = new LruBlockCache(64 << 20, 65_536, false);
  private Configuration configuration;
  private Path root;
  private WALFactory wals;

  private static final class Observer extends CloneHooks {
    @Override
    protected boolean limitsVersions(Store store) {
      return true;
    }

    @Override
    protected boolean mayHaveDiscards() {
      return true;
    }

    @Override
    public void preScannerOpen(ObserverContext<RegionCoprocessorEnvironment> context, Scan scan) {
      hideDiscards(scan);
    }

    @Override
    public void preCompactScannerOpen(
        ObserverContext<RegionCoprocessorEnvironment> context,
        Store store,
        ScanType type,
        ScanOptions options,
        CompactionLifeCycleTracker tracker,
        CompactionRequest request) {
      liftLimits(store, type, options);
    }

    @Override
    public InternalScanner preCompact(
        ObserverContext<RegionCoprocessorEnvironment> context,
        Store store,
        InternalScanner scanner,
        ScanType type,
        CompactionLifeCycleTracker tracker,
        CompactionRequest request) {
      return applyLimits(store, scanner, request);
    }
  }

  @BeforeEach
  void openWals(@TempDir java.nio.file.Path directory) throws IOException {
    configuration = LocalRegions.createConfiguration(directory);
    configuration.setInt("hbase.hstore.compaction.min", 2);
    configuration.setInt("hbase.hstore.compaction.max", 2);
    root = new Path(directory.toUri());
    wals = new WALFactory(configuration, LocalRegions.SERVER_NAME);
    resources.register(wals::close);
    // Two requests in one millisecond would get equal timestamps in only one region.
    EnvironmentEdgeManager.injectEdge(new IncrementingEnvironmentEdge(System.currentTimeMillis()));
    resources.register(EnvironmentEdgeManager::reset);
  }

  @AfterEach
  void closeRegions() throws IOException {
    resources.close();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("clone.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyReadEqualsThatOfTheResolvedCells(int seed) throws IOException {
    var family =
        ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
            .setMaxVersions(1 + seed % 2)
            .setBlocksize(seed % 5 == 0 ? 65_536 : 256)
            .setBloomFilterType(BloomType.values()[seed % 3])
            .setDataBlockEncoding(
                List.of(
                        DataBlockEncoding.NONE,
                        DataBlockEncoding.FAST_DIFF,
                        DataBlockEncoding.ROW_INDEX_V1)
                    .get(seed / 4 % 3));
    HRegion standby = createStandby(family, new RandomRequests(seed, ROW_COUNT, List.of(FAMILY)));
    HRegion clone = createClone(standby);
    HRegion expected = createResolvedCopy(standby);
    assertEqualReads(clone, expected, seed, "as restored");

    for (boolean isTop : List.of(false, true)) {
      assertEqualReads(split(clone, isTop), split(expected, isTop), seed, "after a split");
    }

    family.setMaxVersions(5);
    switch (seed % 3) {
      case 0 -> family.setKeepDeletedCells(KeepDeletedCells.TRUE);
      case 1 -> family.setMinVersions(3).setTimeToLive(60);
      default -> {}
    }
    clone = alterFamily(clone, family);
    expected = alterFamily(expected, family);
    assertEqualReads(clone, expected, seed, "after an alter");

    writeRows(clone, seed).assertEqualTo(writeRows(expected, seed), "writes");
    assertEqualReads(clone, expected, seed, "after writes");

    // The policy selects two of the inherited files.
    HStore store = clone.getStore(FAMILY);
    CompactionContext minor = store.requestCompaction().orElseThrow();
    clone.compact(minor, store, NoLimitThroughputController.INSTANCE);
    assertThat(store.getStorefilesCount()).isEqualTo(1);
    assertEqualReads(clone, expected, seed, "after a minor compaction");
  }

  @Test
  void getSkipsFewOfTheExtraCellsInLaterRows() throws IOException {
    HRegion standby = createRegion("standby", ColumnFamilyDescriptorBuilder.newBuilder(FAMILY));
    for (long timestamp = 1; timestamp <= 2; timestamp++) {
      for (int row = 0; row < 999; row++) {
        standby.put(
            new Put(RandomRequests.formatRow(row)).addColumn(FAMILY, FAMILY, timestamp, FAMILY));
      }
      standby.flush(true);
    }
    HStoreFile overwritten =
        createClone(standby).getStore(FAMILY).getStorefiles().iterator().next();

    try (var scanner = overwritten.getPreadScanner(false, Long.MAX_VALUE, 0, false)) {
      assertThat(scanner.seek(KeyValueUtil.createFirstOnRow(RandomRequests.formatRow(0)))).isTrue();
      assertThat(CellUtil.isDelete(scanner.peek())).isTrue();
      assertThat(CellUtil.cloneRow(scanner.peek())).isEqualTo(RandomRequests.formatRow(32));
    }
  }

  @Test
  void temporaryTtlDeletesNoFileThatHidesAnExtraCell() throws IOException {
    var family = ColumnFamilyDescriptorBuilder.newBuilder(FAMILY);
    HRegion standby = createRegion("standby", family);
    standby.put(new Put(FAMILY).addColumn(FAMILY, FAMILY, 1, FAMILY));
    standby.put(new Put(RandomRequests.formatRow(0)).addColumn(FAMILY, FAMILY, FAMILY));
    standby.flush(true);
    standby.delete(addPosition(new Delete(FAMILY).addFamily(FAMILY, 2), PURGE_TIME));
    standby.flush(true);
    // HBase keeps the newest file in any case.
    standby.put(new Put(RandomRequests.formatRow(1)).addColumn(FAMILY, FAMILY, FAMILY));
    standby.flush(true);

    HRegion clone = alterFamily(createClone(standby), family.setTimeToLive(3_600));
    // The selection deletes the expired files.
    clone.getStore(FAMILY).requestCompaction();
    clone = alterFamily(clone, family.setTimeToLive(Integer.MAX_VALUE));

    assertThat(clone.get(new Get(FAMILY)).isEmpty()).isTrue();
  }

  @Test
  void readFailsWhileThePurgesAreUnavailable() throws Exception {
    CountDownLatch isAvailable = new CountDownLatch(1);
    purgeReader =
        () -> {
          isAvailable.await();
          return TOMBSTONES;
        };
    HRegion standby = createRegion("standby", ColumnFamilyDescriptorBuilder.newBuilder(FAMILY));
    standby.delete(addPosition(new Delete(FAMILY).addFamily(FAMILY, 9), PURGE_TIME));
    standby.flush(true);
    HRegion clone = createClone(standby);
    clone.put(new Put(FAMILY).addColumn(FAMILY, FAMILY, 1, FAMILY));

    try {
      assertThatThrownBy(() -> clone.get(new Get(FAMILY)))
          .hasRootCauseInstanceOf(RegionTooBusyException.class);
    } finally {
      isAvailable.countDown();
    }
    await().ignoreExceptions().until(() -> clone.get(new Get(FAMILY)).size() == 1);
  }

  /** Its last file has stale tombstones for a range of rows, as after a purged range delete. */
  private HRegion createStandby(ColumnFamilyDescriptorBuilder family, RandomRequests requests)
      throws IOException {
    HRegion standby = createRegion("standby", family);
    for (int fileIndex = 0; fileIndex < 4; fileIndex++) {
      for (int index = 0; index < 3 * ROW_COUNT; index++) {
        Mutation write = requests.createWrite(requests.selectRow());
        if (write instanceof Delete delete) {
          // Equal tombstones get equal positions, because a raw scan returns only one of them.
          Cell tombstone = delete.getFamilyCellMap().get(FAMILY).get(0);
          boolean isLive = (tombstone.getTimestamp() + delete.getRow()[5]) % 2 == 0;
          standby.delete(addPosition(delete, isLive ? PURGE_TIME + 1 : PURGE_TIME));
        } else {
          standby.put((Put) write);
        }
      }
      for (int row = 15; fileIndex == 3 && row < 40; row++) {
        Delete delete = new Delete(RandomRequests.formatRow(row)).addFamily(FAMILY, 11);
        standby.delete(addPosition(delete, PURGE_TIME));
      }
      standby.flush(true);
    }
    return standby;
  }

  private static Delete addPosition(Delete delete, long commitTime) throws IOException {
    Cell tombstone = delete.getFamilyCellMap().get(FAMILY).get(0);
    return new Delete(delete.getRow())
        .add(
            new KeyValue(
                delete.getRow(),
                FAMILY,
                CellUtil.cloneQualifier(tombstone),
                tombstone.getTimestamp(),
                KeyValue.Type.codeToType(tombstone.getType().getCode()),
                new TombstonePosition(commitTime, 1).encode()));
  }

  private HRegion createClone(HRegion standby) throws IOException {
    TableDescriptor table =
        CLONE.addTo(
            TableDescriptorBuilder.copy(TableName.valueOf("clone"), standby.getTableDescriptor()));
    HRegion clone = createRegion(RegionInfoBuilder.newBuilder(table.getTableName()).build(), table);
    Path store = new Path(clone.getRegionFileSystem().getRegionDir(), "f");
    for (HStoreFile file : standby.getStore(FAMILY).getStorefiles()) {
      HFileLink.create(
          configuration,
          clone.getFilesystem(),
          store,
          standby.getRegionInfo(),
          file.getPath().getName());
    }
    return openRegion(clone);
  }

  /** Loads what a scan of {@code standby} returns, and its live tombstones. */
  private HRegion createResolvedCopy(HRegion standby) throws IOException {
    List<Cell> cells = scanCells(standby, new Scan().readAllVersions());
    scanCells(standby, new Scan().readAllVersions().setRaw(true)).stream()
        .filter(CellUtil::isDelete)
        .filter(tombstone -> TombstonePosition.find(tombstone).commitTime() > PURGE_TIME)
        .forEach(cells::add);
    cells.sort(CellComparator.getInstance());
    HRegion copy =
        createRegion(
            "copy",
            ColumnFamilyDescriptorBuilder.newBuilder(
                standby.getTableDescriptor().getColumnFamily(FAMILY)));
    Path file = LocalFiles.writeFile(configuration, new Path(root, "resolved"), cells);
    copy.bulkLoadHFiles(List.of(new Pair<>(FAMILY, file.toString())), true, null);
    return copy;
  }

  private HRegion split(HRegion parent, boolean isTop) throws IOException {
    byte[] row = RandomRequests.formatRow(ROW_COUNT / 2);
    RegionInfoBuilder info = RegionInfoBuilder.newBuilder(parent.getRegionInfo().getTable());
    HRegion daughter =
        createRegion(
            (isTop ? info.setStartKey(row) : info.setEndKey(row)).setRegionId(1).build(),
            parent.getTableDescriptor());
    HStore store = parent.getStore(FAMILY);
    for (HStoreFile file : store.getStorefiles()) {
      parent
          .getRegionFileSystem()
          .splitStoreFile(
              daughter.getRegionInfo(),
              "f",
              // The split closes the file.
              new HStoreFile(file.getFileInfo(), BloomType.NONE, store.getCacheConfig()),
              row,
              isTop,
              null,
              StoreFileTrackerFactory.create(configuration, true, store.getStoreContext()));
    }
    return openRegion(daughter);
  }

  private HRegion alterFamily(HRegion region, ColumnFamilyDescriptorBuilder family)
      throws IOException {
    region.close();
    TableDescriptor modified =
        TableDescriptorBuilder.newBuilder(region.getRegionInfo().getTable())
            .setColumnFamily(family.build())
            .build();
    return openRegion(
        createRegion(
            region.getRegionInfo(),
            ClonedTable.keepAttributes(region.getTableDescriptor(), modified)));
  }

  /** Returns the results of the writes that read. */
  private static RecordedAnswers writeRows(HRegion region, long seed) throws IOException {
    RandomRequests requests = new RandomRequests(~seed, ROW_COUNT, List.of(FAMILY));
    RecordedAnswers answers = new RecordedAnswers();
    for (int index = 0; index < ROW_COUNT; index++) {
      region.batchMutate(new Mutation[] {requests.createWrite(requests.selectRow())});
      region.delete(requests.createNewestVersionDelete(requests.selectRow()));
      var write = requests.createConditionalPut(requests.selectRow());
      answers.addResult(write.getAction(), region.checkAndMutate(write).isSuccess());
      byte[] row = RandomRequests.formatRow(index);
      if (index % 8 == 0) {
        answers.addCells("append", region.append(requests.createAppend(row)).listCells());
      } else if (index % 8 == 4) {
        answers.addCells("increment", region.increment(requests.createIncrement(row)).listCells());
      }
    }
    return answers;
  }

  private static void assertEqualReads(HRegion clone, HRegion expected, long seed, String stage)
      throws IOException {
    readRegion(clone, seed).assertEqualTo(readRegion(expected, seed), stage);
  }

  private static RecordedAnswers readRegion(HRegion region, long seed) throws IOException {
    RandomRequests requests = new RandomRequests(seed, ROW_COUNT, List.of(FAMILY));
    RecordedAnswers answers = new RecordedAnswers();
    answers.addCells("raw scan", scanCells(region, new Scan().setRaw(true).readAllVersions()));
    for (int index = 0; index < 40; index++) {
      Scan scan = requests.createScan();
      answers.addCells(scan, scanCells(region, scan));
      Get get = requests.createGet(requests.selectRow());
      if (region.getRegionInfo().containsRow(get.getRow())) {
        answers.addCells(get, region.get(get, true));
      }
    }
    return answers;
  }

  private static List<Cell> scanCells(HRegion region, Scan scan) throws IOException {
    region.getCoprocessorHost().preScannerOpen(scan);
    List<Cell> cells = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(scan)) {
      for (boolean hasMore = true; hasMore; ) {
        List<Cell> row = new ArrayList<>();
        hasMore = scanner.next(row);
        row.forEach(cell -> cells.add(KeyValueUtil.copyToNewKeyValue(cell)));
      }
    }
    return cells;
  }

  private HRegion createRegion(String name, ColumnFamilyDescriptorBuilder family)
      throws IOException {
    TableName table = TableName.valueOf(name);
    return openRegion(
        createRegion(
            RegionInfoBuilder.newBuilder(table).build(),
            TableDescriptorBuilder.newBuilder(table).setColumnFamily(family.build()).build()));
  }

  private HRegion createRegion(RegionInfo info, TableDescriptor table) throws IOException {
    return HRegion.createHRegion(
        info,
        root,
        configuration,
        TableDescriptorBuilder.newBuilder(table).setDurability(Durability.ASYNC_WAL).build(),
        wals.getWAL(info),
        /* initialize= */ false);
  }

  private HRegion openRegion(HRegion region) throws IOException {
    Observer observer = new Observer();
    boolean isClone = ClonedTable.find(region.getTableDescriptor()).isPresent();
    if (isClone) {
      observer.setClonedRegion(new ClonedRegion(region, CLONE, new ClonePurges(purgeReader)));
    }
    LocalRegions.loadObserver(region, observer);
    region.setBlockCache(blockCache);
    region.getMVCC().advanceTo(region.initialize());
    resources.register(region::close);
    if (isClone) {
      region.getMVCC().advanceTo(StaleTombstones.MIN_CLIENT_SEQUENCE_ID);
    }
    return region;
  }
}
