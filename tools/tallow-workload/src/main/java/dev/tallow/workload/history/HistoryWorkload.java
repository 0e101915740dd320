package dev.tallow.workload.history;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.tallow.workload.CheckResult;
import dev.tallow.workload.Cut;
import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.Workload;
import dev.tallow.workload.Writers;
import dev.tallow.workload.Zipf;
import java.io.IOException;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.ConnectionFactory;

/**
 * Sends every kind of mutation to Zipf-distributed tables and rows, and records each request with
 * the row state that followed it. The record takes about 1 kB of heap per request.
 *
 * <p>The client's own retries could apply a request twice, or late after reporting success, so
 * writes use a connection with retries turned off.
 */
public final class HistoryWorkload implements Workload {
  private static final int WRITER_COUNT = 6;
  private static final int REGION_COUNT = 2;

  private final Connection source;
  private final Connection writeConnection;
  private final SplittableRandom seeds;
  private final long requestIntervalNanos;
  private final List<MutationKind> weightedKinds;
  private final List<HistoryTable> tables = new CopyOnWriteArrayList<>();
  private final Multiset<Map.Entry<MutationKind, Outcome>> requestCounts =
      ConcurrentHashMultiset.create();
  private final Writers writers = new Writers();

  /**
   * Creates a workload of every {@link MutationKind}. The caller keeps ownership of {@code source}.
   */
  public HistoryWorkload(Connection source, long seed, int requestsPerSecond) throws IOException {
    this(source, seed, requestsPerSecond, EnumSet.allOf(MutationKind.class));
  }

  public HistoryWorkload(
      Connection source, long seed, int requestsPerSecond, Set<MutationKind> kinds)
      throws IOException {
    this.source = source;
    Configuration configuration = new Configuration(source.getConfiguration());
    configuration.setInt(HConstants.HBASE_CLIENT_RETRIES_NUMBER, 0);
    writeConnection = ConnectionFactory.createConnection(configuration);
    seeds = new SplittableRandom(seed);
    requestIntervalNanos = TimeUnit.SECONDS.toNanos(WRITER_COUNT) / requestsPerSecond;
    weightedKinds =
        kinds.stream()
            .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
            .toList();
  }

  /** Creates a table, and its tenant if absent, at any time. Earlier tables get more requests. */
  public TableName addTable(String tenant, String table) throws IOException {
    TableName name = TableName.valueOf(tenant, table);
    tables.add(
        new HistoryTable(
            RecordedTable.create(source, RandomMutation.createDescriptor(name), REGION_COUNT),
            source,
            writeConnection));
    return name;
  }

  @Override
  public void start() {
    writers.start(
        "history",
        WRITER_COUNT,
        seeds,
        (writerIndex, random) -> {
          if (!tables.isEmpty()) {
            MutationKind kind = weightedKinds.get(random.nextInt(weightedKinds.size()));
            tables
                .get(Zipf.drawIndex(random, tables.size()))
                .sendRequest(kind, random)
                .ifPresent(outcome -> requestCounts.add(Map.entry(kind, outcome)));
          }
          return requestIntervalNanos;
        });
  }

  @Override
  public void stop() throws IOException {
    if (writers.isRunning()) {
      writers.stop();
      for (HistoryTable table : tables) {
        table.recordFinalStates();
      }
    }
  }

  public int countRequests(MutationKind kind, Outcome outcome) {
    return requestCounts.count(Map.entry(kind, outcome));
  }

  public int countRequests(Outcome outcome) {
    return Stream.of(MutationKind.values()).mapToInt(kind -> countRequests(kind, outcome)).sum();
  }

  /** Counts the cells that appeared or vanished at the source without a write. */
  public long countSourceChanges(SourceChange kind) {
    return tables.stream().flatMap(HistoryTable::streamSourceChanges).filter(kind::equals).count();
  }

  @Override
  public CheckResult check(String tenant, Connection connection, String namespace, Cut cut)
      throws IOException {
    List<HistoryTable> tenantTables =
        tables.stream()
            .filter(table -> table.getName().getNamespaceAsString().equals(tenant))
            .toList();
    if (tenantTables.isEmpty()) {
      throw new IllegalArgumentException("tenant " + tenant + " has no table in this workload");
    }
    CheckResult result = CheckResult.EMPTY;
    for (HistoryTable table : tenantTables) {
      result = result.merge(table.check(connection, namespace, cut, writers.isRunning()));
    }
    return result;
  }

  @Override
  public void close() throws IOException {
    try (writeConnection) {
      writers.stop();
    }
  }
}
