package dev.tallow.tests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SettingsFile;
import dev.tallow.common.model.Event;
import dev.tallow.common.store.Storage;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Installation;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.RepositoryStore;
import dev.tallow.operations.access.Tokens;
import dev.tallow.operations.monitor.Alert;
import dev.tallow.remote.catalog.CatalogChange;
import dev.tallow.remote.catalog.CatalogMachine;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.rpc.api.ApiJson;
import dev.tallow.tests.harness.ClusterFixture;
import dev.tallow.tests.harness.ExternalProgram;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tokens, the audit log, alerts, metrics, the dashboard and the report. Later tests read the
 * outage.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
  private static final int TARGET_SECONDS = 8;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withSetting("monitoring.interval", "500ms")
              .withSetting("alerts.delay", "3s")
              .withSetting("alerts.time-to-cap", "3650d")
              .withSetting("link.timeout", "3s")
              .withSetting("tenants.acme.target", TARGET_SECONDS + "s"));

  private static final String AGENT = "source-agent-1";
  private static final String SERVER = "remote-server-1";
  private static final byte[] FAMILY = Bytes.toBytes("f");
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir Path directory;

  @BeforeAll
  static void createTenants() throws Exception {
    for (String name : List.of("acme", "globex")) {
      createNamespace(name);
      try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
        admin.createTable(
            TableDescriptorBuilder.newBuilder(TableName.valueOf(name, "data"))
                .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
                .build());
      }
      writeRows(name, name.length());
    }
    FIXTURE.runJson("wait", "acme", "--time", "now");
    FIXTURE.runJson("wait", "globex", "--time", "now");
    // Gives both tenants events.
    for (String path : List.of("acme/pause", "acme/resume", "globex/pause", "globex/resume")) {
      assertThat(
              sendRequest(AGENT, readToken("source"), "/v1/tenants/" + path, Map.of()).statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  @Order(1)
  void tenantTokenSeesAndRestoresOnlyItsOwnTenantUntilItIsRevoked() throws Exception {
    String token = createToken("acme-admin", "--tenant", "acme");
    Tokens.writeFile(directory.resolve("token"), token);
    String useToken = "--set=api.token-file=" + directory.resolve("token");
    String otherBackup = readJson("/v1/tenants/globex/backups").at("/0/id").asText();
    String otherJob =
        FIXTURE
            .runJson("restore", "globex", "--latest", "--to-namespace", "copy")
            .get("id")
            .asText();

    JsonNode restore =
        FIXTURE.runJson("restore", "acme", "--latest", "--to-namespace", "copy", useToken);
    assertThat(restore.get("row_count").asInt()).isEqualTo(4);
    assertThat(restore.get("namespace").asText()).matches("restore_[0-9a-f]{24}_copy");
    assertThat(FIXTURE.runJson("status", useToken).get("tenants")).hasSize(1);
    for (String path :
        List.of("/v1/status", "/v1/events", "/v1/remote/report", "/v1/restores", "/v1/report")) {
      assertThat(sendRequest(SERVER, token, path, null).body())
          .as(path)
          .contains("acme")
          .doesNotContain("globex");
    }
    assertThat(sendRequest(AGENT, token, "/v1/status", null).body())
        .contains("acme")
        .doesNotContain("globex");
    for (String path :
        List.of(
            "/v1/status?tenant=globex",
            "/v1/tenants/globex/backups",
            "/v1/tenants/acme@1/drops",
            "/v1/tenants/globex/timeline",
            "/v1/audit",
            "/metrics")) {
      assertThat(sendRequest(SERVER, token, path, null).statusCode()).as(path).isEqualTo(403);
    }
    assertThat(sendRequest(SERVER, token, "/v1/backups/" + otherBackup, null).statusCode())
        .isEqualTo(404);
    assertThat(sendRequest(SERVER, token, "/v1/restores/" + otherJob, null).statusCode())
        .isEqualTo(404);
    assertThat(sendRequest(SERVER, token, "/v1/restores/unknown", null).statusCode())
        .isEqualTo(404);
    Map.of(
            Map.of("tenant", "globex", "latest", true, "to_namespace", "x"), 403,
            Map.of("tenant", "acme", "latest", true, "to_namespace", "x", "site", "source"), 403,
            Map.of("tenant", "acme", "backup", otherBackup, "to_namespace", "x"), 409)
        .forEach(
            (body, expected) ->
                assertThat(sendRequest(SERVER, token, "/v1/restores", body).statusCode())
                    .isEqualTo(expected));
    assertThat(sendRequest(AGENT, token, "/v1/tenants/acme/remove", Map.of()).statusCode())
        .isEqualTo(403);
    assertThat(
            sendRequest(
                    SERVER, readToken("source"), "/v1/backups/" + otherBackup + "/expire", Map.of())
                .statusCode())
        .isEqualTo(403);

    FIXTURE.runJson("token", "revoke", "acme-admin");
    for (String node : List.of(AGENT, SERVER)) {
      assertThat(sendRequest(node, token, "/v1/status", null).statusCode()).isEqualTo(401);
    }
    assertThat(FIXTURE.runJson("token", "list").toString())
        .contains("acme-admin")
        .doesNotContain(token);
  }

  @Test
  @Order(2)
  void outageIsOneAlertPerSiteAndABreachIsDeliveredDuringIt() throws Exception {
    List<String> alerts = new CopyOnWriteArrayList<>();
    HttpServer receiver = startReceiver(alerts);
    DevCluster cluster = FIXTURE.getCluster();
    try {
      cluster.setLinkUp(false);
      Instant outageTime = Instant.now();
      cluster.updateSetting(
          "alerts.webhook", "http://127.0.0.1:" + receiver.getAddress().getPort() + "/");
      waitUntil(
          () -> {
            writeRows("globex", 500);
            return alerts.containsAll(
                List.of("link_down FIRING []", "source_silent FIRING []", "time_to_cap FIRING []"));
          });
      assertThat(readMetrics(SERVER)).contains("tallow_link_up{site=\"remote\"} 0");
      cluster.updateSetting("tenants.globex.log-cap", "100B");
      waitUntil(() -> alerts.contains("cap_breach FIRING [globex]"));
      assertThat(readMetrics(AGENT))
          .contains("tallow_tenant_needs_rebaseline{site=\"source\",tenant=\"globex\"} 1");

      waitUntil(() -> Instant.now().isAfter(outageTime.plusSeconds(TARGET_SECONDS)));
      cluster.killNode(SERVER);
      Instant killTime = Instant.now();
      cluster.updateSetting("tenants.globex.log-cap", "1GB");
      cluster.startNode(SERVER);
      Instant healTime = Instant.now();
      cluster.setLinkUp(true);
      waitUntil(
          () -> alerts.containsAll(List.of("link_down RESOLVED []", "source_silent RESOLVED []")));
      FIXTURE.runJson("wait", "globex", "--time", "now");

      assertThat(alerts)
          .containsOnlyOnce(
              "link_down FIRING []", "cap_breach FIRING [globex]", "source_silent FIRING []");
      JsonNode tenants =
          FIXTURE
              .runJson("report", "--from", killTime.toString(), "--to", healTime.toString())
              .get("tenants");
      assertThat(tenants.get(0).get("name").asText()).isEqualTo("acme");
      assertThat(tenants.findValues("compliance_percent"))
          .extracting(JsonNode::asDouble)
          .containsExactly(0.0, 100.0, 100.0);

      alerts.clear();
      cluster.killNode(AGENT);
      waitUntil(() -> alerts.contains("source_silent FIRING []"));
      cluster.startNode(AGENT);
      waitUntil(() -> alerts.contains("source_silent RESOLVED []"));
      assertThat(alerts).containsOnlyOnce("source_silent FIRING []");
    } finally {
      receiver.stop(0);
    }
  }

  @Test
  @Order(3)
  void auditLogNamesTheActorsAfterTheServerWasKilled() throws Exception {
    assertThat(FIXTURE.runJson("audit"))
        .extracting(
            entry ->
                Stream.of("site", "actor", "status_code", "request")
                    .map(field -> entry.get(field).asText())
                    .collect(Collectors.joining(" ")))
        .contains(
            "remote acme-admin 200 POST /v1/restores",
            "source acme-admin 403 POST /v1/tenants/acme/remove",
            "remote installation 200 POST /v1/tokens/acme-admin/revoke")
        .anyMatch(entry -> entry.matches("remote source:installation 403 POST .*/expire"));
  }

  @Test
  @Order(4)
  void metricsAndAlertRulesPassPromtool() throws Exception {
    Path rules = Installation.getCurrent().home().resolve("config/prometheus");
    String metrics = readMetrics(AGENT) + readMetrics(SERVER);

    assertThat(
            Pattern.compile("tallow_\\w+")
                .matcher(Files.readString(rules.resolve("alerts.yaml")))
                .results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).contains("# TYPE " + name.group() + " "));
    for (String node : List.of(AGENT, SERVER)) {
      ExternalProgram.runCommand(
          directory, readMetrics(node), List.of("promtool", "check", "metrics"));
      String stages = sendRequest(node, readToken("operator"), "/metrics/process", null).body();
      assertThat(stages).contains("# TYPE tallow_log_stage_seconds histogram");
      ExternalProgram.runCommand(directory, stages, List.of("promtool", "check", "metrics"));
    }
    ExternalProgram.runCommand(
        directory,
        "",
        List.of("promtool", "check", "rules", rules.resolve("alerts.yaml").toString()));
    ExternalProgram.runCommand(
        directory,
        "",
        List.of("promtool", "test", "rules", rules.resolve("alerts-test.yaml").toString()));
  }

  @Test
  @Order(5)
  void dashboardShowsTheGapAndKeepsMarkupAsText() throws Exception {
    String markup = "<img src=x>";
    Storage storage = openRepository();
    Repository repository = new Repository(storage, InstantSource.system());
    repository
        .open(repository.findTenant("acme").orElseThrow())
        .recordEvent(Event.of(System.currentTimeMillis(), Event.Type.HOLD, "acme", markup));

    String page =
        ExternalProgram.renderPage(
            directory, getUrl(SERVER) + "/#token=" + createToken("wall", "--role", "viewer"));

    assertThat(page)
        .contains(
            "#tenant=globex",
            "title=\"Gap (Cap breach)",
            "title=\"Full (complete)",
            "title=\"Link down\"")
        .contains("&lt;img src=x&gt;")
        .doesNotContain("<img", "Cannot refresh");
    assertThat(
            ExternalProgram.renderPage(
                directory,
                getUrl(SERVER) + "/#token=" + createToken("acme-wall", "--tenant", "acme")))
        .contains(">acme</h2>", "title=\"Restorable")
        .doesNotContain("globex", "Cannot refresh");
    assertThat(ExternalProgram.renderPage(directory, getUrl(SERVER) + "/"))
        .contains("<form id=\"sign-in\" class=\"card\">")
        .doesNotContain("globex");
  }

  @Test
  @Order(6)
  void fullThatDisprovesTheChainWithdrawsItsCutsRepairsTheStandbyAfterAReleaseAndAlerts()
      throws Exception {
    List<String> alerts = new CopyOnWriteArrayList<>();
    HttpServer receiver = startReceiver(alerts);
    try {
      FIXTURE
          .getCluster()
          .updateSetting(
              "alerts.webhook", "http://127.0.0.1:" + receiver.getAddress().getPort() + "/");
      FIXTURE.runJson("hold", "acme");
      long from = System.currentTimeMillis();
      writeRows("acme", 10);
      String suspect =
          FIXTURE.runJson("backup", "start", "acme", "--incremental", "--wait").get("id").asText();
      removeCellsFromLog("acme", from);
      FIXTURE.runJson("release", "acme");
      assertThat(countStandbyRows("acme")).isEqualTo(4);

      FIXTURE.runJson("backup", "start", "acme", "--full", "--wait");

      assertThat(FIXTURE.runJson("backup", "show", suspect).get("state").asText())
          .isEqualTo("suspect");
      assertThat(
              FIXTURE
                  .runCommand("restore", "acme", "--backup", suspect, "--to-namespace", "suspect")
                  .stderr())
          .contains("--allow-suspect");
      assertThat(
              FIXTURE
                  .runJson(
                      "restore",
                      "acme",
                      "--backup",
                      suspect,
                      "--to-namespace",
                      "suspect",
                      "--allow-suspect")
                  .get("row_count")
                  .asInt())
          .isEqualTo(4);
      waitUntil(
          () -> FIXTURE.runCommand("explain", "acme").stdout().contains("tallow release acme"));
      assertThat(readStandbyRowCount("acme")).isEqualTo(4);
      FIXTURE.runJson("release", "acme");
      assertThat(countStandbyRows("acme")).isEqualTo(14);
      // The incremental and its full.
      assertThat(readMetrics(SERVER))
          .contains("tallow_tenant_suspect_backups{site=\"remote\",tenant=\"acme\"} 2");
      waitUntil(() -> alerts.contains("chain_mismatch FIRING [acme]"));
    } finally {
      receiver.stop(0);
    }
  }

  /** Loses the log after {@code from} without a gap, as a fault of capture would. */
  private static void removeCellsFromLog(String tenant, long from) throws IOException {
    Storage storage = openRepository();
    Repository repository = new Repository(storage, InstantSource.system());
    String directory = repository.open(repository.findTenant(tenant).orElseThrow()).getDirectory();
    storage
        .logs()
        .open(directory + "/catalog", CatalogMachine.INSTANCE)
        .commit(
            state ->
                state.listSegments(from, Long.MAX_VALUE).stream()
                    .<CatalogChange>map(
                        segment ->
                            new CatalogChange.ReplaceLog(
                                segment.from(),
                                segment.to(),
                                List.of(segment.withParts(List.of()))))
                    .toList());
  }

  private static Storage openRepository() throws IOException {
    Settings settings = new SettingsFile(FIXTURE.getCluster().getConfigFile(), Map.of()).get();
    return RepositoryStore.open(settings, FIXTURE.getCluster().loadConfiguration(Site.REMOTE))
        .storage();
  }

  private static int countStandbyRows(String tenant) throws Exception {
    FIXTURE.runJson("wait", tenant, "--time", "now", "--consumer", "standby");
    return readStandbyRowCount(tenant);
  }

  private static int readStandbyRowCount(String tenant) throws Exception {
    try (Table table =
        FIXTURE.getConnection(Site.REMOTE).getTable(TableName.valueOf(tenant, "data"))) {
      return Iterables.size(table.getScanner(FAMILY));
    }
  }

  private static String createToken(String name, String option, String value) throws Exception {
    return FIXTURE.runJson("token", "create", name, option, value).get("token").asText();
  }

  private static String readToken(String name) throws IOException {
    return Files.readString(FIXTURE.getCluster().getDirectory().resolve(name + ".token")).strip();
  }

  private static String readMetrics(String node) throws IOException {
    return sendRequest(node, readToken("operator"), "/metrics", null).body();
  }

  private static JsonNode readJson(String path) throws IOException {
    return ApiJson.MAPPER.readTree(sendRequest(SERVER, readToken("operator"), path, null).body());
  }

  private static String getUrl(String node) {
    return "http://127.0.0.1:" + FIXTURE.getCluster().getNode(node).port();
  }

  /** Sends a POST, or a GET if {@code body} is null. */
  private static HttpResponse<String> sendRequest(
      String node, String token, String path, Object body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(getUrl(node) + path))
            .header("Authorization", "Bearer " + token);
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofString(ApiJson.MAPPER.valueToTree(body).toString()));
    }
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    Awaitility.await().atMost(Duration.ofMinutes(2)).pollInSameThread().until(condition);
  }

  private static void createNamespace(String name) throws IOException {
    try (Admin admin = FIXTURE.getConnection(Site.SOURCE).getAdmin()) {
      admin.createNamespace(NamespaceDescriptor.create(name).build());
    }
  }

  private static void writeRows(String tenant, int rowCount) throws IOException {
    try (Table table =
        FIXTURE.getConnection(Site.SOURCE).getTable(TableName.valueOf(tenant, "data"))) {
      table.put(
          Stream.generate(
                  () ->
                      new Put(Bytes.toBytes(UUID.randomUUID().toString()))
                          .addColumn(FAMILY, FAMILY, FAMILY))
              .limit(rowCount)
              .toList());
    }
  }

  private static HttpServer startReceiver(List<String> alerts) throws IOException {
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          Alert alert = ApiJson.MAPPER.readValue(exchange.getRequestBody(), Alert.class);
          alerts.add(alert.alert() + " " + alert.state() + " " + alert.tenants());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    receiver.start();
    return receiver;
  }
}
