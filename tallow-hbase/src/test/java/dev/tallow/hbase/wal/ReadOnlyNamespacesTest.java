package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import dev.tallow.plugin.source.ClusterFlags;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadOnlyNamespacesTest {
  private final Configuration configuration = new Configuration();

  @BeforeEach
  void setRootDirectory(@TempDir Path directory) {
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
  }

  @Test
  void promotedNamespaceIsAnObstacleUntilItIsDroppedOrTheKillSwitchIsSet() throws IOException {
    new SourceFences(configuration).setDrainFence(new TenantId("acme", 1));

    assertThat(describeObstacle("acme", "other").orElseThrow()).contains("[acme] were promoted");
    assertThat(describeObstacle("other")).isEmpty();
    new ClusterFlags(configuration).setDisabled(true);
    assertThat(describeObstacle("acme")).isEmpty();
  }

  private Optional<String> describeObstacle(String... namespaces) throws IOException {
    return ReadOnlyNamespaces.read(configuration, Set.of(namespaces)).describeObstacle();
  }
}
