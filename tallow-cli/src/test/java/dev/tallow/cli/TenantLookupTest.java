package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.common.config.Settings;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.api.ApiJson;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TenantLookupTest {
  @Test
  void newNamespaceIsExpectedAlthoughTheSourceMissesItsFirstProbes(@TempDir Path directory)
      throws Exception {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer sites = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    sites.createContext(
        "/remote",
        exchange -> sendJson(exchange, Map.of("problems", List.of(), "tenants", List.of())));
    sites.createContext(
        "/source",
        exchange -> {
          if (requestCount.incrementAndGet() <= 6) {
            exchange.close();
          } else {
            sendJson(exchange, List.of("acme"));
          }
        });
    sites.start();
    try {
      String url = "http://127.0.0.1:" + sites.getAddress().getPort();
      Path tokenFile = directory.resolve("token");
      Tokens.writeFile(tokenFile, Tokens.generateToken());
      Settings settings =
          new Settings(
              Map.of(
                  "api.remote",
                  url + "/remote",
                  "api.source",
                  url + "/source",
                  "api.token-file",
                  tokenFile.toString()));

      assertThat(new TenantLookup(settings, "acme").findReport()).isEmpty();
      assertThatThrownBy(new TenantLookup(settings, "amce")::findReport)
          .hasMessageContaining("unknown tenant amce");
    } finally {
      sites.stop(0);
    }
  }

  private static void sendJson(HttpExchange exchange, Object body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      ApiJson.MAPPER.writeValue(exchange.getResponseBody(), body);
    }
  }
}
