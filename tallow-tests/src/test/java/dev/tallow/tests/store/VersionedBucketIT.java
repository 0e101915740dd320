package dev.tallow.tests.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.StoreProbe;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The probe of a daemon's start and of {@code tallow check}, against SeaweedFS. */
class VersionedBucketIT {
  @Test
  void probeRefusesTheBucketOnceItHasVersioning(@TempDir Path directory) throws IOException {
    assumeTrue(S3Server.isInstalled() || System.getenv("CI") != null, "SeaweedFS is not installed");
    try (S3Server server = new S3Server(directory, ClusterFixture.getPortBase())) {
      ObjectStore store = server.openStore("repository");
      assertThat(StoreProbe.findViolation(store)).isEmpty();

      server.enableVersioning();

      assertThat(StoreProbe.findViolation(store))
          .hasValueSatisfying(violation -> assertThat(violation).contains("versioning enabled"));
    }
  }
}
