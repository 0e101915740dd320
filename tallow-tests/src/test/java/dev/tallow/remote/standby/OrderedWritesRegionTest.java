package dev.tallow.remote.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.common.full.Rows;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellType;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.resolve.LayeredHistory;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionScanner;
import org.apache.hadoop.hbase.regionserver.querymatcher.DeleteTracker;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The applier's writes under NEW_VERSION_BEHAVIOR, in a real region with the plugin's tracker. */
class OrderedWritesRegionTest {
  private static final byte[] KEY = {'k'};
  private static final int ROW_COUNT = 40;
  private static final int STEP_COUNT = 6;
  private static final int MAX_TIMESTAMP = 6;

  private final Closer resources = Closer.create();
  @TempDir private Path directory;
  private HRegion region;
  private boolean pluginEnabled = true;

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @Test
  void firstWriteKeepsEverySurvivingVersion() throws IOException {
    createRegion(3, KeepDeletedCells.FALSE);
    List<Cell> stored = List.of(createPut(3, KEY), createPut(2, KEY), createPut(1, KEY));
    for (Cell put : stored) {
      writeCells(List.of(put));
    }
    List<Cell> expected = List.of(createPut(2, Cell.EMPTY), createPut(1, KEY));

    writeCells(OrderedWrites.compute(stored, stored, expected, cell -> true).changes());

    assertThat(LocalFiles.scanCells(region, new Scan())).hasSameSizeAs(expected);
  }

  @Test
  void repairRepeatsTheRewritesOfAnInterruptedAttempt() {
    List<Cell> stored = List.of(createPut(2, KEY));
    List<Cell> expected = List.of(createPut(1, KEY));

    assertThat(OrderedWrites.computeRepair(expected, expected, expected, cell -> true).rewrites())
        .isEqualTo(OrderedWrites.compute(stored, stored, expected, cell -> true).rewrites())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, FALSE", "2, FALSE", "3, FALSE", "1, TRUE", "2, TRUE", "3, TRUE"})
  void everyWriteOfAStepShowsItsResult(int maxVersions, KeepDeletedCells keepDeleted)
      throws IOException {
    createRegion(maxVersions, keepDeleted);
    TableSchema schema = SchemaConverter.fromHBase(region.getTableDescriptor());
    Random random = new Random(maxVersions);
    for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
      byte[] row = Bytes.toBytes(rowIndex);
      List<Cell> log = new ArrayList<>();
      for (int step = 0; step < STEP_COUNT; step++) {
        for (int count = 1 + random.nextInt(6); count > 0; count--) {
          log.add(createRandomCell(row, log.size() + 1, keepDeleted, random));
        }
        log.sort(Cell.ORDER);
        applyStep(
            row,
            Rows.readCells(CellResolver.resolve(CellCursor.of(log), schema, 0), Long.MAX_VALUE),
            random.nextInt(40) == 0);
      }
    }
  }

  private void applyStep(byte[] row, List<Cell> expected, boolean flushes) throws IOException {
    List<Cell> visible =
        expected.stream()
            .filter(put -> put.type() == CellType.PUT && !isMasked(put, expected))
            .map(put -> put.withPosition(0, 0))
            .toList();
    OrderedWrites writes =
        OrderedWrites.compute(readRow(row, true), readRow(row, false), expected, cell -> true);
    List<List<Cell>> mutations = new ArrayList<>(List.of(writes.changes()));
    mutations.addAll(
        writes.rewrites().stream()
            .collect(
                Collectors.groupingBy(LayeredHistory::getLayer, TreeMap::new, Collectors.toList()))
            .values());
    for (List<Cell> mutation : mutations) {
      writeCells(mutation);
      if (flushes) {
        region.flush(true);
      }
      assertThat(readRow(row, false)).isEqualTo(visible);
    }
    pluginEnabled = false;
    assertThat(readRow(row, false)).as("the row without the plugin").isEqualTo(visible);
    pluginEnabled = true;
  }

  private static boolean isMasked(Cell put, List<Cell> row) {
    return row.stream()
        .anyMatch(
            cell ->
                cell.type() == CellType.DELETE_COLUMN
                    && TombstoneIndex.BY_COLUMN.compare(cell, put) == 0
                    && cell.timestamp() >= put.timestamp()
                    && LayeredHistory.getLayer(cell) >= LayeredHistory.getLayer(put));
  }

  /** HBase cannot read a history of the empty qualifier. */
  private static Cell createRandomCell(
      byte[] row, long position, KeepDeletedCells keepDeleted, Random random) {
    byte[] qualifier = new byte[random.nextInt(keepDeleted == KeepDeletedCells.FALSE ? 0 : 1, 3)];
    CellType type =
        switch (random.nextInt(8)) {
          case 0 -> CellType.DELETE_COLUMN;
          case 1, 2 -> CellType.DELETE_VERSION;
          default -> CellType.PUT;
        };
    byte[] value = type == CellType.PUT ? Bytes.toBytes(position) : Cell.EMPTY;
    long timestamp = 1 + random.nextInt(MAX_TIMESTAMP);
    return new Cell(row, KEY, qualifier, timestamp, type, value, Cell.EMPTY, position, position);
  }

  private void createRegion(int maxVersions, KeepDeletedCells keepDeleted) throws IOException {
    region =
        LocalRegions.createRegion(
            directory,
            ColumnFamilyDescriptorBuilder.newBuilder(KEY)
                .setMaxVersions(maxVersions)
                .setKeepDeletedCells(keepDeleted)
                .setNewVersionBehavior(true),
            resources);
    StandbyRegionObserver plugin = new StandbyRegionObserver();
    LocalRegions.loadObserver(
        region,
        new RegionObserver() {
          @Override
          @SuppressWarnings("deprecation")
          public DeleteTracker postInstantiateDeleteTracker(
              ObserverContext<RegionCoprocessorEnvironment> context, DeleteTracker tracker)
              throws IOException {
            RegionObserver observer = plugin;
            return pluginEnabled
                ? observer.postInstantiateDeleteTracker(context, tracker)
                : tracker;
          }
        });
  }

  private List<Cell> readRow(byte[] row, boolean raw) throws IOException {
    List<org.apache.hadoop.hbase.Cell> cells = new ArrayList<>();
    try (RegionScanner scanner =
        region.getScanner(new Scan(new Get(row)).setRaw(raw).readAllVersions())) {
      scanner.next(cells);
      return cells.stream().map(cell -> CellConverter.fromHBase(cell, 0)).toList();
    }
  }

  private static Cell createPut(long timestamp, byte[] value) {
    return new Cell(KEY, KEY, KEY, timestamp, CellType.PUT, value, Cell.EMPTY, 0, 0);
  }

  private void writeCells(List<Cell> cells) throws IOException {
    if (!cells.isEmpty()) {
      Put mutation = new Put(cells.get(0).row());
      for (Cell cell : cells) {
        mutation.add(CellConverter.toHBase(cell));
      }
      region.put(mutation);
    }
  }
}
