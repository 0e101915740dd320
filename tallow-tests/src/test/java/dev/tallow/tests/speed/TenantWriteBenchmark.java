package dev.tallow.tests.speed;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Futures;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CpuTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * T11: closed-loop writers of 1 kB rows, with all of Tallow at its default intervals or, with
 * {@code -Dbenchmark.stock=true}, on stock HBase.
 */
class TenantWriteBenchmark {
  private static final boolean STOCK = Boolean.getBoolean("benchmark.stock");
  private static final int WRITER_COUNT = 8;
  private static final int TENANT_COUNT = 4;
  private static final Duration PHASE_DURATION =
      Duration.ofSeconds(Long.getLong("benchmark.seconds", 20));
  private static final byte[] FAMILY = {'f'};

  @RegisterExtension static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

  private static ClusterSpec createSpec() {
    ClusterSpec spec =
        new ClusterSpec()
            .withHeap(Role.REGIONSERVER, "4g")
            .withSetting("policy.standby", "false")
            .withSetting("capture.interval", "2s")
            .withSetting("log.seal-interval", "12s");
    return STOCK ? spec.withoutPlugin().withAgents(0).withServers(0) : spec;
  }

  @Test
  void measureWrites() throws IOException {
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      for (int index = 0; index < TENANT_COUNT; index++) {
        TableName name = getTableName(index);
        admin.createNamespace(NamespaceDescriptor.create(name.getNamespaceAsString()).build());
        admin.createTable(
            TableDescriptorBuilder.newBuilder(name)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build());
      }
    }
    measure("cold");
    measure("warm");
  }

  private static TableName getTableName(int index) {
    return TableName.valueOf("tenant" + index % TENANT_COUNT, "data");
  }

  private static void measure(String name) throws IOException {
    double cpuBefore = CpuTimes.getSeconds(FIXTURE.getCluster(), "source-regionserver");
    List<Double> latencies = new ArrayList<>();
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("writer", WRITER_COUNT);
      IntStream.range(0, WRITER_COUNT)
          .mapToObj(index -> executor.submit(() -> writeRows(getTableName(index))))
          .toList()
          .forEach(result -> latencies.addAll(Futures.getUnchecked(result)));
    }
    double cpuSeconds =
        CpuTimes.getSeconds(FIXTURE.getCluster(), "source-regionserver") - cpuBefore;
    Map<Integer, Double> percentiles = Quantiles.percentiles().indexes(50, 99).compute(latencies);
    System.out.printf(
        "BENCHMARK %s, %s: %d puts/s, median %.0f us, p99 %.0f us, RegionServer CPU %.0f us per put%n",
        STOCK ? "stock" : "Tallow",
        name,
        latencies.size() / PHASE_DURATION.toSeconds(),
        percentiles.get(50),
        percentiles.get(99),
        1e6 * cpuSeconds / latencies.size());
  }

  /** Returns each put's latency in microseconds. */
  private static List<Double> writeRows(TableName name) throws IOException {
    List<Double> latencies = new ArrayList<>();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long deadline = System.nanoTime() + PHASE_DURATION.toNanos();
    try (Table table = FIXTURE.getConnection(Site.SOURCE).getTable(name)) {
      while (System.nanoTime() < deadline) {
        Put put = new Put(Bytes.toBytes(random.nextLong()));
        for (byte column = 0; column < 10; column++) {
          byte[] value = new byte[100];
          random.nextBytes(value);
          put.addColumn(FAMILY, new byte[] {column}, value);
        }
        long start = System.nanoTime();
        table.put(put);
        latencies.add((System.nanoTime() - start) / 1e3);
      }
    }
    return latencies;
  }
}
