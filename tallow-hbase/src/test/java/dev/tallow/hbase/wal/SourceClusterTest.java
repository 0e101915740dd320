package dev.tallow.hbase.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HBaseConfiguration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.TableName;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceClusterTest {
  private static final TableName TABLE = TableName.valueOf("a:t");

  @TempDir private Path directory;
  private SourceCluster cluster;

  @BeforeEach
  void openCluster() throws IOException {
    Configuration configuration = HBaseConfiguration.create();
    configuration.set(HConstants.HBASE_DIR, directory.toUri().toString());
    cluster = SourceCluster.open(configuration, directory.toUri());
  }

  @Test
  void resetExplainsOnlyTheMissingFilesThatPrecedeIt() throws IOException {
    createMarker("control/reset/0000000000000002000.2000");

    assertThat(cluster.describeMissingFile("file", 1_000, TABLE).gap().message())
        .endsWith("older copy (detected at 1970-01-01T00:00:02Z)");
    assertThat(cluster.describeMissingFile("file", 3_000, TABLE).gap().message())
        .isEqualTo("file was deleted before capture; run tallow check");
  }

  @Test
  void missingFileOfACapturedLoadNamesAResetThatNoServerHasRecorded() throws IOException {
    createMarker(".tallow/counters/master,host,1,2/9");
    createMarker("control/counters/master,host,1,2/5");
    var load = new BulkLoadReference(TABLE, "abc", 1, List.of("f/def"));

    assertThatThrownBy(() -> cluster.openBulkLoad(load))
        .isInstanceOf(FileNotFoundException.class)
        .hasMessageContainingAll("def is missing", "older copy");
  }

  @ParameterizedTest
  @CsvSource({
    "'.tallow/wals/host,1,2/SYNCED=host%2C1%2C2.3=9',true",
    "'.tallow/wals/host,1,2/RECOVERED=host%2C1%2C2.3=9',false",
    "'WALs/host,1,2-splitting/host%2C1%2C2.3',false"
  })
  void fencedServerStaysDeadAlthoughItCreatesItsDirectoryAgain(String marker, boolean expectedLive)
      throws IOException {
    createMarker(marker);
    createMarker("WALs/host,1,2/host%2C1%2C2.regiongroup-1.4");
    ServerRegistry registry = new ServerRegistry(cluster);

    assertThat(registry.listServers()).containsExactly("host,1,2");
    // Only the first call answers from the listing.
    assertThat(List.of(registry.isLive("host,1,2"), registry.isLive("host,1,2")))
        .containsOnly(expectedLive);
  }

  @Test
  void serverWithoutRecordsDelaysATenantThatWasDroppedSince() throws IOException {
    createMarker("data/kept/t");
    cluster.namespaces().recordIncarnation("dropped", 1, 2);

    assertThat(cluster.listTenantsOn("host,1,2")).containsOnly("kept", "dropped");
  }

  private void createMarker(String name) throws IOException {
    Path marker = directory.resolve(name);
    Files.createDirectories(marker.getParent());
    Files.createFile(marker);
  }

  @ParameterizedTest
  @CsvSource({"true,false,1", "true,true,0", "false,false,0"})
  void deadServerThatWroteAWalWithoutThePluginIsALossOfEveryTenant(
      boolean hasWal, boolean startedWithPlugin, int lossCount) throws IOException {
    String server = "host,1,2";
    createMarker("data/idle/t");
    if (hasWal) {
      createMarker("control/servers/" + server + "/wals/host%2C1%2C2.3");
    }
    if (startedWithPlugin) {
      createMarker(".tallow/starts/1,2");
    }

    var sample =
        new DeadServerSampler(cluster, new ServerRegistry(cluster))
            .takeSample(server, new RegionEpochs(cluster.control().getServer(server)));

    assertThat(sample.losses())
        .hasSize(lossCount)
        .allSatisfy(loss -> assertThat(loss.tenants()).containsExactly("idle"));
  }
}
