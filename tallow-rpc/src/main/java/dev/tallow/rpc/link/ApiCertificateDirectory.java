package dev.tallow.rpc.link;

import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.RefusedException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * One host's generated API certificates. Each site's {@code NAME.pem} is both what clients trust
 * and, with its first certificate and {@code NAME.key}, what that site serves.
 */
public record ApiCertificateDirectory(Path path) implements CertificateRotation {
  public static final String SOURCE = "api-source";
  public static final String REMOTE = "api-remote";

  /** Finds the directory of the generated files that {@code api.tls-trust} names. */
  public static ApiCertificateDirectory locateConfigured(Settings settings) {
    return settings.get(ApiSettings.TLS_TRUST).stream()
        .map(file -> Path.of(file).toAbsolutePath())
        .filter(file -> file.endsWith(SOURCE + ".pem") || file.endsWith(REMOTE + ".pem"))
        .map(file -> new ApiCertificateDirectory(Objects.requireNonNull(file.getParent())))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    "api.tls-trust names no certificate that 'tallow init' generated; renew your own by replacing api.tls-certificate and api.tls-key, which are read again every second"));
  }

  /** Lists the hosts of the {@code https} URLs in {@code urls}. */
  public static List<String> listHttpsHosts(Settings settings, Setting<List<String>> urls) {
    try {
      return settings.get(urls).stream()
          .map(URI::create)
          .filter(url -> "https".equalsIgnoreCase(url.getScheme()) && url.getHost() != null)
          .map(url -> url.getHost().replaceAll("[\\[\\]]", ""))
          .distinct()
          .toList();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(urls.key() + " has an invalid URL: " + e.getMessage());
    }
  }

  /** Writes a successor of each of this host's certificates, for the hosts in {@code settings}. */
  public void generateSuccessors(Path next, Settings settings) throws IOException {
    for (String name : listNames()) {
      Setting<List<String>> urls =
          name.equals(SOURCE) ? ApiSettings.SOURCE_URLS : ApiSettings.REMOTE_URLS;
      List<String> hosts = listHttpsHosts(settings, urls);
      if (hosts.isEmpty()) {
        throw new ConfigException(
            urls.key() + " has no https:// URL whose host " + name + ".pem could name");
      }
      Certificates.generateApiCertificate(next, name, hosts);
    }
  }

  @Override
  public void trustAuthorities(Path next) throws IOException {
    for (String name : listNames()) {
      writeUnion(name, readCertificates(path, name), readCertificates(next, name));
    }
  }

  @Override
  public void replaceIdentities(Path next) throws IOException {
    for (String name : listServedNames()) {
      CertificateDirectory.requirePrivateKey(next.resolve(name + ".key"));
      if (!readCertificates(path, name).containsAll(readCertificates(next, name))) {
        throw new RefusedException(
            "%s does not trust %s.pem of %s; run 'tallow certificates trust --api %3$s' on every host first"
                .formatted(path, name, next));
      }
    }
    for (String name : listServedNames()) {
      new CertificateDirectory(path).replaceFile(next, name + ".key");
      writeUnion(name, readCertificates(next, name), readCertificates(path, name));
    }
  }

  @Override
  public void retainAuthorities(Path next) throws IOException {
    for (String name : listServedNames()) {
      if (!readCertificates(path, name).get(0).equals(readCertificates(next, name).get(0))) {
        throw new RefusedException(
            "%s still serves the old %s.pem; run 'tallow certificates activate --api %s' on every host first"
                .formatted(path, name, next));
      }
    }
    for (String name : listNames()) {
      new CertificateDirectory(path).replaceFile(next, name + ".pem");
    }
  }

  private List<String> listNames() {
    return Stream.of(SOURCE, REMOTE)
        .filter(name -> Files.exists(path.resolve(name + ".pem")))
        .toList();
  }

  private List<String> listServedNames() {
    return listNames().stream().filter(name -> Files.exists(path.resolve(name + ".key"))).toList();
  }

  private void writeUnion(String name, List<X509Certificate> first, List<X509Certificate> second)
      throws IOException {
    new CertificateDirectory(path).writeUnion(name + ".pem", first, second);
  }

  private static List<X509Certificate> readCertificates(Path directory, String name)
      throws IOException {
    return CertificateDirectory.readFile(directory.resolve(name + ".pem"));
  }
}
