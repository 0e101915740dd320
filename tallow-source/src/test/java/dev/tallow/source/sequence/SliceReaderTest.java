package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Checksums;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SliceReaderTest {
  private static final int BATCH_COUNT = 600;
  private static final int TENANT_COUNT = 100;

  /** No divisor of a block, so that some slices span two. */
  private static final int SLICE_BYTES = 3_000;

  private final byte[] batch = new byte[TENANT_COUNT * SLICE_BYTES];
  private long readBytes;

  private byte[] copySlice(int tenant) {
    return Arrays.copyOfRange(batch, tenant * SLICE_BYTES, (tenant + 1) * SLICE_BYTES);
  }

  private Slice.Extent createExtent(int batchIndex, int tenant) {
    return new Slice.Extent(
        "batch" + batchIndex,
        batch.length,
        tenant * SLICE_BYTES,
        SLICE_BYTES,
        Checksums.compute(copySlice(tenant)),
        null);
  }

  @Test
  void tenantsOfABacklogThatExceedsTheCacheReadEachByteOnce(@TempDir Path directory)
      throws IOException {
    new Random(1).nextBytes(batch);
    ObjectStore files = new FileObjectStore(directory);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (!((String) arguments[0]).startsWith("batch")) {
                return method.invoke(files, arguments);
              }
              readBytes += (int) arguments[2];
              return ObjectStore.slice(
                  batch, ((Number) arguments[1]).intValue(), (int) arguments[2]);
            });
    Shards shards = Shards.open(Storages.open(store), () -> new Settings(Map.of("log.cap", "1TB")));
    Shard shard = shards.listShards().get(0);
    List<Slice> slices =
        IntStream.range(0, BATCH_COUNT)
            .mapToObj(
                index ->
                    new Slice(
                        "0." + index, "acme", List.of(), List.of(), createExtent(index, 0), null))
            .toList();
    shard.commit(shard.getState(), new ShardChange.Replace(Set.of(), slices, Map.of()));
    shards.refresh();
    SliceReader reader = new SliceReader(shards, Runnable::run, () -> Instant.EPOCH);

    for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
      for (int index = 0; index < BATCH_COUNT; index++) {
        assertThat(
                Arrays.equals(
                    IoFutures.getResult(reader.startRead(createExtent(index, tenant))),
                    copySlice(tenant)))
            .isTrue();
      }
    }

    assertThat(readBytes).isEqualTo((long) BATCH_COUNT * batch.length);
  }
}
