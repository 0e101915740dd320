package dev.tallow.bench.faults;

import com.google.common.collect.Lists;
import dev.tallow.common.store.IoFutures;
import dev.tallow.devcluster.Site;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.BufferedMutator;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.RetriesExhaustedWithDetailsException;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.RegionSplitter;

/** Writes new rows of one table to both sites, and records which site acknowledged each. */
final class TwoSiteClients {
  static final String TENANT = "moving";
  private static final TableName TABLE = qualifyTable(TENANT);
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final byte[] BALLAST_FAMILY = Bytes.toBytes("b");
  private static final int BALLAST_VALUE_BYTES = 10_000;
  private static final int RETRY_DELAY_MILLIS = 50;
  private static final int PROBE_TIMEOUT_MINUTES = 5;

  private final IoFutures.Mapper<Site, Connection> connections;
  private final List<Put> probes = new ArrayList<>();
  private final AtomicLong counter = new AtomicLong();
  private final Map<Long, Site> acknowledgedRows = new ConcurrentHashMap<>();
  private final List<Write> writes = Collections.synchronizedList(new ArrayList<>());

  private final List<Write> refusals = Collections.synchronizedList(new ArrayList<>());

  private record Write(Site site, long startNanos, long endNanos) {}

  /**
   * What the clients saw in one period.
   *
   * @param stopMillis the longest time without an acknowledged write
   * @param totalMillis from the first put that the previous primary did not take until every region
   *     of the new one has taken a put
   * @param hasOverlap whether the previous primary took a write that began after the new one's
   *     first
   */
  record Observation(long stopMillis, long totalMillis, boolean hasOverlap) {}

  TwoSiteClients(IoFutures.Mapper<Site, Connection> connections) {
    this.connections = connections;
  }

  /** Creates the table at the source, with {@code byteCount} of random values. */
  void createTable(int regionCount, long byteCount, SplittableRandom random) throws IOException {
    Connection source = connections.apply(Site.SOURCE);
    byte[][] splitKeys = new RegionSplitter.UniformSplit().split(regionCount);
    for (byte[] row : Lists.asList(new byte[1], splitKeys)) {
      probes.add(new Put(row).addColumn(BALLAST_FAMILY, FAMILY, FAMILY));
    }
    try (Admin admin = source.getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(TENANT).build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(BALLAST_FAMILY))
              .build(),
          splitKeys);
    }
    try (BufferedMutator mutator = source.getBufferedMutator(TABLE)) {
      for (long written = 0; written < byteCount; written += BALLAST_VALUE_BYTES) {
        byte[] value = new byte[BALLAST_VALUE_BYTES];
        random.nextBytes(value);
        mutator.mutate(
            new Put(Bytes.toBytes(random.nextLong())).addColumn(BALLAST_FAMILY, FAMILY, value));
      }
    }
  }

  /**
   * Creates {@code count} more tenants at the source, with one row each, and returns their names.
   */
  List<String> createSmallTenants(int count) throws IOException {
    Connection source = connections.apply(Site.SOURCE);
    return IoFutures.mapAll(
        IntStream.range(0, count).mapToObj(index -> "small" + index).toList(),
        name -> {
          try (Admin admin = source.getAdmin();
              Table table = source.getTable(qualifyTable(name))) {
            admin.createNamespace(NamespaceDescriptor.create(name).build());
            admin.createTable(
                TableDescriptorBuilder.newBuilder(table.getName())
                    .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                    .build());
            table.put(new Put(FAMILY).addColumn(FAMILY, FAMILY, FAMILY));
          }
          return name;
        });
  }

  /** Throws unless each of {@code names} has its row at the remote site, and takes a put there. */
  void checkSmallTenants(List<String> names) throws IOException {
    for (String name : names) {
      try (Table table = connections.apply(Site.REMOTE).getTable(qualifyTable(name))) {
        if (!table.exists(new Get(FAMILY))) {
          throw new IOException("the promoted tenant " + name + " lacks its row");
        }
        table.put(new Put(BALLAST_FAMILY).addColumn(FAMILY, FAMILY, FAMILY));
      }
    }
  }

  private static TableName qualifyTable(String namespace) {
    return TableName.valueOf(namespace, "rows");
  }

  void startClients(Loops loops, int countPerSite, Duration writeDelay) {
    for (Site site : Site.values()) {
      for (int index = 0; index < countPerSite; index++) {
        loops.start(site + " client " + index, writeDelay, () -> tryPutRow(site));
      }
    }
  }

  /**
   * The keys spread over all regions. A failed put may have been applied, so no check counts it.
   */
  void tryPutRow(Site site) throws InterruptedException {
    long row = Long.reverse(counter.incrementAndGet());
    long startNanos = System.nanoTime();
    try (Table table = connections.apply(site).getTable(TABLE)) {
      table.put(new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, FAMILY));
      acknowledgedRows.put(row, site);
      writes.add(new Write(site, startNanos, System.nanoTime()));
    } catch (IOException refusal) {
      refusals.add(new Write(site, startNanos, System.nanoTime()));
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  /** Begins a period. */
  void clearWrites() {
    writes.clear();
    refusals.clear();
  }

  void waitForWrite(Site site) throws IOException, InterruptedException {
    Loops.retryStep(
        () -> {
          if (List.copyOf(writes).stream().noneMatch(write -> write.site() == site)) {
            throw new IOException("the " + site + " site accepts no write");
          }
        });
  }

  /** Runs {@code move}, which makes {@code target} primary, and describes the period. */
  Observation observeMove(Site target, Loops.Step move) throws IOException, InterruptedException {
    FutureTask<Long> probe = new FutureTask<>(() -> probeRegions(target));
    Thread prober = new Thread(probe, "region probe");
    prober.setDaemon(true);
    prober.start();
    try {
      move.run();
      waitForWrite(target);
      return describePeriod(target, probe.get(PROBE_TIMEOUT_MINUTES, TimeUnit.MINUTES));
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("a region of the " + target + " site accepts no write", e);
    } finally {
      probe.cancel(true);
    }
  }

  /** Returns the time, in nanoseconds, by which every region of {@code site} has taken a put. */
  long probeRegions(Site site) throws InterruptedException {
    List<Put> pending = new ArrayList<>(probes);
    while (true) {
      try (Table table = connections.apply(site).getTable(TABLE)) {
        // A single refusal is cheap, so the batch waits for the first region.
        table.put(pending.get(0));
        table.put(pending);
        return System.nanoTime();
      } catch (RetriesExhaustedWithDetailsException refusal) {
        pending =
            IntStream.range(0, refusal.getNumExceptions())
                .mapToObj(index -> (Put) refusal.getRow(index))
                .toList();
      } catch (InterruptedIOException e) {
        throw new InterruptedException(e.toString());
      } catch (IOException refusal) {
        // The next attempt repeats every pending put.
      }
      Thread.sleep(RETRY_DELAY_MILLIS);
    }
  }

  private Observation describePeriod(Site target, long writableNanos) {
    List<Write> period = List.copyOf(writes);
    long[] ends = period.stream().mapToLong(Write::endNanos).sorted().toArray();
    long stopNanos =
        IntStream.range(1, ends.length)
            .mapToLong(index -> ends[index] - ends[index - 1])
            .max()
            .orElse(0);
    long firstEnd =
        period.stream()
            .filter(write -> write.site() == target)
            .mapToLong(Write::endNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    long lastEnd =
        period.stream()
            .filter(write -> write.site() != target)
            .mapToLong(Write::endNanos)
            .max()
            .orElseThrow();
    long firstRefusal =
        List.copyOf(refusals).stream()
            .filter(write -> write.site() != target)
            .mapToLong(Write::startNanos)
            .min()
            .orElse(Long.MAX_VALUE);
    return new Observation(
        stopNanos / 1_000_000,
        (writableNanos - Math.min(lastEnd, firstRefusal)) / 1_000_000,
        period.stream().anyMatch(write -> write.site() != target && write.startNanos() > firstEnd));
  }

  Set<Long> copyAcknowledgedRows() {
    return new HashSet<>(acknowledgedRows.keySet());
  }

  /** Removes the rows that {@code site} acknowledged from the checks, except {@code keptRows}. */
  void forgetRows(Site site, Set<Long> keptRows) {
    acknowledgedRows
        .entrySet()
        .removeIf(row -> row.getValue() == site && !keptRows.contains(row.getKey()));
  }

  /** Counts the {@code rows} that the table lacks in {@code namespace} of {@code site}. */
  int countMissingRows(Set<Long> rows, Site site, String namespace) throws IOException {
    Set<Long> missing = new HashSet<>(rows);
    try (Table table = connections.apply(site).getTable(qualifyTable(namespace));
        ResultScanner scanner = table.getScanner(FAMILY)) {
      for (var row = scanner.next(); row != null; row = scanner.next()) {
        missing.remove(Bytes.toLong(row.getRow()));
      }
    }
    return missing.size();
  }
}
