package dev.tallow.rpc.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.KeyRange;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.link.Certificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiServerTest {
  private final TaskRunner tasks = new TaskRunner();
  private final AtomicInteger changeCount = new AtomicInteger();
  private ApiServer server;
  private String url;
  private Storage storage;
  private final Map<String, String> configuration = new HashMap<>();
  @TempDir Path directory;

  record Change(String tenantName, Instant time) {}

  @BeforeEach
  void startServer() throws IOException {
    List<Route> routes =
        List.of(
            Route.ofGet(
                "/v1/echo/{name}",
                request -> new Change(request.getParameter("name"), Instant.EPOCH)),
            Route.ofGet(
                "/v1/refuse",
                request -> {
                  throw new RefusedException("not now");
                }),
            Route.ofPost(
                    "/v1/change",
                    request -> {
                      Change change = request.parseBody(Change.class);
                      changeCount.incrementAndGet();
                      return change;
                    },
                    "dry_run")
                .withBody(),
            Route.ofPost("/v1/erase", request -> changeCount.incrementAndGet(), "dry_run"));
    Tokens.generateFiles(directory.resolve("token"), directory.resolve("source"));
    configuration.put("api.listen", "127.0.0.1:0");
    configuration.put("api.token-file", directory.resolve("token").toString());
    storage = Storages.open(new FileObjectStore(directory.resolve("store")));
    server = newServer(routes);
    url = "http://127.0.0.1:" + server.getPort();
  }

  @AfterEach
  void stopServer() {
    server.close();
    tasks.close();
  }

  @Test
  void missingRequiredParameterIsBadInput() {
    assertThatThrownBy(() -> new ApiRequest(Map.of(), new byte[0], null).getParameter("to"))
        .isInstanceOfSatisfying(
            ApiException.class,
            e -> assertThat(e.getStatusCode()).isEqualTo(ApiException.BAD_REQUEST))
        .hasMessageContaining("to is required");
  }

  @Test
  void unreadResponsesHaveALimitAndATimeout() throws Exception {
    Change large = new Change("x".repeat(15 << 20), Instant.EPOCH);
    try (ApiServer busy =
            newServer(
                List.of(
                    Route.ofGet("/v1/large", request -> large).withAccess(Route.Access.PUBLIC)));
        Closer sockets = Closer.create()) {
      List<String> statusLines = new ArrayList<>();
      for (int count = 0; count < 5; count++) {
        Socket socket = sockets.register(new Socket());
        socket.setReceiveBufferSize(4_096);
        socket.connect(new InetSocketAddress("127.0.0.1", busy.getPort()));
        socket
            .getOutputStream()
            .write("GET /v1/large HTTP/1.1\r\nHost: test\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        statusLines.add(new String(socket.getInputStream().readNBytes(12), StandardCharsets.UTF_8));
      }
      assertThat(statusLines).endsWith("HTTP/1.1 200", "HTTP/1.1 503");

      ApiClient client = newClient("http://127.0.0.1:" + busy.getPort());
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInterval(Duration.ofSeconds(2))
          .ignoreExceptions()
          .until(() -> client.get("/v1/large", Change.class).equals(large));
    }
  }

  @Test
  void pathParameterStaysText() throws Exception {
    String name = "a/../b?c=d e+\u00e9%";

    assertThat(newClient(url).get(ApiClient.formatPath("/v1/echo/%s", name), Change.class))
        .isEqualTo(new Change(name, Instant.EPOCH));
  }

  @Test
  void clientSkipsAProcessThatAcceptsConnectionsAndNeverAnswers() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      ApiClient client = newClient("http://127.0.0.1:" + silent.getLocalPort() + "," + url);
      Change change = new Change("acme", Instant.ofEpochMilli(5));

      assertThat(client.post("/v1/change", change, ApiClient.DEFAULT_TIMEOUT, Change.class))
          .isEqualTo(change);
      assertThat(changeCount).hasValue(1);
    }
  }

  @Test
  void readContinuesOnAnotherProcessWhenItsOwnHasStopped() throws Exception {
    ApiClient client;
    try (ApiServer first =
        newServer(
            List.of(
                Route.ofGet("/v1/echo/{name}", request -> new Change("first", Instant.EPOCH))))) {
      client = newClient("http://127.0.0.1:" + first.getPort() + "," + url);
      client.get("/v1/echo/second", Change.class);
    }
    assertThat(client.get("/v1/echo/second", Change.class).tenantName()).isEqualTo("second");
  }

  /** Starts a server that answers each path with the JSON of {@code responder}'s result. */
  private static HttpServer startStub(Function<String, Object> responder) throws IOException {
    HttpServer stub = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    stub.createContext(
        "/",
        exchange -> {
          try (exchange) {
            Object response = responder.apply(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(200, 0);
            ApiJson.MAPPER.writeValue(exchange.getResponseBody(), response);
          }
        });
    stub.start();
    return stub;
  }

  @Test
  void readContinuesOnAnotherProcessWhenItsOwnHasPaused() throws Exception {
    Semaphore responsePermits = new Semaphore(2);
    HttpServer first =
        startStub(
            path -> {
              responsePermits.acquireUninterruptibly();
              return path.equals("/v1/health")
                  ? Map.of("format", DocumentFormat.VERSION)
                  : new Change("first", Instant.EPOCH);
            });
    try {
      ApiClient client = newClient("http://127.0.0.1:" + first.getAddress().getPort() + "," + url);
      // The probe and this read use up responsePermits.
      client.get("/v1/echo/second", Change.class);

      assertThat(client.get("/v1/echo/second", Change.class).tenantName()).isEqualTo("second");
    } finally {
      responsePermits.release(Short.MAX_VALUE);
      first.stop(0);
    }
  }

  @Test
  void processOfAnOlderFormatIsSelectedOnlyIfNoOtherAnswers() throws Exception {
    HttpServer older = startStub(path -> new Change("older", Instant.EPOCH));
    try {
      String olderUrl = "http://127.0.0.1:" + older.getAddress().getPort();

      assertThat(newClient(olderUrl + "," + url).get("/v1/echo/current", Change.class).tenantName())
          .isEqualTo("current");
      assertThat(newClient(olderUrl).get("/v1/echo/current", Change.class).tenantName())
          .isEqualTo("older");
    } finally {
      older.stop(0);
    }
  }

  @Test
  void slowProcessIsSelectedOnlyIfNoOtherAnswers() throws Exception {
    Route echo = Route.ofGet("/v1/echo/{name}", request -> new Change("slow", Instant.EPOCH));
    try (ApiServer slow = newServer(List.of(echo))) {
      slow.setSlowCheck(() -> true);
      String slowUrl = "http://127.0.0.1:" + slow.getPort();

      assertThat(newClient(slowUrl + "," + url).get("/v1/echo/fast", Change.class).tenantName())
          .isEqualTo("fast");
      assertThat(newClient(slowUrl).get("/v1/echo/fast", Change.class).tenantName())
          .isEqualTo("slow");
    }
  }

  @Test
  void refusalKeepsItsMessage() {
    assertThatThrownBy(() -> newClient(url).get("/v1/refuse", Change.class))
        .hasMessage("not now")
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getStatusCode()).isEqualTo(ApiException.REFUSED));
  }

  @Test
  void invalidChangesAreRefusedBeforeTheHandlerActs() throws Exception {
    assertThat(post("/v1/change?dryrun=true", "application/json", "{}")).isEqualTo(400);
    assertThat(post("/v1/change", "application/json", "{\"tenantname\":\"acme\"}")).isEqualTo(400);
    assertThat(post("/v1/change", "application/json", "{\"time\":\"noon\"}")).isEqualTo(400);
    assertThat(post("/v1/change", "text/plain", "{}")).isEqualTo(415);
    assertThat(post("/v1/change", "application/json", " ".repeat(70_000))).isEqualTo(413);
    assertThat(changeCount).hasValue(0);
  }

  @Test
  void bodyThatTheRouteWouldIgnoreIsRefused() throws Exception {
    for (String body : List.of("{\"dry_run\":true}", "dry_run=true", "[]", "{} {\"a\":1}")) {
      assertThat(post("/v1/erase", "application/json", body)).as(body).isEqualTo(400);
    }
    assertThat(post("/v1/erase?dry_run&dry_run=false", "application/json", "")).isEqualTo(400);
    assertThat(changeCount).hasValue(0);

    assertThat(post("/v1/erase", "application/json", "")).isEqualTo(200);
    assertThat(post("/v1/erase", "application/json", "{ }")).isEqualTo(200);
  }

  @Test
  void auditLogHasTheParametersOfAPaddedRequest() throws Exception {
    String path = "/v1/change?" + "&".repeat(3000) + "dry_run=false";
    String body = " ".repeat(3000) + "{\"tenant_name\":\"acme\"}";
    assertThat(post(path, "application/json", body)).isEqualTo(200);

    AuditView entry = newClient(url).get("/v1/audit", AuditView[].class)[0];
    assertThat(entry.request()).endsWith("dry_run=false");
    assertThat(entry.body()).contains("acme");
  }

  @Test
  void onlyOperatorsMakeChangesAndTheAuditLogNamesEachActor() throws Exception {
    String viewer = createToken("grafana", Actor.Role.VIEWER, null);
    String tenant = createToken("acme", Actor.Role.TENANT, new TenantId("acme", 1));
    String operator = createToken("alice", Actor.Role.OPERATOR, null);

    assertThat(requestChange(Tokens.generateToken())).isEqualTo(401);
    for (String token :
        List.of(viewer, tenant, readToken("source"), Tokens.toSourceForm(operator))) {
      assertThat(requestChange(token)).isEqualTo(403);
    }
    assertThat(changeCount).hasValue(0);
    assertThat(newClient(url, readToken("source")).get("/v1/echo/a", Change.class).tenantName())
        .isEqualTo("a");
    assertThatThrownBy(() -> newClient(url, viewer).get("/v1/audit", AuditView[].class))
        .hasMessageContaining("does not permit");
    assertThat(requestChange(operator)).isEqualTo(200);
    newClient(url)
        .post("/v1/tokens/alice/revoke", Map.of(), ApiClient.DEFAULT_TIMEOUT, TokenView.class);
    assertThat(requestChange(operator)).isEqualTo(401);

    assertThat(newClient(url).get("/v1/audit", AuditView[].class))
        .filteredOn(entry -> entry.request().equals("POST /v1/change"))
        .extracting(entry -> entry.actor() + " " + entry.statusCode())
        .containsExactlyInAnyOrder(
            "grafana 403", "acme 403", "source:installation 403", "source:alice 403", "alice 200");
  }

  @Test
  void onlyAViewerSeesNoRowKey() throws Exception {
    String rows = new KeyRange(new byte[] {1}, new byte[] {2}).toString();
    String path = ApiClient.formatPath("/v1/echo/%s", "rows " + rows + " differ");

    assertThat(
            newClient(url, createToken("grafana", Actor.Role.VIEWER, null)).get(path, Change.class))
        .isEqualTo(new Change("rows ROW differ", Instant.EPOCH));
    assertThat(newClient(url).get(path, Change.class).tenantName()).contains(rows);
  }

  @Test
  void changeIsNotExecutedUnlessItIsAudited() throws Exception {
    Files.createDirectories(directory.resolve("store/access"));
    Files.createFile(directory.resolve("store/access/audit"));

    assertThat(requestChange(readToken("token"))).isGreaterThanOrEqualTo(500);
    assertThat(changeCount).hasValue(0);
  }

  @Test
  void plaintextIsRefusedBeyondLoopback() {
    Settings defaults = new Settings(Map.of());

    ApiTls.checkPlaintext(defaults, "api.listen", "[::1]");
    assertThatThrownBy(() -> ApiTls.checkPlaintext(defaults, "api.listen", "0.0.0.0"))
        .hasMessageContaining("api.tls-certificate");
    assertThatThrownBy(() -> newClient("http://host.invalid:7421"))
        .hasMessageContaining("not loopback");
  }

  @Test
  void httpsClientAcceptsOnlyATrustedCertificate() throws Exception {
    Certificates.generateApiCertificate(directory, "served", List.of("127.0.0.1"));
    Certificates.generateApiCertificate(directory, "other", List.of("127.0.0.1"));
    configuration.put("api.tls-certificate", directory.resolve("served.pem").toString());
    configuration.put("api.tls-key", directory.resolve("served.key").toString());
    try (ApiServer secure = newServer(List.of())) {
      String secureUrl = "https://127.0.0.1:" + secure.getPort();

      configuration.put("api.tls-trust", directory.resolve("served.pem").toString());
      assertThat(newClient(secureUrl).get("/v1/tokens", TokenView[].class)).isEmpty();
      configuration.put("api.tls-trust", directory.resolve("other.pem").toString());
      assertThatThrownBy(() -> newClient(secureUrl).get("/v1/tokens", TokenView[].class))
          .hasMessageContaining("PKIX");
    }
  }

  private String createToken(String name, Actor.Role role, TenantId tenant) throws Exception {
    String token = Tokens.generateToken();
    newClient(url)
        .post(
            "/v1/tokens",
            new TokenView.Request(name, role, tenant, Tokens.computeHash(token)),
            ApiClient.DEFAULT_TIMEOUT,
            TokenView.class);
    return token;
  }

  private int requestChange(String token) throws Exception {
    try {
      newClient(url, token).post("/v1/change", Map.of(), ApiClient.DEFAULT_TIMEOUT, Change.class);
      return 200;
    } catch (ApiException e) {
      return e.getStatusCode();
    }
  }

  private int post(String path, String contentType, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Content-Type", contentType)
            .header("Authorization", "Bearer " + readToken("token"))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .build()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private ApiServer newServer(List<Route> routes) throws IOException {
    Settings settings = new Settings(configuration);
    return new ApiServer(
        settings,
        routes,
        AccessControl.ofServer(() -> settings, storage, InstantSource.system()),
        tasks);
  }

  private String readToken(String fileName) throws IOException {
    return Files.readString(directory.resolve(fileName)).strip();
  }

  private ApiClient newClient(String urls) throws IOException {
    return newClient(urls, readToken("token"));
  }

  private ApiClient newClient(String urls, String token) {
    configuration.put("api.remote", urls);
    return new ApiClient(new Settings(configuration), ApiSettings.REMOTE_URLS, token);
  }
}
