package dev.tallow.remote.standby;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellType;
import dev.tallow.hbase.CellConverter;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class OrderedWritesRegionTest {
  private static final byte[] KEY = {'k'};

  @Test
  @ExpectedToFail(
      value = "HBase counts the overwritten put against the oldest version until its rewrite",
      withExceptions = AssertionError.class)
  void firstWriteKeepsEverySurvivingVersion(@TempDir Path directory) throws IOException {
    try (Closer resources = Closer.create()) {
      var family =
          ColumnFamilyDescriptorBuilder.newBuilder(KEY)
              .setMaxVersions(3)
              .setNewVersionBehavior(true);
      HRegion region = LocalRegions.createRegion(directory, family, resources);
      List<Cell> stored = List.of(createPut(3, KEY), createPut(2, KEY), createPut(1, KEY));
      for (Cell put : stored) {
        writeCells(region, List.of(put));
      }
      List<Cell> expected = List.of(createPut(2, Cell.EMPTY), createPut(1, KEY));

      writeCells(region, OrderedWrites.compute(stored, stored, expected, cell -> true).changes());

      assertThat(LocalFiles.scanCells(region, new Scan())).hasSameSizeAs(expected);
    }
  }

  private static Cell createPut(long timestamp, byte[] value) {
    return new Cell(KEY, KEY, KEY, timestamp, CellType.PUT, value, Cell.EMPTY, 0, 0);
  }

  private static void writeCells(HRegion region, List<Cell> cells) throws IOException {
    Put mutation = new Put(KEY);
    for (Cell cell : cells) {
      mutation.add(CellConverter.toHBase(cell));
    }
    region.put(mutation);
  }
}
