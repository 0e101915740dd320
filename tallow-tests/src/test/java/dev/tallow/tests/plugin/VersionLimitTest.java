package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.plugin.VersionLimitObserver;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.FlushLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.RegionCoprocessorHost;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.regionserver.ScanOptions;
import org.apache.hadoop.hbase.regionserver.ScanType;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Flushes and compactions of a real region, with and without the plugin's version limit. */
class VersionLimitTest {
  private static final byte[] KEY = {'k'};
  private static final byte[] EMPTY = {};

  @TempDir Path directory;
  private final com.google.common.io.Closer resources = com.google.common.io.Closer.create();

  /** The limit as the plugins of both sites install it. */
  public static final class Observer extends VersionLimitObserver implements RegionCoprocessor {
    @Override
    public Optional<RegionObserver> getRegionObserver() {
      return Optional.of(this);
    }

    @Override
    protected boolean limitsVersions(Store store) {
      return true;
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

  /** Deletes version 2 after a flush has taken its snapshot of the memstore. */
  public static final class RacingDelete implements RegionCoprocessor, RegionObserver {
    @Override
    public Optional<RegionObserver> getRegionObserver() {
      return Optional.of(this);
    }

    @Override
    public InternalScanner preFlush(
        ObserverContext<RegionCoprocessorEnvironment> context,
        Store store,
        InternalScanner scanner,
        FlushLifeCycleTracker tracker)
        throws IOException {
      HRegion region = (HRegion) context.getEnvironment().getRegion();
      region.delete(new Delete(KEY).addColumn(KEY, KEY, 2));
      assertThat(scanCells(region, new Scan())).containsExactly("k/k@1");
      return scanner;
    }
  }

  @AfterEach
  void closeRegions() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyStockFlushLosesTheTombstoneBehindAnExcessVersion(boolean plugin) throws IOException {
    HRegion region = createRegion(createFamily(1), plugin);
    putVersions(region, KEY, 1);
    region.flush(true);
    region.delete(new Delete(KEY).addColumns(KEY, KEY, 2));
    putVersions(region, KEY, 3, 4);
    region.flush(true);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, 4));
    assertThat(scanCells(region, new Scan())).isEqualTo(plugin ? List.of() : List.of("k/k@1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyStockCompactionLosesTheFamilyTombstoneBehindTheEmptyQualifier(boolean plugin)
      throws IOException {
    HRegion region = createRegion(createFamily(1).setBlocksize(1024), plugin);
    putVersions(region, KEY, 3);
    putVersions(region, EMPTY, 10);
    region.put(new Put(new byte[] {'j'}).addColumn(KEY, KEY, 2, EMPTY));
    region.flush(true);
    region.put(new Put(new byte[] {'j'}).addColumn(KEY, KEY, 1, EMPTY));
    putVersions(region, EMPTY, 9);
    region.delete(new Delete(KEY).addFamily(KEY, 5));
    // HBase skips instead of seeking only after a seek, which row j causes, and before a file's
    // last block.
    for (byte row = 'l'; row < 'p'; row++) {
      region.put(new Put(new byte[] {row}).addColumn(KEY, KEY, 1, new byte[2000]));
    }
    region.flush(true);
    region.compact(true);
    assertThat(scanCells(region, new Scan().withStartRow(KEY).withStopRow(KEY, true)))
        .isEqualTo(plugin ? List.of("k/@10") : List.of("k/@10", "k/k@3"));
  }

  @Test
  void stockFlushDropsTheVersionThatAConcurrentDeleteUncovered() throws IOException {
    HRegion region = createRegion(createFamily(1), false);
    installCoprocessor(region, RacingDelete.class);
    putVersions(region, KEY, 1, 2);
    region.flush(true);
    region.setCoprocessorHost(null);
    assertThat(scanCells(region, new Scan())).isEmpty();
  }

  @Test
  void openScannerKeepsTheVersionThatItSees() throws IOException {
    HRegion region = createRegion(createFamily(1), true);
    putVersions(region, KEY, 1, 2);
    try (RegionScanner scanner = region.getScanner(new Scan())) {
      putVersions(region, KEY, 3);
      region.flush(true);
      assertThat(readCells(scanner)).containsExactly("k/k@2");
    }
    assertThat(scanCells(region, new Scan().setRaw(true))).containsExactly("k/k@3", "k/k@2");
  }

  @Test
  void orderedCompactionKeepsDeletedPutsExceptUnderAVersionTombstone() throws IOException {
    HRegion region =
        createRegion(
            createFamily(3).setKeepDeletedCells(KeepDeletedCells.TRUE).setNewVersionBehavior(true),
            true);
    putVersions(region, KEY, 1, 2);
    region.delete(new Delete(KEY).addColumns(KEY, KEY, 9));
    region.delete(new Delete(KEY).addColumn(KEY, KEY, 2));
    region.flush(true);
    region.compact(true);
    assertThat(scanCells(region, new Scan())).isEmpty();
    assertThat(scanCells(region, new Scan().setTimeRange(0, 5))).containsExactly("k/k@1");
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void putUnderAVersionTombstoneOfAnotherFileDisplacesAVersionOnlyInStockHBase(
      boolean plugin, boolean familyWide) throws IOException {
    HRegion region = createRegion(createFamily(1), plugin);
    region.delete(
        familyWide
            ? new Delete(KEY).addFamilyVersion(KEY, 5)
            : new Delete(KEY).addColumn(KEY, KEY, 5));
    region.flush(true);
    putVersions(region, KEY, 5, 3, 2);
    assertThat(scanCells(region, new Scan())).containsExactly("k/k@3");

    region.flush(true);
    assertThat(scanCells(region, new Scan())).isEqualTo(plugin ? List.of("k/k@3") : List.of());
    assertThat(scanCells(region, new Scan().setRaw(true))).doesNotContain("k/k@2");
  }

  @Test
  void purgeDelayAndMinVersionsStillApply() throws IOException {
    long now = System.currentTimeMillis();
    HRegion region =
        createRegion(
            createFamily(5)
                .setTimeToLive(3600)
                .setMinVersions(2)
                .setConfiguration("hbase.hstore.time.to.purge.deletes", "3600000"),
            true);
    putVersions(region, KEY, 1, 2, 3);
    region.delete(new Delete(KEY).addColumn(KEY, KEY, now));
    region.flush(true);
    region.compact(true);
    assertThat(scanCells(region, new Scan().setRaw(true)))
        .containsExactly("k/k@" + now, "k/k@3", "k/k@2");
  }

  /** Each row is a trial. One flush holds all of it, so no tombstone is in another file. */
  @ParameterizedTest
  @CsvSource({
    "1,FALSE,false",
    "2,FALSE,false",
    "2,TRUE,false",
    "1,TRUE,true",
    "2,TRUE,true",
    "3,TRUE,true"
  })
  void flushAndCompactionDropExcessVersionsAndChangeNoScan(
      int maxVersions, KeepDeletedCells keepDeleted, boolean ordered) throws IOException {
    HRegion region =
        createRegion(
            createFamily(maxVersions)
                .setKeepDeletedCells(keepDeleted)
                .setNewVersionBehavior(ordered)
                .setBlocksize(1 << 24),
            true);
    Random random = new Random(maxVersions);
    for (int index = 0; index < 30_000; index++) {
      byte[] row = Integer.toString(index / 15).getBytes(StandardCharsets.UTF_8);
      byte[] qualifier = {(byte) ('a' + random.nextInt(2))};
      int timestamp = random.nextInt(10);
      // Under NEW_VERSION_BEHAVIOR, stock HBase's count around version tombstones is not stable.
      switch (random.nextInt(ordered ? 2 : 0, 14)) {
        case 0 -> region.delete(new Delete(row).addColumn(KEY, qualifier, timestamp));
        case 1 -> region.delete(new Delete(row).addFamilyVersion(KEY, timestamp));
        case 2 -> region.delete(new Delete(row).addFamily(KEY, timestamp));
        case 3 -> region.delete(new Delete(row).addColumns(KEY, qualifier, timestamp));
        default -> region.put(new Put(row).addColumn(KEY, qualifier, timestamp, EMPTY));
      }
    }
    List<String> expected = scanCells(region, new Scan());
    int rawCount = scanCells(region, new Scan().setRaw(true)).size();
    region.flush(true);
    assertThat(scanCells(region, new Scan())).isEqualTo(expected);
    region.compact(true);
    assertThat(scanCells(region, new Scan())).isEqualTo(expected);
    List<String> raw = scanCells(region, new Scan().setRaw(true));
    assertThat(raw).hasSizeLessThan(rawCount);
    if (keepDeleted == KeepDeletedCells.FALSE) {
      assertThat(raw).isEqualTo(expected);
    }
  }

  /**
   * Timestamps rise, as servers assign them, and no version is deleted, so HBase's answer is fixed.
   */
  @ParameterizedTest
  @CsvSource({"1,0,FALSE", "3,0,FALSE", "3,1,FALSE", "3,0,TRUE", "3,1,TRUE", "3,1,TTL", "1,0,TRUE"})
  void tenantReadsEqualThoseOfStockHBaseAcrossFlushesAndCompactions(
      int maxVersions, int minVersions, KeepDeletedCells keepDeleted) throws IOException {
    ColumnFamilyDescriptorBuilder family =
        createFamily(maxVersions).setKeepDeletedCells(keepDeleted);
    if (minVersions > 0) {
      family.setMinVersions(minVersions).setTimeToLive(3600);
    }
    HRegion stock = LocalRegions.createRegion(directory.resolve("stock"), family, resources);
    HRegion limited = createRegion(family, true);
    HRegion unflushed =
        LocalRegions.createRegion(
            directory.resolve("unflushed"),
            createFamily(Integer.MAX_VALUE)
                .setKeepDeletedCells(
                    keepDeleted == KeepDeletedCells.FALSE ? keepDeleted : KeepDeletedCells.TRUE),
            resources);
    Random random = new Random(maxVersions);
    for (int round = 0; round < 8; round++) {
      // With a TTL, the first rounds' cells have expired.
      long start = (round < 4 ? 0 : System.currentTimeMillis()) + round * 1000L;
      for (long timestamp = start; timestamp < start + 1000; timestamp++) {
        byte[] row = Integer.toString(random.nextInt(200)).getBytes(StandardCharsets.UTF_8);
        byte[] qualifier = {(byte) ('a' + random.nextInt(2))};
        Mutation mutation =
            switch (random.nextInt(10)) {
              case 0 -> new Delete(row).addFamily(KEY, timestamp);
              case 1 -> new Delete(row).addColumns(KEY, qualifier, timestamp);
              default -> new Put(row).addColumn(KEY, qualifier, timestamp, EMPTY);
            };
        for (HRegion region : List.of(stock, limited, unflushed)) {
          region.batchMutate(new Mutation[] {mutation});
        }
      }
      for (HRegion region : List.of(stock, limited)) {
        region.flush(true);
        if (round % 2 == 1) {
          region.compact(round % 4 == 3);
        }
      }
      assertThat(scanCells(limited, new Scan()))
          .isNotEmpty()
          .isEqualTo(scanCells(stock, new Scan()));
      // In a time range, stock HBase may also show deleted cells whose tombstones it has lost.
      Scan range = new Scan().setTimeRange(0, start + 500);
      List<String> stockCells = scanCells(stock, range);
      List<String> undeletedCells = scanCells(unflushed, range);
      undeletedCells.retainAll(stockCells);
      assertThat(scanCells(limited, range)).isSubsetOf(stockCells).containsAll(undeletedCells);
    }
  }

  private static ColumnFamilyDescriptorBuilder createFamily(int maxVersions) {
    return ColumnFamilyDescriptorBuilder.newBuilder(KEY).setMaxVersions(maxVersions);
  }

  private HRegion createRegion(ColumnFamilyDescriptorBuilder family, boolean plugin)
      throws IOException {
    HRegion region = LocalRegions.createRegion(directory, family, resources);
    if (plugin) {
      installCoprocessor(region, Observer.class);
    }
    return region;
  }

  private static void installCoprocessor(HRegion region, Class<?> coprocessor) {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(CoprocessorHost.REGION_COPROCESSOR_CONF_KEY, coprocessor.getName());
    region.setCoprocessorHost(new RegionCoprocessorHost(region, null, configuration));
  }

  private static void putVersions(HRegion region, byte[] qualifier, long... timestamps)
      throws IOException {
    for (long timestamp : timestamps) {
      region.put(new Put(KEY).addColumn(KEY, qualifier, timestamp, EMPTY));
    }
  }

  private static List<String> scanCells(HRegion region, Scan scan) throws IOException {
    try (RegionScanner scanner = region.getScanner(scan.readAllVersions())) {
      return readCells(scanner);
    }
  }

  private static List<String> readCells(RegionScanner scanner) throws IOException {
    List<String> texts = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      List<Cell> cells = new ArrayList<>();
      hasMore = scanner.next(cells);
      for (Cell cell : cells) {
        texts.add(
            new String(CellUtil.cloneRow(cell), StandardCharsets.UTF_8)
                + "/"
                + new String(CellUtil.cloneQualifier(cell), StandardCharsets.UTF_8)
                + "@"
                + cell.getTimestamp());
      }
    }
    return texts;
  }
}
