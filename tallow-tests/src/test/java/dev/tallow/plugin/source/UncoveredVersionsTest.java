package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.regionserver.OperationStatus;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncoveredVersionsTest {
  private static final byte[] KEY = {'k'};
  private static final int ROW_COUNT = 70;

  @Test
  void rewritesOfOneBatchStopAtTheSizeLimitOfItsResets(@TempDir Path directory) throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
      Mutation[] deletes = new Mutation[ROW_COUNT];
      for (int index = 0; index < ROW_COUNT; index++) {
        byte[] row = Bytes.toBytes(index);
        region.put(
            new Put(row).addColumn(KEY, KEY, 1, new byte[1 << 20]).addColumn(KEY, KEY, 2, KEY));
        deletes[index] = new Delete(row).addColumn(KEY, KEY, 2);
      }
      OperationStatus[] statuses = new OperationStatus[ROW_COUNT];
      Arrays.fill(statuses, OperationStatus.NOT_RUN);
      MiniBatchOperationInProgress<Mutation> batch =
          new MiniBatchOperationInProgress<>(
              deletes, statuses, new WALEdit[ROW_COUNT], 0, ROW_COUNT, ROW_COUNT);

      assertThatThrownBy(() -> UncoveredVersions.addRewrites(batch, region))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("uncovers more than");
      assertThat(
              IntStream.range(0, ROW_COUNT)
                  .mapToObj(batch::getOperationsFromCoprocessors)
                  .filter(Objects::nonNull)
                  .count())
          .isEqualTo(63);
    }
  }
}
