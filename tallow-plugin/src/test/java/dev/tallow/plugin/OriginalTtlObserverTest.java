package dev.tallow.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.hadoop.hbase.ArrayBackedTag;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.KeyValueUtil;
import org.apache.hadoop.hbase.Tag;
import org.apache.hadoop.hbase.TagType;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginalTtlObserverTest {
  private static final byte[] NAME = {'x'};

  @ParameterizedTest
  @ValueSource(longs = {60_000, Long.MAX_VALUE})
  void incrementIsSerializedAsIfItsCellHadNeverMoved(long originalTtl) throws Exception {
    KeyValue moved =
        createCell(
            new ArrayBackedTag(
                OriginalTtlObserver.ORIGINAL_TTL_TAG_TYPE, Bytes.toBytes(originalTtl)),
            createTtlTag(5));
    KeyValue expected =
        originalTtl == Long.MAX_VALUE ? createCell() : createCell(createTtlTag(originalTtl));

    Cell actual =
        new OriginalTtlObserver() {}.postIncrementBeforeWAL(
                null, new Increment(NAME), List.of(new Pair<>(null, moved)))
            .get(0)
            .getSecond();

    assertThat(actual.getSerializedSize()).isEqualTo(expected.getSerializedSize());
    assertThat(KeyValueUtil.copyToNewByteArray(actual)).isEqualTo(expected.getBuffer());
  }

  private static Tag createTtlTag(long ttlMillis) {
    return new ArrayBackedTag(TagType.TTL_TAG_TYPE, Bytes.toBytes(ttlMillis));
  }

  private static KeyValue createCell(Tag... tags) {
    return new KeyValue(NAME, NAME, NAME, 1, NAME, tags);
  }
}
