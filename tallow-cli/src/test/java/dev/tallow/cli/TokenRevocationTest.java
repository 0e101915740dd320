package dev.tallow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.objectstore.FileObjectStore;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.access.Actor;
import dev.tallow.operations.access.Tokens;
import dev.tallow.rpc.api.AccessControl;
import dev.tallow.rpc.api.ApiClient;
import dev.tallow.rpc.api.ApiServer;
import dev.tallow.rpc.api.TokenView;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRevocationTest {
  @TempDir private Path directory;

  @Test
  void creationThatArrivesAfterTheRevocationIsRefused() throws Exception {
    Tokens.writeFile(directory.resolve("token"), Tokens.generateToken());
    try (TaskRunner tasks = new TaskRunner();
        ApiServer first = startSite("first", tasks);
        ApiServer second = startSite("second", tasks)) {
      List<ApiClient> sites = List.of(newClient(first), newClient(second));
      assertThatThrownBy(() -> new TokenRevocation("alice").revokeAt(sites))
          .hasMessageContaining("unknown token alice");
      createToken(sites.get(0));

      assertThat(new TokenRevocation("alice").revokeAt(sites).revoked()).isNotNull();

      assertThatThrownBy(() -> createToken(sites.get(1))).hasMessageContaining("was revoked");
      assertThat(sites.get(1).get("/v1/tokens", TokenView[].class))
          .allMatch(token -> token.revoked() != null);
    }
  }

  private static void createToken(ApiClient site) throws Exception {
    site.post(
        "/v1/tokens",
        new TokenView.Request("alice", Actor.Role.OPERATOR, null, "0".repeat(64)),
        ApiClient.DEFAULT_TIMEOUT,
        TokenView.class);
  }

  private Settings createSettings(String key, String value) {
    return new Settings(
        Map.of("api.token-file", directory.resolve("token").toString(), key, value));
  }

  private ApiServer startSite(String name, TaskRunner tasks) throws IOException {
    Settings settings = createSettings("api.listen", "127.0.0.1:0");
    AccessControl access =
        AccessControl.ofServer(
            () -> settings,
            Storages.open(new FileObjectStore(directory.resolve(name))),
            InstantSource.system());
    return new ApiServer(settings, List.of(), access, tasks);
  }

  private ApiClient newClient(ApiServer site) {
    return new ApiClient(
        createSettings("api.remote", "http://127.0.0.1:" + site.getPort()),
        ApiSettings.REMOTE_URLS);
  }
}
