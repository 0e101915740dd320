package dev.tallow.common.objectstore;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The responses of a failing S3 server or network, which a real server cannot be made to give. */
class S3FaultTest {
  private static final String CONTENT = "0123456789";
  private static final HttpHandler NO_RESPONSE = exchange -> {};

  @TempDir private Path directory;
  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private final CountDownLatch testEnded = new CountDownLatch(1);
  private HttpServer server;

  /** Opens a store whose server gives {@code responses} in order, and then repeats the last. */
  private ObjectStore openStore(HttpHandler... responses) throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            requests.add(exchange.getRequestHeaders());
            exchange.getResponseHeaders().set("Connection", "close");
            responses[Math.min(requests.size(), responses.length) - 1].handle(exchange);
          }
        });
    server.setExecutor(task -> new Thread(task).start());
    server.start();
    return connectStore(server.getAddress().getPort());
  }

  private ObjectStore connectStore(int port) throws IOException {
    Path credentials =
        Files.writeString(
            directory.resolve("credentials"),
            "[default]\naws_access_key_id=key\naws_secret_access_key=secret\n");
    return new S3ObjectStore(
        URI.create("s3://bucket"),
        new Settings(
            Map.of(
                "repository.s3.endpoint",
                "http://127.0.0.1:" + port,
                "repository.s3.region",
                "us-east-1",
                "repository.s3.credentials-file",
                credentials.toString())));
  }

  @AfterEach
  void stopServer() {
    testEnded.countDown();
    if (server != null) {
      server.stop(0);
    }
  }

  /** The SDK would repeat each hung request after 30 s. */
  @Test
  @Timeout(25)
  void hungRequestsOfAGroupCommitAreHedged() throws IOException {
    HttpHandler hang = exchange -> Uninterruptibles.awaitUninterruptibly(testEnded);
    HttpHandler content = sendBody(200, CONTENT);
    HttpHandler exists = sendBody(412, "<Error><Code>PreconditionFailed</Code></Error>");
    HttpHandler listing =
        sendBody(200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
    ObjectStore store =
        openStore(hang, exists, content, hang, listing, hang, content, hang, content);
    byte[] bytes = CONTENT.getBytes(StandardCharsets.UTF_8);

    // The hung request has stored the pack, so its hedge finds the name taken.
    assertThat(store.create("group-packs/log/shared-0-1", bytes)).isTrue();
    assertThat(store.list("groups/log")).isEmpty();
    assertThat(store.read("groups/log/0000000000000001.commit")).isEqualTo(bytes);
    assertThat(store.readUpTo("group-packs/log/shared-0-1", 0, 0)).isEmpty();
  }

  private static HttpHandler sendBody(int status, String body) {
    return sendPrefix(status, body, body.length());
  }

  /** Announces all of {@code body}, and closes the connection after {@code sentLength} bytes. */
  private static HttpHandler sendPrefix(int status, String body, int sentLength) {
    return exchange -> {
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      if (!body.isEmpty()) {
        exchange.getResponseBody().write(body.getBytes(UTF_8), 0, sentLength);
        exchange.getResponseBody().flush();
      }
    };
  }

  private static HttpHandler sendError(int status, String code) {
    return sendBody(status, "<Error><Code>" + code + "</Code></Error>");
  }

  @Test
  void connectionThatClosesInAnObjectIsNotReportedAsTruncation() throws IOException {
    ObjectStore store = openStore(sendPrefix(200, CONTENT, 4));

    assertThatThrownBy(() -> store.read("part")).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> store.read("part", 0, 10)).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void interruptedDownloadIsRetried() throws IOException {
    ObjectStore store = openStore(sendPrefix(200, CONTENT, 4), sendBody(200, CONTENT));

    assertThat(store.read("part")).asString(UTF_8).isEqualTo(CONTENT);
  }

  @Test
  void connectionThatClosesBeforeAListingIsNotAnEmptyDirectory() throws IOException {
    ObjectStore store = openStore(sendPrefix(200, "<ListBucketResult/>", 0));

    assertThatThrownBy(() -> store.list("catalog")).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void responseWithoutABodyIsNotAnEmptyDirectory() throws IOException {
    ObjectStore store = openStore(sendBody(200, ""));

    assertThatThrownBy(() -> store.list("catalog")).isExactlyInstanceOf(IOException.class);
  }

  @Test
  void missingBucketOrPermissionIsNotAMissingObject() throws IOException {
    ObjectStore store =
        openStore(
            sendError(404, "NoSuchBucket"), sendError(403, "AccessDenied"), sendBody(404, ""));

    for (int index = 0; index < 3; index++) {
      assertThatThrownBy(() -> store.read("part")).isExactlyInstanceOf(IOException.class);
    }
  }

  @Test
  void conflictingCreateIsRetriedUntilItsOutcomeIsKnown() throws IOException {
    ObjectStore store =
        openStore(
            sendError(409, "ConditionalRequestConflict"),
            sendError(412, "PreconditionFailed"),
            sendBody(200, "another writer's content"));

    assertThat(store.create("commit", CONTENT.getBytes(UTF_8))).isFalse();
  }

  @Test
  void createWhoseResponseIsLostRecognizesItsOwnObject() throws IOException {
    ObjectStore store =
        openStore(NO_RESPONSE, sendError(412, "PreconditionFailed"), sendBody(200, CONTENT));

    assertThat(store.create("commit", CONTENT.getBytes(UTF_8))).isTrue();
  }

  @Test
  void uploadsCarryADigestForTheServerToCheck() throws IOException {
    ObjectStore store = openStore(sendBody(200, ""));

    store.create("part", CONTENT.getBytes(UTF_8));
    store.replace("report", CONTENT.getBytes(UTF_8));

    assertThat(requests)
        .extracting(headers -> headers.getFirst("Content-MD5"))
        .containsExactly("eB5eJF1ptWaXm4bijSPyxw==", "eB5eJF1ptWaXm4bijSPyxw==");
  }

  @Test
  void deleteFailsIfItsListingHasNoBody() throws IOException {
    ObjectStore store = openStore(sendBody(200, ""), sendBody(204, ""));

    assertThatThrownBy(() -> store.delete("keys/acme")).hasMessageContaining("no listing");
  }

  @Test
  void uploadThatTheServerStopsReadingIsRetried() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      listener.setSoTimeout(40_000);
      ObjectStore store = connectStore(listener.getLocalPort());
      Thread upload = new Thread(new FutureTask<>(() -> store.create("part", new byte[32 << 20])));
      upload.setDaemon(true);
      upload.start();
      try (Socket stalled = listener.accept()) {
        checkState(stalled.getInputStream().read() == 'P', "the request is no PUT");

        assertThatCode(() -> listener.accept().close()).doesNotThrowAnyException();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void truncatedListingIsRetried(int sentLength) throws IOException {
    String listing =
        "<ListBucketResult><IsTruncated>false</IsTruncated><CommonPrefixes><Prefix>catalog/a/</Prefix></CommonPrefixes></ListBucketResult>";
    ObjectStore store =
        openStore(
            sendPrefix(200, listing, sentLength),
            sendBody(200, listing.substring(0, 30)),
            sendBody(200, listing));

    assertThat(store.list("catalog")).extracting(ObjectStore.Entry::name).containsExactly("a");
  }
}
