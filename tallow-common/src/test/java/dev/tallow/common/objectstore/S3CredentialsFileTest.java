package dev.tallow.common.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tallow.common.config.Settings;
import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3CredentialsFileTest {
  @TempDir Path directory;

  @Test
  void requestsUseRotatedCredentialsAndSurviveAnIncompleteFile() throws IOException {
    List<String> authorizations = new CopyOnWriteArrayList<>();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    try {
      Path file = Files.writeString(directory.resolve("credentials"), formatProfile("FIRST"));
      ObjectStore store =
          new S3ObjectStore(
              URI.create("s3://bucket/prefix"),
              new Settings(
                  Map.of(
                      "repository.s3.credentials-file",
                      file.toString(),
                      "repository.s3.region",
                      "us-east-1",
                      "repository.s3.endpoint",
                      "http://127.0.0.1:" + server.getAddress().getPort())));
      store.deleteObject("a");
      Files.writeString(file, "[default]\n");
      store.deleteObject("b");
      Files.writeString(file, formatProfile("SECOND"));
      store.deleteObject("c");
    } finally {
      server.stop(0);
    }
    assertThat(authorizations)
        .map(header -> header.replaceFirst(".*Credential=(\\w+)/.*", "$1"))
        .containsExactly("FIRST", "FIRST", "SECOND");
  }

  private static String formatProfile(String keyId) {
    return "[default]\naws_access_key_id=" + keyId + "\naws_secret_access_key=secret\n";
  }
}
