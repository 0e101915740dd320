package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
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
      MiniBatchOperationInProgress<Mutation> batch = createBatch(deletes);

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

  @Test
  void aColumnIsReadInPagesUpToTheSizeLimit(@TempDir Path directory) throws IOException {
    try (Closer resources = Closer.create()) {
      var family = ColumnFamilyDescriptorBuilder.newBuilder(KEY).setMaxVersions(1000);
      HRegion region = LocalRegions.createRegion(directory, family, resources);
      List<Cell> delete = List.of(new KeyValue(KEY, KEY, KEY, 1, KeyValue.Type.Delete));
      List<ColumnReset> columns = new ArrayList<>();
      for (int timestamp = 1; timestamp <= 65; timestamp++) {
        region.put(new Put(KEY).addColumn(KEY, KEY, timestamp, new byte[1 << 20]));
        if (timestamp == 40) {
          ColumnReset.readColumns(delete, region, columns::add);
        }
      }

      assertThat(columns.get(0).survivors()).hasSize(40);
      assertThatThrownBy(() -> ColumnReset.readColumns(delete, region, columns::add))
          .hasMessageContaining("one column's versions exceed");
    }
  }

  @Test
  void noRewriteJoinsAMutationThatHasATtl(@TempDir Path directory) throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
      region.put(new Put(KEY).addColumn(KEY, KEY, 1, KEY).addColumn(KEY, KEY, 2, KEY));
      Cell tombstone = new KeyValue(KEY, KEY, KEY, 2, KeyValue.Type.Delete);
      var batch = createBatch(new Put(KEY).add(tombstone).setTTL(1), new Put(KEY).add(tombstone));

      UncoveredVersions.addRewrites(batch, region);

      assertThat(batch.getOperationsFromCoprocessors(0)).isNull();
      assertThat(batch.getOperationsFromCoprocessors(1)).hasSize(1);
    }
  }

  @Test
  void workForAWideRowGrowsLinearly(@TempDir Path directory) throws IOException {
    int columnCount = 2_000;
    AtomicLong accessCount = new AtomicLong();
    Delete delete = new Delete(KEY);
    for (int column = 0; column < columnCount; column++) {
      delete.add(
          new KeyValue(KEY, KEY, Bytes.toBytes(column), 1, KeyValue.Type.Delete) {
            @Override
            public int getQualifierLength() {
              accessCount.incrementAndGet();
              return super.getQualifierLength();
            }
          });
    }
    try (Closer resources = Closer.create()) {
      UncoveredVersions.addRewrites(
          createBatch(delete),
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources));
    }

    assertThat(accessCount).hasValueBetween(columnCount, 20L * columnCount);
  }

  private static MiniBatchOperationInProgress<Mutation> createBatch(Mutation... mutations) {
    int count = mutations.length;
    OperationStatus[] statuses = new OperationStatus[count];
    Arrays.fill(statuses, OperationStatus.NOT_RUN);
    return new MiniBatchOperationInProgress<>(
        mutations, statuses, new WALEdit[count], 0, count, count);
  }
}
