package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.resolve.CellResolver;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.SchemaConverter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExpiredVersionTest {
  private static final byte[] KEY = {'k'};
  private static final long TTL_MILLIS = 86_400_000;

  @Test
  @ExpectedToFail(
      value = "HBase drops an overwritten put before any hook sees it",
      withExceptions = AssertionError.class)
  void logOmitsAPutThatAnExpiringOneWithItsTimestampOverwrote(@TempDir Path directory)
      throws IOException {
    try (Closer resources = Closer.create()) {
      HRegion region =
          LocalRegions.createRegion(
              directory, ColumnFamilyDescriptorBuilder.newBuilder(KEY), resources);
      long now = System.currentTimeMillis();
      Tag[] ttl = {new ArrayBackedTag(TagType.TTL_TAG_TYPE, Bytes.toBytes(TTL_MILLIS))};
      List<KeyValue> puts =
          List.of(
              new KeyValue(KEY, KEY, KEY, now, KEY, ttl), new KeyValue(KEY, KEY, KEY, now, KEY));
      region.put(new Put(KEY).add(puts.get(1)));
      region.put(new Put(KEY).add(puts.get(0)));
      region.flush(true);
      EnvironmentEdgeManager.injectEdge(() -> System.currentTimeMillis() + 2 * TTL_MILLIS);
      resources.register(EnvironmentEdgeManager::reset);

      CellCursor restored =
          CellResolver.resolve(
              CellCursor.of(puts.stream().map(put -> CellConverter.fromHBase(put, now)).toList()),
              SchemaConverter.fromHBase(region.getTableDescriptor()),
              now + 2 * TTL_MILLIS);

      assertThat(LocalFiles.readPuts(restored)).isEqualTo(LocalFiles.scanCells(region, new Scan()));
    }
  }
}
