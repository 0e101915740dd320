package dev.tallow.rpc.link;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.work.TaskRunner;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ServerCredentials;
import io.grpc.TlsChannelCredentials;
import io.grpc.TlsServerCredentials;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.function.Supplier;

/** One end's certificates, read from {@code link.tls-directory}. */
final class LinkTls {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);

  private final String role;
  private final AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
  private final AdvancedTlsX509TrustManager trustManager;

  private LinkTls(String role, Settings settings) {
    this.role = role;
    try {
      trustManager = AdvancedTlsX509TrustManager.newBuilder().build();
      reload(settings);
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(e.getMessage() + "");
    }
  }

  /** An agent reads its files for each connection. */
  static ChannelCredentials loadAgentCredentials(Settings settings) {
    if (!settings.get(LinkSettings.TLS)) {
      return InsecureChannelCredentials.create();
    }
    LinkTls tls = new LinkTls(Certificates.AGENT, settings);
    return TlsChannelCredentials.newBuilder()
        .keyManager(tls.keyManager)
        .trustManager(tls.trustManager)
        .build();
  }

  /** A server reads its files again periodically, and keeps the last ones that were readable. */
  static ServerCredentials loadServerCredentials(Supplier<Settings> settings, TaskRunner tasks) {
    if (!settings.get().get(LinkSettings.TLS)) {
      return InsecureServerCredentials.create();
    }
    LinkTls tls = new LinkTls(Certificates.SERVER, settings.get());
    tasks.repeat("link-certificates", () -> RELOAD_INTERVAL, () -> tls.reload(settings.get()));
    return TlsServerCredentials.newBuilder()
        .keyManager(tls.keyManager)
        .trustManager(tls.trustManager)
        .clientAuth(TlsServerCredentials.ClientAuth.REQUIRE)
        .build();
  }

  private void reload(Settings settings) throws IOException {
    Path directory = Path.of(settings.get(LinkSettings.TLS_DIRECTORY));
    try {
      trustManager.updateTrustCredentials(
          directory.resolve(Certificates.AUTHORITY + ".pem").toFile());
      keyManager.updateIdentityCredentials(
          directory.resolve(role + ".pem").toFile(), directory.resolve(role + ".key").toFile());
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new IOException(
          "%s is %s, which needs readable ca.pem, %s.pem and %s.key files (docs/security.md describes them): %s"
              .formatted(LinkSettings.TLS_DIRECTORY.key(), directory, role, role, e),
          e);
    }
  }
}
