package dev.tallow.tests.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.RateLimiter;
import dev.tallow.common.link.ReturnBudget;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.CellCursor;
import dev.tallow.common.model.FullManifest;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.NamespaceSettings;
import dev.tallow.common.model.ObjectRef;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Task;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.CellConverter;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreStatus;
import dev.tallow.server.ServerContext;
import dev.tallow.server.restore.RestoreService;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CpuTimes;
import dev.tallow.tests.harness.FixedOwnership;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * T9: restores a full plus 672 uncompacted log parts, and replays the same chain by puts. The
 * restore runs in this process, so that the process's CPU time is the server's. See
 * docs/performance.md.
 */
class RestoreBenchmark {
  private static final int THREAD_COUNT = Integer.getInteger("benchmark.threads", 4);

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withoutPlugin()
              .withAgents(0)
              .withServers(0)
              .withSetting("restore.threads", Integer.toString(THREAD_COUNT))
              .withHeap(Role.REGIONSERVER, "4g"));

  private static final TableName RESTORED_TABLE = TableName.valueOf("restored", "replayed");
  private static final int PART_COUNT = 672;
  private static final List<Integer> SERVER_COUNTS =
      Stream.of(System.getProperty("benchmark.servers", "1").split(",", -1))
          .map(Integer::valueOf)
          .toList();
  private static final int RUN_COUNT = Integer.getInteger("benchmark.runs", 4);
  private static final int COLUMN_COUNT = 10;
  private static final int VALUE_BYTES = Integer.getInteger("benchmark.value-bytes", 100);
  private static final int ROW_BYTES = COLUMN_COUNT * (VALUE_BYTES + 37);
  private static final int ROWS_PER_CHUNK = (16 << 20) / ROW_BYTES;
  private static final int CHUNK_COUNT = Integer.getInteger("benchmark.full-mib", 1024) / 16;
  private static final int ROW_COUNT = ROWS_PER_CHUNK * CHUNK_COUNT;

  /** The log is a quarter of the full's size. */
  private static final int ROWS_PER_PART = ROW_COUNT / 4 / PART_COUNT;

  private final TableDescriptor descriptor =
      TableDescriptorBuilder.newBuilder(TableName.valueOf("replayed"))
          .setColumnFamily(RandomHistory.createFamily("f", 1).build())
          .build();
  private final List<byte[]> splitKeys =
      IntStream.range(1, 8)
          .mapToObj(index -> ChainBuilder.toBytes(formatRow(ROW_COUNT / 8 * index)))
          .toList();
  private final int[] versions = new int[ROW_COUNT];

  /** The full's chunks, then the log's parts. */
  private final List<StoredRun> storedRuns = new ArrayList<>();

  private record StoredRun(String directory, ObjectRef object) {}

  @FunctionalInterface
  private interface Step<T> {
    T run(int index) throws IOException;
  }

  @Test
  void measureRestore() throws Exception {
    try (RestoreClient client = new RestoreClient(FIXTURE.getCluster())) {
      RestoreContext context = client.getContext();
      ChainBuilder chain = new ChainBuilder(context.storage(), "large");
      buildChain(chain);
      for (int serverCount : SERVER_COUNTS) {
        try (TaskRunner tasks = new TaskRunner()) {
          startServers(client, tasks, serverCount);
          for (int run = 1; run <= RUN_COUNT; run++) {
            measure("restore x" + serverCount, () -> restore(client, () -> {}));
            if (run == RUN_COUNT) {
              checkRows(RESTORED_TABLE);
            }
            dropRestoredTable(client);
          }
          if (Boolean.getBoolean("benchmark.heap")) {
            measureHeap(client);
            dropRestoredTable(client);
          }
        }
      }
      if (!Boolean.getBoolean("benchmark.skip-puts")) {
        RunFormat format = context.storage().getRunFormat(chain.getCatalog().getTenant());
        measure(
            "puts",
            () -> {
              new TableLoader(client.getSite()).createTable(descriptor, splitKeys);
              runParallel(
                  storedRuns.size(),
                  THREAD_COUNT,
                  index -> replayRun(format, context.storage(), storedRuns.get(index)));
            });
        checkRows(descriptor.getTableName());
      }
    }
  }

  private static void startServers(RestoreClient client, TaskRunner tasks, int serverCount)
      throws IOException {
    RestoreContext context = client.getContext();
    List<String> members = IntStream.range(0, serverCount).mapToObj(Integer::toString).toList();
    for (String member : members) {
      RestoreService.start(
          new ServerContext(
              context.settings(),
              context.clock(),
              new FixedOwnership(member, members),
              tasks,
              client.getSite(),
              context.storage(),
              context.catalog()),
          new ReturnBudget(context.settings(), InstantSource.system(), () -> 1));
    }
  }

  /** Polls the job as often as the command does, and runs {@code onPoll} each time. */
  private static void restore(RestoreClient client, Runnable onPoll) throws IOException {
    String namespace = RESTORED_TABLE.getNamespaceAsString();
    String id = client.submit(RestoreClient.createRequest("large", null, namespace)).id();
    await()
        .atMost(Duration.ofHours(1))
        .pollInterval(Duration.ofMillis(100))
        .until(
            () -> {
              onPoll.run();
              return client.getRestores().getJob(id).state() != RestoreStatus.State.RUNNING;
            });
    assertThat(client.waitUntilComplete(id).rowCount()).isEqualTo(ROW_COUNT);
  }

  private static void dropRestoredTable(RestoreClient client) throws IOException {
    new TableLoader(client.getSite()).dropNamespace(RESTORED_TABLE.getNamespaceAsString());
  }

  /** Collects all garbage twice a second, so this restore is not timed. */
  private static void measureHeap(RestoreClient client) throws IOException {
    LongSummaryStatistics liveBytes = new LongSummaryStatistics();
    RateLimiter sampleRate = RateLimiter.create(2);
    restore(
        client,
        () -> {
          if (sampleRate.tryAcquire()) {
            System.gc();
            liveBytes.accept(
                ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getType() == MemoryType.HEAP)
                    .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                    .sum());
          }
        });
    System.out.printf(
        "BENCHMARK live heap: %d to %d MiB%n", liveBytes.getMin() >> 20, liveBytes.getMax() >> 20);
  }

  private static void measure(String name, Task task) throws Exception {
    double cpuBefore = CpuTimes.getOwnSeconds();
    double clusterCpuBefore = CpuTimes.getSeconds(FIXTURE.getCluster(), "remote-");
    long start = System.nanoTime();
    task.run();
    double seconds = (System.nanoTime() - start) / 1e9;
    double cpuSeconds = CpuTimes.getOwnSeconds() - cpuBefore;
    double megabytes = (double) ROW_COUNT * ROW_BYTES / 1e6;
    System.out.printf(
        "BENCHMARK %s: %.0f MB, %.1f s, %.0f MB/s per core, HBase and HDFS %.0f CPU s%n",
        name,
        megabytes,
        seconds,
        megabytes / cpuSeconds,
        CpuTimes.getSeconds(FIXTURE.getCluster(), "remote-") - clusterCpuBefore);
  }

  private void buildChain(ChainBuilder chain) throws Exception {
    String table = descriptor.getTableName().getQualifierAsString();
    List<FullManifest.Chunk> chunks =
        runParallel(
            CHUNK_COUNT,
            4,
            index -> {
              byte[] start = ChainBuilder.toBytes(formatRow(index * ROWS_PER_CHUNK));
              byte[] end = ChainBuilder.toBytes(formatRow((index + 1) * ROWS_PER_CHUNK));
              return chain.storeChunk(table, new KeyRange(start, end), createChunk(index));
            });
    chain.addTable(descriptor, splitKeys, chunks);
    chunks.forEach(
        chunk -> storedRuns.add(new StoredRun(chain.getFullDirectory(), chunk.runs().get(0))));
    chain.storeFull(NamespaceSettings.DEFAULT);
    List<ObjectRef> parts =
        runParallel(
            PART_COUNT,
            8,
            index ->
                chain.storePart(
                    table,
                    selectRows(index)
                        .boxed()
                        .flatMap(row -> createRow(row, index + 1).stream())
                        .toList(),
                    chain.getBaseTime() + index + 1));
    for (int index = 0; index < PART_COUNT; index++) {
      chain.appendPart(parts.get(index));
      storedRuns.add(new StoredRun(chain.getCatalog().getDirectory(), parts.get(index)));
      for (int row : selectRows(index).toArray()) {
        versions[row] = index + 1;
      }
    }
  }

  private static IntStream selectRows(int partIndex) {
    return new SplittableRandom(partIndex).ints(ROWS_PER_PART, 0, ROW_COUNT).distinct();
  }

  private List<Cell> createChunk(int index) {
    return IntStream.range(index * ROWS_PER_CHUNK, (index + 1) * ROWS_PER_CHUNK)
        .boxed()
        .flatMap(row -> createRow(row, versions[row]).stream())
        .toList();
  }

  /** Values have four bits of entropy per byte. */
  private static List<Cell> createRow(int row, int version) {
    SplittableRandom random =
        new SplittableRandom(Hashing.murmur3_128().hashLong((long) row << 16 | version).asLong());
    String key = formatRow(row);
    List<Cell> cells = new ArrayList<>();
    for (int column = 0; column < COLUMN_COUNT; column++) {
      byte[] value = new byte[VALUE_BYTES];
      random.nextBytes(value);
      for (int index = 0; index < value.length; index++) {
        value[index] = (byte) ('a' + (value[index] & 15));
      }
      cells.add(ChainBuilder.createPut(key, "f", "c" + column, version + 1, value));
    }
    return cells;
  }

  private static String formatRow(int index) {
    return "user" + (1_000_000_000 + index);
  }

  /** Later versions have greater timestamps, so runs can be replayed in any order. */
  private StoredRun replayRun(RunFormat format, Storage storage, StoredRun run) throws IOException {
    TableName name = descriptor.getTableName();
    try (BufferedMutator mutator = FIXTURE.getConnection(Site.REMOTE).getBufferedMutator(name);
        CellCursor cells =
            format
                .open(storage.objects(), run.directory(), run.object())
                .read(name.getQualifierAsString(), KeyRange.ALL)) {
      Cell cell = cells.next();
      while (cell != null) {
        Put put = new Put(cell.row());
        for (; cell != null && Arrays.equals(cell.row(), put.getRow()); cell = cells.next()) {
          put.add(CellConverter.toHBase(cell));
        }
        mutator.mutate(put);
      }
    }
    return run;
  }

  private void checkRows(TableName name) throws Exception {
    runParallel(
        CHUNK_COUNT,
        8,
        index -> {
          int row = index * ROWS_PER_CHUNK;
          Scan scan =
              new Scan()
                  .withStartRow(ChainBuilder.toBytes(formatRow(row)))
                  .withStopRow(ChainBuilder.toBytes(formatRow(row + ROWS_PER_CHUNK)))
                  .setCacheBlocks(false);
          try (Table table = FIXTURE.getConnection(Site.REMOTE).getTable(name);
              ResultScanner scanner = table.getScanner(scan)) {
            for (Result result : scanner) {
              List<Cell> actual =
                  result.listCells().stream()
                      .map(cell -> CellConverter.fromHBase(cell, 0))
                      .toList();
              assertThat(actual.equals(createRow(row, versions[row]))).as("row %d", row).isTrue();
              row++;
            }
          }
          return assertThat(row).isEqualTo((index + 1) * ROWS_PER_CHUNK);
        });
  }

  private static <T> List<T> runParallel(int count, int threadCount, Step<T> step)
      throws IOException, InterruptedException {
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("benchmark", threadCount);
      List<Future<T>> results =
          IntStream.range(0, count)
              .mapToObj(index -> executor.submit(() -> step.run(index)))
              .toList();
      List<T> values = new ArrayList<>();
      for (Future<T> result : results) {
        values.add(Futures.getUnchecked(result));
      }
      return values;
    }
  }
}
