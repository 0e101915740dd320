package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalFiles;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.File;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningLoadTest {
  private static final byte[] KEY = {'k'};

  @Test
  void loadIntoAClosingRegionFollowsAWriteWithItsKey(@TempDir File directory) throws Exception {
    try (Closer resources = Closer.create()) {
      var family = ColumnFamilyDescriptorBuilder.newBuilder(KEY);
      HRegion region = LocalRegions.createRegion(directory.toPath(), family, resources);
      Path staged =
          LocalFiles.writeFile(
              region.getReadOnlyConfiguration(),
              new Path(new Path(directory.toURI()), "staged"),
              List.of(new KeyValue(KEY, KEY, KEY, 1, Bytes.toBytes("loaded"))));
      Pair<Path, Path> file = new Pair<>(staged, staged.suffix("_SeqId_0_"));
      KeyValue rewrite = new KeyValue(KEY, KEY, KEY, 1, Bytes.toBytes("uncovered"));
      FutureTask<?> close = new FutureTask<>(region::close);

      region.startRegionOperation();
      try (RunningLoad load = new RunningLoad(region)) {
        load.trackEdit(new WALEdit().add(rewrite));
        region.put(new Put(KEY).add(rewrite));
        long writeSequenceId = region.getMVCC().getWritePoint();
        new Thread(close).start();
        await().atMost(Duration.ofMinutes(2)).until(region::isClosing);

        assertThat(load.assignSequenceId(KEY, List.of(file), 0, () -> {}))
            .isGreaterThan(writeSequenceId);
        load.prepareFile(KEY, file, -1);
        assertThat(load.findConflict()).isEmpty();
      } finally {
        region.closeRegionOperation();
      }
      close.get();
    }
  }
}
