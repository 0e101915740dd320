package dev.tallow.tests.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.hbase.store.DataNodeMonitor;
import dev.tallow.hbase.store.ObjectStores;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** Writes to a repository on three DataNodes, of which some are paused. */
final class PausedDataNodeCases {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int WRITE_COUNT = 60;
  private static final byte[] CONTENT = {1, 2, 3};

  private final DevCluster cluster;
  private final Configuration configuration;
  private final Path root;
  private final DistributedFileSystem fileSystem;
  private final ObjectStore store;

  PausedDataNodeCases(DevCluster cluster, String directoryName) throws IOException {
    this.cluster = cluster;
    configuration = cluster.loadConfiguration(Site.REMOTE);
    root = new Path(cluster.getRepositoryUri() + "/" + directoryName);
    fileSystem = (DistributedFileSystem) root.getFileSystem(configuration);
    store = ObjectStores.open(root.toUri(), configuration);
  }

  void checkAbandonedWritesLeaveNoScheduledBlocks() throws Exception {
    waitForSuspectCount(0);
    long initialCount = countScheduledReplicas();

    cluster.pauseNode("remote-datanode-1");
    try {
      List<CompletableFuture<Boolean>> writes =
          IntStream.range(0, WRITE_COUNT).mapToObj(index -> startWrite("object" + index)).toList();
      assertThat(writes).allSatisfy(write -> assertThat(IoFutures.getResult(write)).isTrue());
    } finally {
      cluster.resumeNode("remote-datanode-1");
    }

    // Each abandoned write would leave three. The margin is for HBase's own files.
    await()
        .atMost(Duration.ofSeconds(15))
        .untilAsserted(
            () -> assertThat(countScheduledReplicas() - initialCount).isLessThan(WRITE_COUNT / 2));
    waitForSuspectCount(0);
  }

  void checkSuspicionsLeaveTwoReplicas() throws Exception {
    waitForSuspectCount(0);
    CompletableFuture<Boolean> write;
    cluster.pauseNode("remote-datanode-1");
    cluster.pauseNode("remote-datanode-2");
    try {
      write = startWrite("object");
      waitForSuspectCount(2);
      // Longer than a write to the third DataNode takes, and shorter than Hadoop's timeouts.
      IoFutures.waitForCompletion(write, 2_000);
    } finally {
      cluster.resumeNode("remote-datanode-1");
      cluster.resumeNode("remote-datanode-2");
    }

    assertThat(IoFutures.getResult(write)).isTrue();
    // The NameNode repairs a missing replica only after some seconds.
    await()
        .atMost(Duration.ofSeconds(1))
        .until(
            () -> fileSystem.getFileBlockLocations(new Path(root, "object"), 0, 1)[0].getNames(),
            replicas -> replicas.length >= 2);
    waitForSuspectCount(0);
  }

  private CompletableFuture<Boolean> startWrite(String name) {
    return IoFutures.call(() -> store.create(name, CONTENT), task -> new Thread(task).start());
  }

  private void waitForSuspectCount(long expectedCount) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Arrays.stream(fileSystem.getDataNodeStats())
                    .filter(DataNodeMonitor.PROCESS::isSuspect)
                    .count(),
            count -> count == expectedCount);
  }

  private long countScheduledReplicas() throws IOException {
    URI uri =
        URI.create(
            "http://%s/jmx?qry=Hadoop:service=NameNode,name=NameNodeInfo"
                .formatted(configuration.get(DFSConfigKeys.DFS_NAMENODE_HTTP_ADDRESS_KEY)));
    ObjectMapper mapper = new ObjectMapper();
    try (var input = uri.toURL().openStream()) {
      JsonNode nodes = mapper.readTree(mapper.readTree(input).findValue("LiveNodes").asText());
      List<JsonNode> counts = nodes.findValues("blockScheduled");
      assertThat(counts).hasSize(3);
      return counts.stream().mapToLong(JsonNode::asLong).sum();
    }
  }
}
