package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.CellCursors;
import dev.tallow.common.model.TableSchema;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.common.resolve.LayeredHistory;
import dev.tallow.hbase.SchemaConverter;
import dev.tallow.hbase.snapshot.LocalSnapshots;
import dev.tallow.plugin.source.OrderedEditRecorder;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.hadoop.hbase.Coprocessor;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.RegionCoprocessorHost;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Requests with several mutations of one row under NEW_VERSION_BEHAVIOR. A real region's scan must
 * equal the resolved log and a full.
 */
class OrderedRequestsTest {
  private static final byte[] FAMILY = Bytes.toBytes("f");
  private static final int ROW_COUNT = Integer.getInteger("history.rows", 400);

  @TempDir Path directory;
  private final Closer resources = Closer.create();
  private final Random random = new Random(Long.getLong("history.seed", 1));
  private HRegion region;
  private OrderedEditRecorder recorder;

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({"1,FALSE", "2,FALSE", "3,FALSE", "1,TRUE", "2,TRUE", "10,TRUE"})
  void logAndFullEqualTheRegion(int maxVersions, KeepDeletedCells keepDeleted) throws IOException {
    createRegion(maxVersions, keepDeleted);
    for (int round = 0; round < 6; round++) {
      for (int row = 0; row < ROW_COUNT; row++) {
        Mutation[] request = new Mutation[1 + random.nextInt(5)];
        for (int index = 0; index < request.length; index++) {
          request[index] = createMutation(Bytes.toBytes("row%04d".formatted(row)));
        }
        region.batchMutate(request);
      }
      assertVisibleCells("log after round " + round, resolveLog());
    }
    region.flush(true);
    assertVisibleCells("full", LocalSnapshots.readSnapshot(region));
  }

  private void createRegion(int maxVersions, KeepDeletedCells keepDeleted) throws IOException {
    region =
        LocalRegions.createRegion(
            directory,
            ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                .setNewVersionBehavior(true)
                .setMaxVersions(maxVersions)
                .setKeepDeletedCells(keepDeleted),
            resources);
    var host = new RegionCoprocessorHost(region, null, region.getReadOnlyConfiguration());
    host.load(
        OrderedEditRecorder.class, Coprocessor.PRIORITY_USER, region.getReadOnlyConfiguration());
    region.setCoprocessorHost(host);
    recorder = host.findCoprocessor(OrderedEditRecorder.class);
  }

  private Mutation createMutation(byte[] row) {
    byte[] qualifier = {(byte) ('a' + random.nextInt(2))};
    long timestamp = 1 + random.nextInt(8);
    return switch (random.nextInt(14)) {
      case 0, 1 -> new Delete(row).addFamily(FAMILY, timestamp);
      case 2 -> new Delete(row).addFamilyVersion(FAMILY, timestamp);
      case 3 -> new Delete(row).addColumns(FAMILY, qualifier, timestamp);
      case 4, 5 -> new Delete(row).addColumn(FAMILY, qualifier, timestamp);
      default ->
          new Put(row)
              .addColumn(FAMILY, qualifier, timestamp, Bytes.toBytes("v" + random.nextInt(1000)));
    };
  }

  private CellCursor resolveLog() throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (var entry : recorder.getEntries()) {
      for (Cell cell : EditConverter.convertCells(entry.getKey(), entry.getValue())) {
        cells.add(cell.withPosition(1000, cell.sequenceId()));
      }
    }
    cells.sort(Cell.ORDER);
    return CellResolver.resolve(
        CellCursor.of(cells), SchemaConverter.fromHBase(region.getTableDescriptor()), 0);
  }

  /** Applies the layers of {@code canonical} in order, as a restore does. */
  private void assertVisibleCells(String copy, CellCursor canonical) throws IOException {
    TableSchema withoutHistory =
        SchemaConverter.fromHBase(
            TableDescriptorBuilder.newBuilder(region.getTableDescriptor())
                .modifyColumnFamily(
                    ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
                        .setNewVersionBehavior(true)
                        .setMaxVersions(Integer.MAX_VALUE)
                        .build())
                .build());
    CellCursor layers =
        CellCursors.map(canonical, cell -> cell.withPosition(0, LayeredHistory.getLayer(cell)));
    assertThat(LocalFiles.readPuts(CellResolver.resolve(layers, withoutHistory, 0)))
        .as(copy)
        .containsExactlyElementsOf(LocalFiles.scanCells(region, new Scan()));
  }
}
