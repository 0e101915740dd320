package dev.tallow.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.SourceComparison;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;

/** Runs the operations of healthy tenants, which must end while another tenant's fault lasts. */
final class BystanderCases {
  private static final Duration TIMEOUT = Duration.ofMinutes(4);
  private static final String SERVER = "remote-server-1";
  private static final byte[] FAMILY = Bytes.toBytes("f");

  private final ClusterFixture fixture;
  private final DevCluster cluster;

  /** An operation that changes its tenant has its own, so that all can run concurrently. */
  private record Tenants(String faulty, String read, String reverted, String promoted) {}

  BystanderCases(ClusterFixture fixture) {
    this.fixture = fixture;
    this.cluster = fixture.getCluster();
  }

  /** The destination's NameNode stops answering as the export loads its first key range. */
  void checkSilentDestination() throws Exception {
    Tenants tenants = createTenants("silent");
    try (StallingProxy proxy = new StallingProxy(cluster.getRepositoryUri(), "getBlockLocations")) {
      String id =
          runCommand(
                  "export %s --latest --to %s/exports/silent --detach",
                  tenants.faulty(), proxy.getUri())
              .path("id")
              .asText();
      await().atMost(TIMEOUT).until(proxy::isSilent);

      runAllOperations(tenants);

      assertThat(runCommand("restores show %s", id).path("state").asText())
          .isNotEqualTo("complete");
      runCommand("restores cancel %s", id);
    }
  }

  /** The server restarts, because it caches keys. */
  void checkUnreadableTenant() throws Exception {
    Tenants tenants = createTenants("keyless");
    String id = runCommand("status %s", tenants.faulty()).at("/tenants/0/id").asText();
    Path key = new Path(cluster.getRepositoryUri() + "/keys/" + id);
    FileSystem hdfs = key.getFileSystem(cluster.loadConfiguration(Site.REMOTE));
    cluster.killNode(SERVER);
    assertThat(hdfs.delete(key, true)).isTrue();
    cluster.startNode(SERVER);
    putRow(Site.SOURCE, tenants.faulty(), "unshipped");

    runAllOperations(tenants);

    assertThat(fixture.runCommand("verify", tenants.faulty()).exitCode()).isOne();
  }

  private Tenants createTenants(String prefix) throws Exception {
    // Loops over all tenants reach the faulty one first.
    List<String> names =
        List.of("_faulty", "_read", "_reverted", "_promoted").stream()
            .map(suffix -> prefix + suffix)
            .toList();
    runConcurrently(
        names.stream().<Callable<Object>>map(name -> () -> createTenant(name)).toList());
    return new Tenants(names.get(0), names.get(1), names.get(2), names.get(3));
  }

  private JsonNode createTenant(String tenant) throws Exception {
    try (Admin admin = fixture.getConnection(Site.SOURCE).getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(tenant).build());
      admin.createTable(
          TableDescriptorBuilder.newBuilder(getTableName(tenant))
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .build());
    }
    putRow(Site.SOURCE, tenant, "first");
    return runCommand("wait %s --time now --consumer standby", tenant);
  }

  private void runAllOperations(Tenants tenants) throws Exception {
    String tenant = tenants.read();
    putRow(Site.SOURCE, tenant, "second");
    runCommand("wait %s --time now --consumer standby", tenant);
    URI exportDirectory = cluster.getRepositoryUri().resolve("/exports/" + tenant);
    runConcurrently(
        List.of(
            () -> runRevertAndHold(tenants.reverted()),
            () -> runPromotion(tenants.promoted()),
            () -> {
              runCommand("backup start %s --incremental --wait", tenant);
              runCommand("backup start %s --full --wait", tenant);
              return runCommand("verify %s --deep", tenant);
            },
            () -> {
              runCommand("restore %s --latest --to-namespace %1$s_copy", tenant);
              assertThat(
                      SourceComparison.requireEqualRows(
                          fixture, getTableName(tenant), tenant + "_copy"))
                  .isEqualTo(2);
              return runCommand("export %s --latest --to %s", tenant, exportDirectory);
            },
            () -> runCommand("restore %s --latest --site source --to-namespace %1$s_back", tenant),
            () -> {
              for (String command :
                  List.of("status", "explain", "backup list", "events --tenant")) {
                runCommand("%s %s", command, tenant);
              }
              runCommand("history %s --table t --row first", tenant);
              return runCommand("drill %s", tenant);
            }));
  }

  private JsonNode runRevertAndHold(String tenant) throws Exception {
    long time = System.currentTimeMillis();
    runCommand("wait %s --time now", tenant);
    putRow(Site.SOURCE, tenant, "mistake");
    runCommand("revert %s --table t --from %d --yes", tenant, time);
    assertThat(hasRow(Site.SOURCE, tenant, "mistake")).isFalse();
    runCommand("hold %s --reason test", tenant);
    return runCommand("release %s", tenant);
  }

  /** The new primary has the last write of the old one, and is backed up. */
  private JsonNode runPromotion(String tenant) throws Exception {
    putRow(Site.SOURCE, tenant, "last");
    runCommand("standby promote %s", tenant);
    assertThat(hasRow(Site.REMOTE, tenant, "last")).isTrue();
    putRow(Site.REMOTE, tenant, "remote");
    return runCommand("wait %s --time now", tenant);
  }

  /** Runs a command that must succeed. No argument may contain a space. */
  @SuppressWarnings("AnnotateFormatMethod")
  private JsonNode runCommand(String format, Object... arguments) throws Exception {
    return fixture.runJson(format.formatted(arguments).split(" "));
  }

  private static void runConcurrently(List<Callable<Object>> tasks) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try {
      for (Future<Object> result : executor.invokeAll(tasks)) {
        result.get();
      }
    } finally {
      executor.shutdown();
    }
  }

  private static TableName getTableName(String tenant) {
    return TableName.valueOf(tenant, "t");
  }

  private void putRow(Site site, String tenant, String row) throws IOException {
    try (Table table = fixture.getConnection(site).getTable(getTableName(tenant))) {
      table.put(new Put(Bytes.toBytes(row)).addColumn(FAMILY, FAMILY, FAMILY));
    }
  }

  private boolean hasRow(Site site, String tenant, String row) throws IOException {
    try (Table table = fixture.getConnection(site).getTable(getTableName(tenant))) {
      return table.exists(new Get(Bytes.toBytes(row)));
    }
  }
}
