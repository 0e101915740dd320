package dev.tallow.server.api;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tallow.common.config.Settings;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.access.Tokens;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.rpc.api.AccessControl;
import dev.tallow.rpc.api.ApiServer;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The API while requests for incrementals wait for log that does not arrive. */
class WaitingRequestsTest {
  private static final int API_THREAD_COUNT = 128;
  private static final int REQUEST_COUNT = 140;

  @TempDir private Path directory;
  private final Set<Thread> handlerThreads = ConcurrentHashMap.newKeySet();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** An interrupted handler still writes its audit entry into {@code directory}. */
  @AfterEach
  void waitForHandlers() throws InterruptedException {
    for (Thread thread : handlerThreads) {
      thread.join(Duration.ofMinutes(1).toMillis());
      checkState(!thread.isAlive(), "thread %s did not end", thread);
    }
  }

  @Test
  @ExpectedToFail(
      value = "each waiting request occupies a thread of the API's only pool",
      withExceptions = AssertionError.class)
  void otherRequestsAreAnswered() throws Exception {
    try (TaskRunner tasks = new TaskRunner();
        ApiServer server = startServer(tasks)) {
      URI url = URI.create("http://127.0.0.1:" + server.getPort());
      HttpRequest incremental =
          HttpRequest.newBuilder(url.resolve("/v1/tenants/acme/backups"))
              .header("Content-Type", "application/json")
              .header(
                  "Authorization", "Bearer " + Files.readString(directory.resolve("token")).strip())
              .POST(HttpRequest.BodyPublishers.ofString("{\"type\":\"incremental\"}"))
              .build();
      List<CompletableFuture<?>> responses = new ArrayList<>();
      for (int index = 0; index < REQUEST_COUNT; index++) {
        responses.add(client.sendAsync(incremental, HttpResponse.BodyHandlers.discarding()));
      }
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (handlerThreads.size() < API_THREAD_COUNT && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(50);
      }
      checkState(!handlerThreads.isEmpty(), "no request reached its handler: %s", responses);
      HttpRequest health =
          HttpRequest.newBuilder(url.resolve("/v1/health")).timeout(Duration.ofSeconds(3)).build();

      assertThatCode(() -> client.send(health, HttpResponse.BodyHandlers.discarding()))
          .doesNotThrowAnyException();
    }
  }

  private ApiServer startServer(TaskRunner tasks) throws IOException {
    InstantSource clock = InstantSource.system();
    Storage storage = Storages.open(new FileObjectStore(directory.resolve("repository")));
    Repository repository = new Repository(storage, clock);
    repository.open(new TenantId("acme", 1)).appendSegments(List.of(Segment.ofIdle(0, 1_000)), 0);
    Tokens.generateFiles(directory.resolve("token"), directory.resolve("source"));
    Settings settings =
        new Settings(
            Map.of(
                "api.listen",
                "127.0.0.1:0",
                "api.token-file",
                directory.resolve("token").toString()));
    InstantSource recordingClock =
        () -> {
          handlerThreads.add(Thread.currentThread());
          return clock.instant();
        };
    BackupRoutes routes =
        new BackupRoutes(
            repository, storage, null, new SealRequests(), () -> settings, recordingClock);
    return new ApiServer(
        settings,
        routes.listRoutes(),
        AccessControl.ofServer(() -> settings, storage, clock),
        tasks);
  }
}
