package dev.tallow.rpc.api;

import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpsConfigurator;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Settings;
import dev.tallow.common.work.TaskRunner;
import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.CertificateUtils;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;

/** HTTPS for the API. Tokens leave a host unencrypted only with {@code api.allow-plaintext}. */
final class ApiTls {
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

  private ApiTls() {}

  /** Refuses plain HTTP on {@code host}, which {@code key} names, unless it is loopback. */
  static void checkPlaintext(Settings settings, String key, String host) {
    String literal = host.replaceAll("[\\[\\]]", "");
    boolean isLoopback =
        host.equalsIgnoreCase("localhost")
            || (InetAddresses.isInetAddress(literal)
                && InetAddresses.forString(literal).isLoopbackAddress());
    if (!isLoopback && !settings.get(ApiSettings.ALLOW_PLAINTEXT)) {
      throw new ConfigException(
          "%s names %s, which is not loopback, without HTTPS; set api.tls-certificate and api.tls-key, and use https:// URLs (docs/security.md)"
              .formatted(key, host));
    }
  }

  /** Loads the certificate, and reloads it periodically so that it can be renewed. */
  static HttpsConfigurator loadConfigurator(Settings settings, TaskRunner tasks) {
    File certificate = new File(settings.get(ApiSettings.TLS_CERTIFICATE));
    File key = new File(settings.get(ApiSettings.TLS_KEY));
    AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
    Runnable load =
        () -> {
          try {
            keyManager.updateIdentityCredentials(certificate, key);
          } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
            throw new ConfigException(
                "cannot load api.tls-certificate %s and api.tls-key %s; expected PEM files, the key in PKCS #8: %s"
                    .formatted(certificate, key, e));
          }
        };
    load.run();
    tasks.repeat("api-certificate", () -> RELOAD_INTERVAL, load::run);
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[] {keyManager}, null, null);
      return new HttpsConfigurator(context);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM has no TLS provider", e);
    }
  }

  /** Returns a factory that trusts exactly the certificates in {@code files}. */
  static SSLSocketFactory loadSocketFactory(List<String> files) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (String file : files) {
        try (InputStream input = Files.newInputStream(Path.of(file))) {
          for (X509Certificate certificate : CertificateUtils.getX509Certificates(input)) {
            store.setCertificateEntry("trusted-" + store.size(), certificate);
          }
        }
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException | IOException e) {
      throw new ConfigException(
          "cannot load api.tls-trust " + files + "; expected PEM certificates: " + e);
    }
  }
}
