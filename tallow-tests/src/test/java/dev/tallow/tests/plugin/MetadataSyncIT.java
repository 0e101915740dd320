package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Counts the disk syncs of an idle remote site's only DataNode. */
class MetadataSyncIT {
  private static final int WRITE_COUNT = 50;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec().withAgents(0).withServers(0).withNodes(Site.REMOTE, Role.DATANODE, 1));

  @Test
  void eachWriteToMetaIsSynced() throws IOException {
    long initialCount = readSyncCount();
    try (Table meta = FIXTURE.getConnection(Site.REMOTE).getTable(TableName.META_TABLE_NAME)) {
      for (int index = 0; index < WRITE_COUNT; index++) {
        meta.delete(new Delete(Bytes.toBytes("absent")));
      }
    }

    assertSyncCountReaches(initialCount + WRITE_COUNT);
  }

  @Test
  void eachWriteToTheMastersRegionIsSynced() throws IOException {
    long initialCount = readSyncCount();
    try (Admin admin = FIXTURE.getConnection(Site.REMOTE).getAdmin()) {
      for (int index = 0; index < WRITE_COUNT; index++) {
        admin.balancerSwitch(index % 2 == 0, false);
      }
    }

    assertSyncCountReaches(initialCount + WRITE_COUNT);
  }

  /** Hadoop caches its metrics for 10 s. */
  private static void assertSyncCountReaches(long expected) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(readSyncCount()).isGreaterThanOrEqualTo(expected));
  }

  private static long readSyncCount() throws IOException {
    Node node = FIXTURE.getCluster().getNode("remote-datanode-1");
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/jmx?qry=Hadoop:service=DataNode,name=DataNodeActivity*"
                .formatted(node.port() + 2));
    return new ObjectMapper()
        .readTree(uri.toURL())
        .path("beans")
        .path(0)
        .required("FsyncCount")
        .asLong();
  }
}
