package dev.tallow.tests.speed;

import static dev.tallow.tests.speed.CpuAffinity.pinProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Futures;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.ClusterStatus;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CpuTimes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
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
 * T13: tenants' puts of 1 kB rows on one RegionServer, first at a fixed rate and then in a closed
 * loop. {@code benchmark.mode} is {@code stock}, {@code plugin} (no agent or server), {@code
 * tallow}, or {@code colocated}. Except in the last, the source's HBase and HDFS and the writers
 * have half of the CPUs, and all other processes the other half.
 */
class TenantWriteBenchmark {
  private static final String MODE = System.getProperty("benchmark.mode", "tallow");
  private static final boolean HAS_AGENT = MODE.equals("tallow") || MODE.equals("colocated");
  private static final int WRITER_COUNT = 8;
  private static final int TENANT_COUNT = 4;

  /** Four times the log rate of one RegionServer of the reference site. */
  private static final int PUTS_PER_SECOND = Integer.getInteger("benchmark.rate", 2000);

  /** A multiple of the seal interval, so that each phase contains the same background work. */
  private static final Duration PHASE_DURATION =
      Duration.ofSeconds(Long.getLong("benchmark.seconds", 12));

  private static final byte[] FAMILY = {'f'};

  @RegisterExtension static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

  private static ClusterSpec createSpec() {
    assertThat(MODE).as("benchmark.mode").isIn("stock", "plugin", "tallow", "colocated");
    ClusterSpec spec =
        new ClusterSpec()
            .withHeap(Role.REGIONSERVER, "4g")
            .withHeap(Role.AGENT, "2g")
            .withAgents(HAS_AGENT ? 1 : 0)
            .withServers(HAS_AGENT ? 1 : 0)
            .withSetting("log.cap", "20GB")
            .withSetting("policy.standby", "false")
            .withSetting("log.seal-interval", "12s");
    return MODE.equals("stock") ? spec.withoutPlugin() : spec;
  }

  @Test
  void measureWrites() throws IOException, InterruptedException {
    List<String> tenants = new ArrayList<>();
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      for (int index = 0; index < TENANT_COUNT; index++) {
        TableName name = getTableName(index);
        tenants.add(name.getNamespaceAsString());
        admin.createNamespace(NamespaceDescriptor.create(name.getNamespaceAsString()).build());
        admin.createTable(
            TableDescriptorBuilder.newBuilder(name)
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build());
      }
    }
    if (!MODE.equals("colocated")) {
      pinProcesses();
    }
    measureWrites("cold", 0);
    measureWrites("warm-up", 0);
    measureWrites("fixed rate", WRITER_COUNT * 1_000_000_000L / PUTS_PER_SECOND);
    measureWrites("closed loop", 0);
    if (HAS_AGENT) {
      long end = System.currentTimeMillis();
      TallowCli cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
      assertThat(cli.getStatus().values())
          .as("tenants whose capture kept up with the writers")
          .filteredOn(tenant -> tenant.restorableTo() > end - 30_000)
          .map(TallowCli.TenantStatus::name)
          .containsAll(tenants);
    }
  }

  private static void pinProcesses() throws IOException {
    int cpuCount = Runtime.getRuntime().availableProcessors();
    String tenantCpus = "0-" + (cpuCount / 2 - 1);
    String otherCpus = cpuCount / 2 + "-" + (cpuCount - 1);
    pinProcess(ProcessHandle.current().pid(), tenantCpus);
    for (ClusterStatus.NodeStatus node : FIXTURE.getCluster().listNodes()) {
      boolean servesTenants =
          node.name().matches("source-(zookeeper|namenode|datanode|master|regionserver).*");
      pinProcess(node.pid(), servesTenants ? tenantCpus : otherCpus);
    }
  }

  private static TableName getTableName(int index) {
    return TableName.valueOf("tenant" + index % TENANT_COUNT, "data");
  }

  private static void measureWrites(String phase, long intervalNanos) throws IOException {
    double cpuBefore = CpuTimes.getSeconds(FIXTURE.getCluster(), "source-regionserver");
    List<Double> latencies = new ArrayList<>();
    long start = System.nanoTime();
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("writer", WRITER_COUNT);
      IntStream.range(0, WRITER_COUNT)
          .mapToObj(
              index ->
                  executor.submit(
                      () ->
                          writeRows(
                              getTableName(index),
                              start + intervalNanos * index / WRITER_COUNT,
                              intervalNanos)))
          .toList()
          .forEach(result -> latencies.addAll(Futures.getUnchecked(result)));
    }
    double cpuSeconds =
        CpuTimes.getSeconds(FIXTURE.getCluster(), "source-regionserver") - cpuBefore;
    Map<Integer, Double> quantiles =
        Quantiles.scale(1000).indexes(500, 990, 999).compute(latencies);
    System.out.printf(
        "BENCHMARK %s, %s: %d puts/s; p50 %.0f, p99 %.0f, p99.9 %.0f, RegionServer CPU %.0f us%n",
        MODE,
        phase,
        latencies.size() / PHASE_DURATION.toSeconds(),
        quantiles.get(500),
        quantiles.get(990),
        quantiles.get(999),
        1e6 * cpuSeconds / latencies.size());
  }

  /**
   * Starts a put every {@code intervalNanos}, or when the previous one returns if that is later.
   * Returns each put's duration in microseconds.
   */
  private static List<Double> writeRows(TableName name, long firstStart, long intervalNanos)
      throws IOException {
    List<Double> latencies = new ArrayList<>();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long deadline = firstStart + PHASE_DURATION.toNanos();
    try (Table table = FIXTURE.getConnection(Site.SOURCE).getTable(name)) {
      while (System.nanoTime() < deadline) {
        Put put = new Put(Bytes.toBytes(random.nextLong()));
        for (byte column = 0; column < 10; column++) {
          byte[] value = new byte[100];
          random.nextBytes(value);
          put.addColumn(FAMILY, new byte[] {column}, value);
        }
        LockSupport.parkNanos(firstStart + intervalNanos * latencies.size() - System.nanoTime());
        long start = System.nanoTime();
        table.put(put);
        latencies.add((System.nanoTime() - start) / 1e3);
      }
    }
    return latencies;
  }
}
