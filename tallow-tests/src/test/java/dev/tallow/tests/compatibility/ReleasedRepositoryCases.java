package dev.tallow.tests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

/** A repository that an earlier release wrote restores the same cells. Never regenerate one. */
abstract class ReleasedRepositoryCases {
  static final String TENANT = "acme";

  private final ClusterFixture fixture;
  private final Path released;

  ReleasedRepositoryCases(ClusterFixture fixture, String name) {
    this.fixture = fixture;
    released = getDirectory(name);
  }

  private static Path getDirectory(String name) {
    return Path.of("src/test/released", name).toAbsolutePath();
  }

  static Path getCopy(String name) {
    return Path.of("target/released-copy", name).toAbsolutePath();
  }

  /** Returns a cluster on a copy of the repository in {@code src/test/released/name}. */
  static ClusterFixture createFixture(String name) {
    return createFixture(name, new ClusterSpec().withAgents(0));
  }

  static ClusterFixture createFixture(String name, ClusterSpec spec) {
    Path copy = getCopy(name);
    try {
      FileUtils.deleteDirectory(copy.toFile());
      FileUtils.copyDirectory(getDirectory(name).resolve("repository").toFile(), copy.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new ClusterFixture(
        spec.withRegionServers(1)
            .withSetting("remote.repository", copy.toUri().toString())
            .withSetting(
                "repository.key-file", getDirectory(name).resolve("repository.key").toString())
            .withSetting("policy.retention", "10000w"));
  }

  @Test
  void everyRecordedBackupRestores() throws Exception {
    Map<String, Map<String, String>> digestsByBackup =
        new ObjectMapper()
            .readValue(released.resolve("digests.json").toFile(), new TypeReference<>() {});
    assertThat(digestsByBackup).hasSize(3);
    assertThat(fixture.runCommand("verify", "--deep").exitCode()).isZero();

    for (Map.Entry<String, Map<String, String>> backup : digestsByBackup.entrySet()) {
      String namespace = backup.getKey().replace('-', '_');
      fixture.runJson("restore", TENANT, "--backup", backup.getKey(), "--to-namespace", namespace);
      assertThat(NamespaceDump.digestTables(fixture.getConnection(Site.REMOTE), namespace))
          .isEqualTo(backup.getValue());
    }
  }
}
