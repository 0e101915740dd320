package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.File;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequestImpl;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadSequenceIdsTest {
  private static final byte[] FAMILY = Bytes.toBytes("f");

  @Test
  void raisedIdKeepsTheValueOfAKeyThatFilesOfOneLoadShare(@TempDir File directory)
      throws Exception {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory.toPath(), ColumnFamilyDescriptorBuilder.newBuilder(FAMILY), resources);
      List<Pair<byte[], String>> files = new ArrayList<>();
      for (String value : List.of("a", "bb", "ccc")) {
        Path path = new Path(new Path(directory.toURI()), value);
        KeyValue cell = new KeyValue(FAMILY, FAMILY, FAMILY, 1, Bytes.toBytes(value));
        LocalFiles.writeFile(region.getReadOnlyConfiguration(), path, List.of(cell));
        files.add(new Pair<>(FAMILY, path.toString()));
      }
      region.bulkLoadHFiles(files, true, null);
      List<String> expected = LocalFiles.scanCells(region, new Scan());
      HStore store = region.getStore(FAMILY);
      CompactionRequestImpl request = new CompactionRequestImpl(store.getStorefiles());
      LoadSequenceIds ids = new LoadSequenceIds(region);
      ids.skipReusableIds();

      ids.raiseOutputId(store, request);

      assertThat(ids.isCoveredByOutput(store, request)).isTrue();
      assertThat(LocalFiles.scanCells(region, new Scan())).isEqualTo(expected);
      region.compact(true);
      assertThat(LocalFiles.scanCells(region, new Scan())).isEqualTo(expected);
    }
  }
}
