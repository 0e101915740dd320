package dev.tallow.workload.traffic;

import com.google.common.primitives.Doubles;
import com.google.common.util.concurrent.Futures;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.Workload;
import dev.tallow.workload.Writers;
import dev.tallow.workload.Zipf;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Row;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes batches at a target WAL rate, and checks copies at any cut by regenerating them. */
public final class TrafficWorkload implements Workload {
  private static final Logger LOG = LoggerFactory.getLogger(TrafficWorkload.class);
  static final int WRITER_COUNT = 16;
  private static final int MAX_WRITER_COUNT = 128;
  private static final long WRITER_BYTES_PER_SECOND = 650_000;
  private static final int BATCHES_PER_SECOND = 200;
  private static final int MAX_BATCH_BYTES = 256 * 1024;
  private static final int PRELOAD_BATCH_BYTES = 1024 * 1024;
  private static final int MAX_REGION_COUNT = 64;
  private static final int MAX_REGION_COUNT_BY_SHARE = 8;
  private static final long BYTES_PER_SECOND_PER_REGION = 250_000;
  private static final double SHARE_PER_REGION = 0.04;
  private static final int SCAN_RANGE_COUNT = 32;

  /** A tenant's table. The first streams belong to the writers and the others to preloads. */
  private record TenantTable(
      RecordedTable table, Shape shape, long seed, double batchBytes, List<RowStream> streams) {}

  /**
   * The division of the traffic among tenants.
   *
   * @param cumulativeWeights proportional to the tenants' batch rates
   * @param rateFactor the sum of the tenants' shares of the rate, above 1 during a burst
   */
  private record Mix(List<Double> cumulativeWeights, double rateFactor) {}

  private interface IndexedTask<T> {
    T run(int index) throws IOException;
  }

  private final Connection source;
  private final TrafficPlan plan;
  private final List<TenantTable> tables;
  private final SplittableRandom seeds;
  private final LongAdder walBytes = new LongAdder();
  private final Writers writers = new Writers();
  private volatile long walBytesPerSecond;
  private volatile Mix mix;

  /** Creates the plan's tenants and tables. The caller keeps ownership of {@code source}. */
  public TrafficWorkload(Connection source, TrafficPlan plan) throws IOException {
    this.source = source;
    this.plan = plan;
    seeds = new SplittableRandom(plan.seed());
    walBytesPerSecond = plan.walBytesPerSecond();
    double[] shares = Zipf.computeShares(plan.tenants().size());
    List<Shape> shapes = plan.assignShapes();
    long[] tableSeeds = seeds.longs(shares.length).toArray();
    tables =
        runConcurrently(
            shares.length,
            WRITER_COUNT,
            index ->
                createTable(
                    source, plan, index, shapes.get(index), shares[index], tableSeeds[index]));
    mix = computeMix(tables, shares);
  }

  private static Mix computeMix(List<TenantTable> tables, double[] shares) {
    double[] weights =
        IntStream.range(0, shares.length)
            .mapToDouble(index -> shares[index] / tables.get(index).batchBytes())
            .toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    return new Mix(Doubles.asList(weights), Arrays.stream(shares).sum());
  }

  public List<String> getTenants() {
    return plan.tenants();
  }

  /**
   * Returns the WAL bytes of all acknowledged cells: a lower bound, since entry headers are left
   * out.
   */
  public long getWalBytes() {
    return walBytes.sum();
  }

  public void setRate(long walBytesPerSecond) {
    this.walBytesPerSecond = walBytesPerSecond;
  }

  /** Makes {@code tenant} write {@code factor} times its planned rate, and the others theirs. */
  public void setBurst(String tenant, double factor) {
    double[] shares = Zipf.computeShares(tables.size());
    shares[findIndex(tenant)] *= factor;
    mix = computeMix(tables, shares);
  }

  /**
   * Adds about {@code byteCount} bytes of distinct rows to a tenant's table, as fast as HBase takes
   * them.
   */
  public synchronized void preload(String tenant, long byteCount) throws IOException {
    TenantTable table = findTable(tenant);
    int streamCount = getWriterCount(plan);
    long streamBytes = byteCount / streamCount;
    int rowsPerBatch =
        (int)
            Math.max(
                1,
                Math.min(PRELOAD_BATCH_BYTES, streamBytes / 8)
                    / RowStream.estimateRowBytes(table.shape()));
    int firstIndex = table.streams().size();
    for (int index = 0; index < streamCount; index++) {
      table
          .streams()
          .add(
              new RowStream(
                  table.shape(),
                  table.seed(),
                  firstIndex + index,
                  rowsPerBatch,
                  Mutations.INSERTS));
    }
    runConcurrently(
        streamCount,
        streamCount,
        index -> {
          long writtenBytes = 0;
          while (writtenBytes < streamBytes) {
            writtenBytes += writeBatch(table, firstIndex + index);
          }
          return writtenBytes;
        });
  }

  @Override
  public void start() {
    writers.start(
        "traffic",
        getWriterCount(plan),
        seeds,
        (writerIndex, random) -> {
          Mix current = mix;
          List<Double> weights = current.cumulativeWeights();
          int position =
              Collections.binarySearch(weights, random.nextDouble(weights.get(tables.size() - 1)));
          TenantTable table = tables.get(position < 0 ? -position - 1 : position);
          double byteCount = table.batchBytes();
          try {
            byteCount = writeBatch(table, writerIndex);
          } catch (IOException e) {
            LOG.warn(
                "a batch for {} failed; the writer's next batch for the table repeats it: {}",
                table.table().getName(),
                e.toString());
          }
          return (long)
              (1e9 * byteCount * getWriterCount(plan) / walBytesPerSecond / current.rateFactor());
        });
  }

  @Override
  public void stop() {
    writers.stop();
  }

  @Override
  public CheckResult check(String tenant, Connection connection, String namespace, Cut cut)
      throws IOException {
    TenantTable table = findTable(tenant);
    return table
        .table()
        .check(
            connection,
            namespace,
            cut,
            copy ->
                new TableComparison(table.streams(), cut)
                    .compare(consumer -> scanRanges(connection, copy.getName(), consumer)));
  }

  /** Checks, concurrently, every tenant's copy in the namespace of the tenant's name. */
  public CheckResult checkAllTenants(Connection connection, Cut cut) throws IOException {
    List<String> tenants = plan.tenants();
    return runConcurrently(
            tenants.size(),
            WRITER_COUNT / 2,
            index -> check(tenants.get(index), connection, tenants.get(index), cut))
        .stream()
        .reduce(CheckResult.EMPTY, CheckResult::merge);
  }

  /** Scans key ranges concurrently. The first and the last are unbounded, so no row is skipped. */
  private static void scanRanges(
      Connection connection, TableName name, Consumer<List<Cell>> consumer) throws IOException {
    byte[][] splitKeys = RecordedTable.computeSplitKeys(SCAN_RANGE_COUNT);
    runConcurrently(
        SCAN_RANGE_COUNT,
        SCAN_RANGE_COUNT,
        index -> {
          Scan scan = RecordedTable.createScan();
          if (index > 0) {
            scan.withStartRow(splitKeys[index - 1]);
          }
          if (index < splitKeys.length) {
            scan.withStopRow(splitKeys[index]);
          }
          try (Table table = connection.getTable(name);
              ResultScanner scanner = table.getScanner(scan)) {
            for (Result result = scanner.next(); result != null; result = scanner.next()) {
              consumer.accept(result.listCells());
            }
          }
          return index;
        });
  }

  @Override
  public void close() {
    stop();
  }

  private TenantTable findTable(String tenant) {
    return tables.get(findIndex(tenant));
  }

  private int findIndex(String tenant) {
    int index = plan.tenants().indexOf(tenant);
    if (index < 0) {
      throw new IllegalArgumentException("tenant " + tenant + " has no table in this workload");
    }
    return index;
  }

  private long writeBatch(TenantTable table, int streamIndex) throws IOException {
    RowStream stream = table.streams().get(streamIndex);
    RowStream.Batch batch = stream.beginBatch(System.currentTimeMillis());
    List<RowStream.Row> rows = stream.generateRows(batch);
    List<Row> requests = stream.buildRequests(batch, rows);
    long counter = 0;
    try (Table client = source.getTable(table.table().getName())) {
      client.batch(requests, new Object[requests.size()]);
      // In a batch with other requests, an increment can return an empty result.
      if (stream.hasCounter()) {
        counter = Bytes.toLong(client.increment(stream.buildIncrement()).value());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted in a batch for " + table.table().getName());
    }
    stream.acknowledgeBatch(System.currentTimeMillis(), counter);
    long byteCount = RowStream.countWalBytes(rows);
    walBytes.add(byteCount);
    return byteCount;
  }

  /** Returns the intended WAL bytes of one batch at a rate of all tenants. */
  public static int computeBatchBytes(long walBytesPerSecond) {
    return (int) Math.min(MAX_BATCH_BYTES, walBytesPerSecond / BATCHES_PER_SECOND);
  }

  /** Writers wait for each batch, so a high rate needs more of them to absorb slow requests. */
  private static int getWriterCount(TrafficPlan plan) {
    return (int)
        Math.max(
            WRITER_COUNT,
            Math.min(MAX_WRITER_COUNT, plan.walBytesPerSecond() / WRITER_BYTES_PER_SECOND));
  }

  private static int getRegionCount(TrafficPlan plan, double share) {
    return (int)
        Math.max(
            Math.min(MAX_REGION_COUNT_BY_SHARE, 1 + share / SHARE_PER_REGION),
            Math.min(
                MAX_REGION_COUNT, share * plan.walBytesPerSecond() / BYTES_PER_SECOND_PER_REGION));
  }

  private static TenantTable createTable(
      Connection source, TrafficPlan plan, int index, Shape shape, double share, long seed)
      throws IOException {
    TableDescriptor descriptor =
        TableDescriptorBuilder.newBuilder(
                TableName.valueOf(plan.tenants().get(index), plan.table()))
            .setColumnFamily(
                ColumnFamilyDescriptorBuilder.newBuilder(RowStream.FAMILY)
                    .setMaxVersions(plan.mutations().getVersionCount())
                    .setCompressionType(plan.compression())
                    .build())
            .build();
    RecordedTable table = RecordedTable.create(source, descriptor, getRegionCount(plan, share));
    double rowBytes = RowStream.estimateRowBytes(shape);
    int rowsPerBatch = (int) Math.max(1, computeBatchBytes(plan.walBytesPerSecond()) / rowBytes);
    List<RowStream> streams =
        IntStream.range(0, getWriterCount(plan))
            .mapToObj(writer -> new RowStream(shape, seed, writer, rowsPerBatch, plan.mutations()))
            .toList();
    return new TenantTable(
        table, shape, seed, rowsPerBatch * rowBytes, new CopyOnWriteArrayList<>(streams));
  }

  private static <T> List<T> runConcurrently(int taskCount, int threadCount, IndexedTask<T> task)
      throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> future :
          IntStream.range(0, taskCount)
              .mapToObj(index -> executor.submit(() -> task.run(index)))
              .toList()) {
        results.add(Futures.getChecked(future, IOException.class));
      }
      return results;
    } finally {
      executor.shutdownNow();
    }
  }
}
