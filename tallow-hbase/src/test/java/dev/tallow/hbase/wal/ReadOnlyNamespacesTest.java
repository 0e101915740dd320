package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import dev.tallow.plugin.source.ClusterFlags;
import dev.tallow.plugin.source.PluginRecords;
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

  @Test
  void readOnlyRoleIsAnObstacleDespiteTheKillSwitch() throws IOException {
    PluginRecords.storeRole(configuration, "acme", "1:STANDBY:1:REMOTE:");
    PluginRecords.storeRole(configuration, "other", "1:PRIMARY:2:SOURCE:");
    new ClusterFlags(configuration).setDisabled(true);

    assertThat(describeObstacle("acme", "other").orElseThrow())
        .contains("[acme] run at the remote site");
    assertThat(describeObstacle("other")).isEmpty();
  }

  private Optional<String> describeObstacle(String... namespaces) throws IOException {
    return ReadOnlyNamespaces.read(configuration, Set.of(namespaces)).describeObstacle();
  }
}
