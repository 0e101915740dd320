package dev.tallow.hbase.revert;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.regionserver.BloomType;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads of a family with NEW_VERSION_BEHAVIOR and a ROWCOL Bloom filter, without the plugin. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ColumnRequestTest {
  private static final byte[] ROW = Bytes.toBytes("row");
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @TempDir private Path directory;

  @Test
  void readOfAColumnThatAFileLacksEnds() throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region = createRegion(resources);
      putColumns(region, 1, "a", "c", "d");
      region.flush(true);
      putColumns(region, 2, "b", "c");

      assertThat(readColumns(region, "b", "c")).containsExactly("b@2", "c@2", "c@1");
    }
  }

  @Test
  void readSeesAFamilyTombstoneBehindAPutWithTheEmptyQualifier() throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region = createRegion(resources);
      putColumns(region, 1, "b");
      region.delete(new Delete(ROW).addFamily(FAMILY, 2));
      putColumns(region, 3, "", "c");

      assertThat(readColumns(region, "b", "c")).containsExactly("@3", "c@3");
    }
  }

  private HRegion createRegion(Closer resources) throws IOException {
    return LocalRegions.createRegion(
        directory,
        ColumnFamilyDescriptorBuilder.newBuilder(FAMILY)
            .setMaxVersions(3)
            .setNewVersionBehavior(true)
            .setBloomFilterType(BloomType.ROWCOL),
        resources);
  }

  private static void putColumns(HRegion region, long timestamp, String... qualifiers)
      throws IOException {
    Put put = new Put(ROW);
    for (String qualifier : qualifiers) {
      put.addColumn(FAMILY, Bytes.toBytes(qualifier), timestamp, ROW);
    }
    region.put(put);
  }

  private static List<String> readColumns(HRegion region, String... qualifiers) throws IOException {
    Get columns = new Get(ROW).readAllVersions();
    for (String qualifier : qualifiers) {
      columns.addColumn(FAMILY, Bytes.toBytes(qualifier));
    }
    return region.get(CurrentRows.createRequest(columns, family -> true)).listCells().stream()
        .map(cell -> Bytes.toString(CellUtil.cloneQualifier(cell)) + "@" + cell.getTimestamp())
        .toList();
  }
}
