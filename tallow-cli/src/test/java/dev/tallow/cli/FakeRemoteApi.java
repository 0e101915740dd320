package dev.tallow.cli;

import com.sun.net.httpserver.HttpServer;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.api.ApiException;
import dev.tallow.rpc.api.ApiJson;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs a command against a server whose responses, or {@link ApiException}s, the test supplies. */
final class FakeRemoteApi {
  private FakeRemoteApi() {}

  static int executeCommand(Path directory, Function<URI, Object> responses, String... command)
      throws IOException {
    HttpServer remote = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    remote.createContext(
        "/",
        exchange -> {
          try (exchange) {
            Object body = responses.apply(exchange.getRequestURI());
            if (body instanceof ApiException failure) {
              exchange.sendResponseHeaders(failure.getStatusCode(), 0);
              body = Map.of("error", failure.getMessage());
            } else {
              exchange.sendResponseHeaders(200, 0);
            }
            ApiJson.MAPPER.writeValue(exchange.getResponseBody(), body);
          }
        });
    remote.start();
    try {
      Path token = directory.resolve("token");
      Tokens.writeFile(token, Tokens.generateToken());
      Path config =
          Files.writeString(
              directory.resolve("tallow.yaml"),
              "api.remote: http://127.0.0.1:%d%napi.token-file: %s%n"
                  .formatted(remote.getAddress().getPort(), token));
      String[] arguments =
          Stream.concat(Stream.of(command), Stream.of("--config", config.toString()))
              .toArray(String[]::new);
      return TallowCommand.buildCommandLine(arguments).execute(arguments);
    } finally {
      remote.stop(0);
    }
  }
}
