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
import org.junit.jupiter.api.extension.RegisterExtension;

/** A repository that release 0.1.0 wrote restores the same cells. Never regenerate it. */
class ReleasedRepositoryIT {
  static final String TENANT = "acme";
  private static final Path RELEASED = Path.of("src/test/released/0.1.0").toAbsolutePath();

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec()
              .withRegionServers(1)
              .withAgents(0)
              .withSetting("remote.repository", copyRepository().toUri().toString())
              .withSetting("repository.key-file", RELEASED.resolve("repository.key").toString())
              .withSetting("policy.retention", "10000w"));

  private static Path copyRepository() {
    Path copy = Path.of("target/released-copy").toAbsolutePath();
    try {
      FileUtils.deleteDirectory(copy.toFile());
      FileUtils.copyDirectory(RELEASED.resolve("repository").toFile(), copy.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return copy;
  }

  @Test
  void everyRecordedBackupRestores() throws Exception {
    Map<String, Map<String, String>> digestsByBackup =
        new ObjectMapper()
            .readValue(RELEASED.resolve("digests.json").toFile(), new TypeReference<>() {});
    assertThat(digestsByBackup).hasSize(3);
    assertThat(FIXTURE.runCommand("verify", "--deep").exitCode()).isZero();

    for (Map.Entry<String, Map<String, String>> backup : digestsByBackup.entrySet()) {
      String namespace = backup.getKey().replace('-', '_');
      FIXTURE.runJson("restore", TENANT, "--backup", backup.getKey(), "--to-namespace", namespace);
      assertThat(NamespaceDump.digestTables(FIXTURE.getConnection(Site.REMOTE), namespace))
          .isEqualTo(backup.getValue());
    }
  }
}
