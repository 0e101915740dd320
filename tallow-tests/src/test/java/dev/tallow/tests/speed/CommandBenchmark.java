package dev.tallow.tests.speed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.client.TallowCli;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.CpuTimes;
import dev.tallow.tests.harness.ExternalProgram;
import dev.tallow.workload.traffic.Shape;
import dev.tallow.workload.traffic.TrafficPlan;
import dev.tallow.workload.traffic.TrafficWorkload;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * T12: the duration of commands, API calls and the dashboard at the default intervals. Ten tenants
 * write, and the others are namespaces without tables. Prints the median and the maximum of three
 * calls, in milliseconds.
 */
class CommandBenchmark {
  private static final int TENANT_COUNT = Integer.getInteger("benchmark.tenants", 4000);
  private static final int WRITING_TENANT_COUNT = 10;
  private static final int RUN_COUNT = 3;

  /** Selects the measurements by their names. */
  private static final Pattern SELECTION =
      Pattern.compile(System.getProperty("benchmark.select", ""));

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withHeap(Role.AGENT, "2g")
              .withHeap(Role.SERVER, "2g")
              .withHeap(Role.NAMENODE, "2g")
              .withSetting("repository.maintenance-interval", "1m")
              .withSetting("capture.interval", "200ms")
              .withSetting("log.seal-interval", "12s"));

  private final TallowCli cli = new TallowCli(FIXTURE.getCluster().getConfigFile());
  private final HttpClient http = HttpClient.newHttpClient();

  @FunctionalInterface
  private interface Call {
    void run(int runIndex) throws IOException, InterruptedException;
  }

  /** Does a run's untimed set-up, and returns its command line. */
  @FunctionalInterface
  private interface CommandSupplier {
    String prepareCommand(int runIndex) throws IOException, InterruptedException;
  }

  @Test
  void measureCommands() throws Exception {
    try (TrafficWorkload traffic =
        new TrafficWorkload(
            FIXTURE.getConnection(Site.SOURCE),
            TrafficPlan.of(WRITING_TENANT_COUNT, List.of(Shape.JSON), 100_000, 1))) {
      traffic.start();
      // An agent baselines 32 tenants per two capture passes, so the set-up uses a short interval.
      createTenants();
      FIXTURE.getCluster().updateSetting("capture.interval", "2s");
      measureBackgroundCpu();
      String backup = cli.listBackups("tenant000").get(0).id();
      for (String command : listReads(backup)) {
        measureCommand(command);
      }
      measureApi(backup);
      for (String command : listChanges()) {
        measureCommand(command);
      }
    }
    measureDeletions();
    measureInstallation();
    measureCommand("standby failback tenant00+");
  }

  private void measureDeletions() throws IOException, InterruptedException {
    measureCommand(
        "backup cancel", runIndex -> "backup cancel " + cli.startResendingFull("tenant009").id());
    measureCommand(
        "backup expire", runIndex -> "backup expire " + cli.runIncremental("tenant009").id());
    measureCommand("tenant erase", runIndex -> "tenant erase " + dropTenant(runIndex));
  }

  /** Drops a tenant that no other command changes, and returns its name once it can be erased. */
  private String dropTenant(int runIndex) throws IOException {
    String tenant = "tenant00" + (2 * RUN_COUNT + runIndex);
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      for (TableName table : admin.listTableNamesByNamespace(tenant)) {
        admin.disableTable(table);
        admin.deleteTable(table);
      }
      admin.deleteNamespace(tenant);
    }
    await()
        .atMost(Duration.ofMinutes(5))
        .until(() -> FIXTURE.runCommand("tenant", "erase", tenant, "--dry-run").exitCode() == 0);
    return tenant;
  }

  private void measureInstallation() throws IOException, InterruptedException {
    Path directory = FIXTURE.getCluster().getDirectory();
    measure(
        "init",
        runIndex ->
            new TallowCli(directory.resolve("init" + runIndex + "/tallow.yaml")).runJson("init"));
    for (String command :
        List.of(
            "certificates generate %s/certificates#",
            "certificates trust %s/certificates#",
            "plugin enable",
            "uninstall --dry-run",
            "keys rotate",
            "keys export %s/keys#",
            "keys import %s/keys#")) {
      measureCommand(command.formatted(directory));
    }
    measureCommand(
        "keys retire",
        runIndex -> {
          cli.runJson("keys", "rotate");
          return "keys retire";
        });
  }

  private void createTenants() throws IOException {
    long start = System.nanoTime();
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      for (int index = WRITING_TENANT_COUNT; index < TENANT_COUNT; index++) {
        admin.createNamespaceAsync(NamespaceDescriptor.create("idle" + index).build());
      }
    }
    System.out.printf("BENCHMARK created: %.0f s%n", (System.nanoTime() - start) / 1e9);
    await()
        .atMost(Duration.ofSeconds(Long.getLong("benchmark.timeout-seconds", 1200)))
        .pollInterval(Duration.ofSeconds(3))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> countProtectedTenants() >= TENANT_COUNT);
    System.out.printf(
        "BENCHMARK %d tenants protected: %.0f s%n",
        TENANT_COUNT, (System.nanoTime() - start) / 1e9);
  }

  private long countProtectedTenants() throws IOException, InterruptedException {
    Collection<TallowCli.TenantStatus> tenants = cli.getStatus().values();
    long restorableCount = tenants.stream().filter(tenant -> tenant.restorableTo() > 0).count();
    long syncedCount = tenants.stream().filter(tenant -> tenant.syncPoint() > 0).count();
    System.out.printf(
        "%s: %d tenants, %d restorable, %d with a standby%n",
        Instant.now(), tenants.size(), restorableCount, syncedCount);
    return Math.min(restorableCount, syncedCount);
  }

  private static void measureBackgroundCpu() throws IOException, InterruptedException {
    Duration period = Duration.ofSeconds(12);
    Map<String, Double> before = new LinkedHashMap<>();
    for (String node :
        List.of("source-agent", "source-namenode", "remote-server", "remote-namenode")) {
      before.put(node, CpuTimes.getSeconds(FIXTURE.getCluster(), node));
    }
    Thread.sleep(period.toMillis());
    for (var node : before.entrySet()) {
      double seconds = CpuTimes.getSeconds(FIXTURE.getCluster(), node.getKey()) - node.getValue();
      System.out.printf("BENCHMARK %s: %.2f cores%n", node.getKey(), seconds / period.toSeconds());
    }
  }

  private static List<String> listReads(String backup) {
    return List.of(
        "status",
        "status tenant000",
        "explain tenant000",
        "events",
        "backup list tenant000",
        "backup show " + backup,
        "backup drops tenant000",
        "restores",
        "verify tenant000 --deep",
        "verify",
        "report",
        "plan --outage 36h",
        "token list",
        "audit",
        "check");
  }

  /** {@code #} stands for the index of the run. */
  private static List<String> listChanges() {
    return List.of(
        "wait tenant000 --time now",
        "backup start tenant000 --incremental",
        "backup start tenant009 --full --wait",
        "restore tenant009 --latest --to-namespace restored#",
        "drill tenant009",
        "token create viewer# --role viewer",
        "token revoke viewer#",
        "hold --all",
        "release --all",
        "tenant pause tenant00#",
        "tenant resume tenant00#",
        "tenant rebaseline tenant00#",
        "tenant remove tenant00#",
        "standby promote tenant00+");
  }

  private void measureCommand(String command) throws IOException, InterruptedException {
    measureCommand(
        command,
        runIndex ->
            command
                .replace("#", Integer.toString(runIndex))
                .replace("+", Integer.toString(RUN_COUNT + runIndex)));
  }

  private void measureCommand(String name, CommandSupplier supplier)
      throws IOException, InterruptedException {
    String[] commands = new String[RUN_COUNT];
    measure(
        name,
        runIndex -> commands[runIndex] = supplier.prepareCommand(runIndex),
        runIndex -> cli.runJson(commands[runIndex].split(" ")));
  }

  private void measureApi(String backup) throws IOException, InterruptedException {
    String url = "http://127.0.0.1:" + FIXTURE.getCluster().getNode("remote-server-1").port();
    String token =
        Files.readString(FIXTURE.getCluster().getDirectory().resolve("operator.token")).strip();
    for (String path :
        List.of(
            "/v1/status",
            "/v1/status?tenant=tenant000",
            "/v1/events",
            "/v1/tenants/tenant000/backups",
            "/v1/backups/" + backup,
            "/v1/tenants/tenant000/timeline",
            "/v1/tenants/tenant000/drops",
            "/v1/restores",
            "/v1/report",
            "/v1/link",
            "/v1/tokens",
            "/v1/audit",
            "/metrics")) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(url + path))
              .header("Authorization", "Bearer " + token)
              .build();
      measure(
          "GET " + path,
          runIndex ->
              assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
                  .isEqualTo(200));
    }
    Path directory = FIXTURE.getCluster().getDirectory();
    measure("browser alone", runIndex -> ExternalProgram.renderPage(directory, "about:blank"));
    measure(
        "dashboard",
        runIndex ->
            assertThat(ExternalProgram.renderPage(directory, url + "/#token=" + token))
                .contains("class=\"badge "));
  }

  private static void measure(String name, Call call) throws IOException, InterruptedException {
    measure(name, runIndex -> {}, call);
  }

  private static void measure(String name, Call setUp, Call call)
      throws IOException, InterruptedException {
    if (!SELECTION.matcher(name).find()) {
      return;
    }
    long[] millis = new long[RUN_COUNT];
    for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
      setUp.run(runIndex);
      long start = System.nanoTime();
      call.run(runIndex);
      millis[runIndex] = (System.nanoTime() - start) / 1_000_000;
    }
    Arrays.sort(millis);
    System.out.printf(
        "BENCHMARK %.28s: %d %d%n", name, millis[RUN_COUNT / 2], millis[RUN_COUNT - 1]);
  }
}
