package dev.tallow.rpc.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateDirectoryTest {
  @TempDir Path directory;

  @Test
  void rotationStepsRunOnlyInOrderAndGiveAnAgentNoServerKey() throws IOException {
    CertificateDirectory host = generateSet("host");
    CertificateDirectory next = generateSet("next");
    Files.delete(host.path().resolve("server.key"));

    assertThatThrownBy(() -> host.replaceIdentities(next.path()))
        .hasMessageContaining("certificates trust");
    host.trustAuthorities(next.path());
    assertThat(host.readExpiry("agent")).isAfter(Instant.now());
    assertThatThrownBy(() -> host.retainAuthorities(next.path()))
        .hasMessageContaining("certificates activate");
    host.replaceIdentities(next.path());
    host.retainAuthorities(next.path());

    for (String name : List.of("ca.pem", "agent.pem", "agent.key")) {
      assertThat(host.path().resolve(name)).hasSameBinaryContentAs(next.path().resolve(name));
    }
    assertThat(host.listRoles()).containsExactly("agent");
    assertThat(Files.getPosixFilePermissions(host.path().resolve("agent.key")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aCertificateOfAnotherInstallationIsRefused() throws IOException {
    CertificateDirectory host = generateSet("host");
    Files.write(
        host.path().resolve("ca.pem"),
        Files.readAllBytes(generateSet("other").path().resolve("ca.pem")));

    assertThatThrownBy(() -> host.readExpiry("server")).hasMessageContaining("no authority in");
  }

  private CertificateDirectory generateSet(String name) throws IOException {
    Certificates.generate(directory.resolve(name));
    return new CertificateDirectory(directory.resolve(name));
  }
}
