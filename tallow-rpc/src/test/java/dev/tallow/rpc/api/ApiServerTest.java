package dev.tallow.rpc.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.core.config.ApiSettings;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.RefusedException;
import dev.tallow.core.work.TaskRunner;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ApiServerTest {
  private final TaskRunner tasks = new TaskRunner();
  private final AtomicInteger changeCount = new AtomicInteger();
  private ApiServer server;
  private String url;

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
                "dry_run"));
    server = new ApiServer("127.0.0.1:0", routes, tasks);
    url = "http://127.0.0.1:" + server.getPort();
  }

  @AfterEach
  void stopServer() {
    server.close();
    tasks.close();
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

  private int post(String path, String contentType, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Content-Type", contentType)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .build()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }

  private static ApiClient newClient(String urls) {
    return new ApiClient(new Settings(Map.of("api.remote", urls)), ApiSettings.REMOTE_URLS);
  }
}
