package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import dev.tallow.plugin.standby.StandbyRegionObserver;
import dev.tallow.tests.plugin.LocalRegions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.MemoryCompactionPolicy;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RowMutations;
import org.apache.hadoop.hbase.coprocessor.ObserverContextImpl;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.CompactingMemStore;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.KeyValueScanner;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Both sites' hooks on a real region, whose MemStore starts a new segment after every cell. */
class InMemoryFlushSuspensionTest {
  private static final byte[] KEY = {'k'};
  private static final byte[] FIRST = Bytes.toBytes(1L);
  private static final byte[] LAST = Bytes.toBytes(2L);

  /** The other write hooks need a RegionServer or a master. */
  private static final Set<String> FORWARDED_HOOKS =
      Set.of("preWALAppend", "postBatchMutate", "postBatchMutateIndispensably");

  private final Closer resources = Closer.create();
  private final AtomicInteger inMemoryFlushCount = new AtomicInteger();

  /** Runs once, between the plugin's {@code preWALAppend} and the append. */
  private final AtomicReference<Callable<?>> beforeAppend = new AtomicReference<>();

  @TempDir private Path directory;

  enum Site {
    SOURCE,
    REMOTE
  }

  @AfterEach
  void closeRegion() throws IOException {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({"SOURCE,BASIC", "SOURCE,EAGER", "SOURCE,ADAPTIVE", "REMOTE,BASIC", "REMOTE,EAGER"})
  void lastOfDuplicateKeysWins(Site site, MemoryCompactionPolicy policy) throws IOException {
    HRegion region = createRegion(site, policy);
    byte[][] rows = {{0}, {1}, {2}, {3}, {4}};

    region.batchMutate(new Mutation[] {createPut(rows[0], FIRST), createPut(rows[0], LAST)});
    region.put(createDuplicatePut(rows[1]));
    region.increment(new Increment(rows[2]).addColumn(KEY, KEY, 1).addColumn(KEY, KEY, 2));
    region.append(new Append(rows[3]).addColumn(KEY, KEY, FIRST).addColumn(KEY, KEY, LAST));
    region.mutateRow(
        RowMutations.of(
            List.of(new Increment(rows[4]).addColumn(KEY, KEY, 1), createPut(rows[4], LAST))));

    assertThat(readStoredValues(region)).containsExactly(2L, 2L, 2L, 2L, 2L);
    region.flush(true);
    for (byte[] row : rows) {
      assertThat(region.get(new Get(row)).value()).isEqualTo(LAST);
    }
  }

  @ParameterizedTest
  @EnumSource
  void suspensionOutlastsAnOverlappingBatch(Site site) throws IOException {
    HRegion region = createRegion(site, MemoryCompactionPolicy.BASIC);
    FutureTask<?> overlappingPut = createPutTask(region, new byte[] {0});
    beforeAppend.set(
        () -> {
          new Thread(overlappingPut).start();
          return overlappingPut.get();
        });

    region.put(createDuplicatePut(KEY));

    assertThat(readStoredValues(region)).containsExactly(2L, 2L);
  }

  /** Such a write may have decided to start a segment before the suspension began. */
  @ParameterizedTest
  @EnumSource
  void batchWaitsForWritesWithEarlierSequenceIds(Site site) throws Exception {
    HRegion region = createRegion(site, MemoryCompactionPolicy.BASIC);
    var earlierWrite = region.getMVCC().begin();
    FutureTask<?> put = createPutTask(region, KEY);
    Thread thread = new Thread(put);
    thread.start();
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  Stream.of(thread.getStackTrace())
                      .anyMatch(frame -> frame.getMethodName().equals("waitForRead")));
      assertThat(readStoredValues(region)).isEmpty();
    } finally {
      region.getMVCC().complete(earlierWrite);
    }
    put.get();
    assertThat(readStoredValues(region)).containsExactly(2L);
  }

  @ParameterizedTest
  @EnumSource
  void inMemoryFlushesResumeAfterTheBatch(Site site) throws IOException {
    HRegion region = createRegion(site, MemoryCompactionPolicy.BASIC);
    region.put(createDuplicatePut(KEY));

    region.put(new Put(KEY).addColumn(KEY, KEY, 1, FIRST).addColumn(KEY, KEY, 2, LAST));

    await().atMost(Duration.ofMinutes(2)).until(() -> inMemoryFlushCount.get() > 0);
  }

  private HRegion createRegion(Site site, MemoryCompactionPolicy policy) throws IOException {
    HRegion region =
        LocalRegions.createRegion(
            directory,
            ColumnFamilyDescriptorBuilder.newBuilder(KEY)
                .setInMemoryCompaction(policy)
                .setConfiguration(CompactingMemStore.IN_MEMORY_FLUSH_THRESHOLD_FACTOR_KEY, "1e-8"),
            resources);
    RegionObserver plugin =
        site == Site.SOURCE ? new RegionHooks(region, null) : new StandbyRegionObserver();
    // The standby's hook asks the master for the fence, and a local region has no connection.
    var serverContext =
        ObserverContextImpl.createAndPrepare(
            RowProcessorFenceTest.createEnvironment(
                region, LocalRegions.createConfiguration(directory)));
    RegionObserver defaults = new RegionObserver() {};
    RegionObserver observer =
        Reflection.newProxy(
            RegionObserver.class,
            (proxy, hook, arguments) -> {
              if (hook.getName().equals("preWALAppend")) {
                arguments[0] = serverContext;
              }
              Object result =
                  hook.invoke(
                      FORWARDED_HOOKS.contains(hook.getName()) ? plugin : defaults, arguments);
              if (hook.getName().equals("preMemStoreCompaction")) {
                inMemoryFlushCount.incrementAndGet();
              } else if (hook.getName().equals("preWALAppend") && beforeAppend.get() != null) {
                beforeAppend.getAndSet(null).call();
              }
              return result;
            });
    LocalRegions.loadObserver(region, observer);
    return region;
  }

  private static Put createPut(byte[] row, byte[] value) {
    return new Put(row).addColumn(KEY, KEY, value);
  }

  private static Put createDuplicatePut(byte[] row) {
    return createPut(row, FIRST).addColumn(KEY, KEY, LAST);
  }

  private static FutureTask<?> createPutTask(HRegion region, byte[] row) {
    return new FutureTask<>(() -> region.batchMutate(new Mutation[] {createDuplicatePut(row)}));
  }

  /** Reads each segment separately, because a merged read picks either of two equal cells. */
  private static List<Long> readStoredValues(HRegion region) throws IOException {
    List<Long> values = new ArrayList<>();
    for (KeyValueScanner segment :
        region
            .getStore(KEY)
            .getScanners(
                false,
                true,
                false,
                null,
                new byte[0],
                true,
                new byte[0],
                false,
                Long.MAX_VALUE,
                false)) {
      try (segment) {
        segment.seek(KeyValue.LOWESTKEY);
        for (Cell cell = segment.next(); cell != null; cell = segment.next()) {
          values.add(Bytes.toLong(CellUtil.cloneValue(cell)));
        }
      }
    }
    return values;
  }
}
