package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.plugin.ExpiredCellFilter;
import dev.tallow.plugin.ForwardingScanner;
import dev.tallow.plugin.discard.DiscardMarkers;
import dev.tallow.plugin.standby.Fence;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.CoprocessorHost;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessor;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.filter.KeyOnlyFilter;
import org.apache.hadoop.hbase.regionserver.FlushLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.RegionCoprocessorHost;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.querymatcher.DeleteTracker;
import org.apache.hadoop.hbase.regionserver.querymatcher.ScanDeleteTracker;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The raw cells of a real standby region, with imitations of HBase's later patch releases. */
class RawCellsTest {
  private static final byte[] KEY = {'k'};

  private final Closer resources = Closer.create();
  private HRegion region;

  /**
   * Imitates HBASE-30036 for one column: a flush drops the tombstones behind the first. Only a
   * {@link ScanDeleteTracker} calls them redundant.
   */
  public static final class CoveredTombstoneDropper implements RegionCoprocessor, RegionObserver {
    private boolean dropsTombstones;

    @Override
    public Optional<RegionObserver> getRegionObserver() {
      return Optional.of(this);
    }

    @Override
    @SuppressWarnings("deprecation")
    public DeleteTracker postInstantiateDeleteTracker(
        ObserverContext<RegionCoprocessorEnvironment> context, DeleteTracker tracker) {
      dropsTombstones = tracker instanceof ScanDeleteTracker;
      return tracker;
    }

    @Override
    public InternalScanner preFlush(
        ObserverContext<RegionCoprocessorEnvironment> context,
        Store store,
        InternalScanner scanner,
        FlushLifeCycleTracker tracker) {
      return new ForwardingScanner(scanner) {
        private int tombstoneCount;

        @Override
        protected void processCells(List<Cell> cells, boolean hasMore) {
          cells.removeIf(
              cell -> dropsTombstones && CellUtil.isDelete(cell) && ++tombstoneCount > 1);
        }
      };
    }
  }

  @BeforeEach
  void createRegion(@TempDir Path directory) throws IOException {
    region =
        LocalRegions.createRegion(
            directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
  }

  @AfterEach
  void closeRegion() throws IOException {
    EnvironmentEdgeManager.reset();
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void flushOfALaterReleaseDropsACoveredTombstoneOnlyWithoutThePlugin(boolean plugin)
      throws IOException {
    writeTombstones("", 100, 50);
    loadCoprocessors(
        plugin
            ? List.of(StandbyRegionObserver.class, CoveredTombstoneDropper.class)
            : List.of(CoveredTombstoneDropper.class));

    region.flush(true);

    assertThat(scanTimestamps(createRawScan()))
        .isEqualTo(plugin ? List.of(100L, 50L) : List.of(100L));
  }

  @Test
  void flushKeepsAMarkedTombstoneBehindAMaskedPut() throws IOException {
    region.put(new Put(KEY).addColumn(KEY, KEY, 90, KEY));
    writeTombstones(Fence.PURGE_VALUE, 100, 50);
    loadCoprocessors(List.of(StandbyRegionObserver.class));

    region.flush(true);

    assertThat(scanTimestamps(createRawScan())).containsExactly(100L, 50L);
  }

  /** Otherwise a column that is often written and deleted would keep all its tombstones. */
  @Test
  void flushDropsAnUnmarkedTombstoneBehindAMaskedPut() throws IOException {
    region.put(new Put(KEY).addColumn(KEY, KEY, 90, KEY));
    writeTombstones("", 100, 50);
    loadCoprocessors(List.of(StandbyRegionObserver.class));

    region.flush(true);

    assertThat(scanTimestamps(createRawScan())).containsExactly(100L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rawScanOfALaterReleaseOmitsExpiredCellsOnRequest(boolean hasFilter) throws IOException {
    region.put(new Put(KEY).addColumn(KEY, KEY, 30, KEY).setTTL(1000));
    region.put(new Put(KEY).addColumn(KEY, KEY, 20, KEY).setTTL(Long.MAX_VALUE / 2));
    region.put(new Put(KEY).addColumn(KEY, KEY, 10, KEY));
    loadCoprocessors(List.of(StandbyRegionObserver.class));
    Scan tenantScan = createRawScan().setFilter(hasFilter ? new KeyOnlyFilter() : null);
    Scan tallowScan = new Scan(tenantScan).setAttribute(ExpiredCellFilter.ATTRIBUTE, KEY);
    region.getCoprocessorHost().preScannerOpen(tenantScan);
    region.getCoprocessorHost().preScannerOpen(tallowScan);

    // Imitates HBASE-29896: no cell has expired for the scanner itself.
    EnvironmentEdgeManager.injectEdge(() -> 1);

    assertThat(scanTimestamps(tenantScan)).containsExactly(30L, 20L, 10L);
    assertThat(scanTimestamps(tallowScan)).containsExactly(20L, 10L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rawScanOfALaterReleaseReturnsThePutThatAnExpiredOneOverwrote(boolean isDiscarded)
      throws IOException {
    byte[] value = {'v'};
    region.put(new Put(KEY).addColumn(KEY, KEY, 30, value));
    region.flush(true);
    Put overwrite = new Put(KEY).addColumn(KEY, KEY, 30, KEY).setTTL(1000);
    if (isDiscarded) {
      overwrite.add(
          new KeyValue(
              KEY, KEY, KEY, 40, KeyValue.Type.Delete, DiscardMarkers.encodeVersionScope(30)));
    }
    region.put(overwrite);
    loadCoprocessors(List.of(StandbyRegionObserver.class));
    Scan scan = createRawScan().setAttribute(ExpiredCellFilter.ATTRIBUTE, KEY);
    region.getCoprocessorHost().preScannerOpen(scan);

    EnvironmentEdgeManager.injectEdge(() -> 1);

    assertThat(LocalFiles.scanCells(region, scan.setTimeRange(0, 31)))
        .isEqualTo(isDiscarded ? List.of() : List.of("k/k:k/30=v"));
  }

  /** Must precede {@link #loadCoprocessors}, because the plugin's write hooks need a master. */
  private void writeTombstones(String value, long... timestamps) throws IOException {
    Put put = new Put(KEY);
    for (long timestamp : timestamps) {
      put.add(
          new KeyValue(KEY, KEY, KEY, timestamp, KeyValue.Type.DeleteColumn, Bytes.toBytes(value)));
    }
    region.put(put);
  }

  private void loadCoprocessors(List<Class<?>> types) {
    Configuration configuration = HBaseConfiguration.create();
    configuration.setStrings(
        CoprocessorHost.REGION_COPROCESSOR_CONF_KEY,
        types.stream().map(Class::getName).toArray(String[]::new));
    region.setCoprocessorHost(new RegionCoprocessorHost(region, null, configuration));
  }

  private static Scan createRawScan() {
    return new Scan().setRaw(true).readAllVersions();
  }

  private List<Long> scanTimestamps(Scan scan) throws IOException {
    List<Cell> cells = new ArrayList<>();
    try (RegionScanner scanner = region.getScanner(scan)) {
      scanner.next(cells);
    }
    return cells.stream().map(Cell::getTimestamp).toList();
  }
}
