package dev.tallow.tests.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.plugin.source.ClusterFlags;
import dev.tallow.plugin.source.WalTailVerifier;
import dev.tallow.plugin.source.WalTails;
import dev.tallow.source.capture.WalPosition;
import dev.tallow.source.capture.WalSource;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Get;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A RegionServer dies with some or all DataNodes of its WAL, and no agent is running. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PowerLossIT {
  private static final String MASTER = "source-master-1";
  private static final String REGION_SERVER = "source-regionserver-1";
  private static final List<String> DATA_NODES = List.of("source-datanode-1", "source-datanode-2");
  private static final int CHECKSUM_CHUNK_BYTES = 512;

  @RegisterExtension
  static final ClusterFixture FIXTURE =
      new ClusterFixture(
          new ClusterSpec().withAgents(0).withServers(0).withNodes(Site.SOURCE, Role.DATANODE, 2));

  private static SourceRig rig;

  @BeforeAll
  static void openRig() throws IOException {
    rig = FIXTURE.registerClient(new SourceRig(FIXTURE.getCluster()));
  }

  @Test
  @Order(1)
  void crashOfOneHostAndALaterRollingRestartLeaveNoGap() throws Exception {
    TableName table = rig.createTenant("crashed", 1);
    rig.putValue(table, "value");
    DevCluster cluster = FIXTURE.getCluster();

    cluster.killNode(REGION_SERVER);
    restartDataNode(DATA_NODES.get(0));
    cluster.startNode(REGION_SERVER);
    assertThat(readValue(table)).isEqualTo("value");
    restartDataNode(DATA_NODES.get(1));
    rig.probe.catchUp();

    assertThat(rig.probe.listLosses("crashed")).isEmpty();
    assertThat(rig.listValues("crashed")).containsExactly("value");
  }

  /** The agent decides alone, as if the plugin's call to the DataNodes had timed out. */
  @Test
  @Order(2)
  void pauseOfTheOnlyDataNodeThatKeptRunningLeavesNoGap() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    rig.admin.rollWALWriter(Iterables.getOnlyElement(rig.admin.getRegionServers()));
    TableName table = rig.createTenant("paused", 1);
    rig.putValue(table, "value");
    rig.probe.catchUp();
    String server = rig.findServer(table).getServerName();

    cluster.killNode(REGION_SERVER);
    cluster.startNode(REGION_SERVER);
    assertThat(readValue(table)).isEqualTo("value");
    deleteIntactMarkers(server);
    restartDataNode(DATA_NODES.get(0));
    cluster.pauseNode(DATA_NODES.get(1));
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> readStreams(server))
                      .isInstanceOf(WalTailVerifier.SilentDataNodeException.class));
    } finally {
      cluster.resumeNode(DATA_NODES.get(1));
    }
    rig.probe.catchUp();

    assertThat(rig.probe.listLosses("paused")).isEmpty();
  }

  @Test
  @Order(3)
  void acknowledgedWriteThatAPowerLossTakesIsALoss() throws Exception {
    TableName table = rig.createTenant("lost", 1);
    rig.putValue(table, "kept");
    rig.probe.catchUp();
    String server = rig.findServer(table).getServerName();
    rig.putValue(table, "x".repeat(4 * CHECKSUM_CHUNK_BYTES));
    WalPosition end = Iterables.getOnlyElement(rig.source.sample(server).ends().values());
    String block = findBlockName("WALs/" + server + "/" + end.file());

    killSite();
    truncateReplicas(block, (end.offset() / CHECKSUM_CHUNK_BYTES - 1) * CHECKSUM_CHUNK_BYTES);
    startSite();

    assertThat(readValue(table)).isEqualTo("kept");
    rig.probe.catchUp();
    assertThat(rig.probe.listLosses("lost"))
        .singleElement()
        .matches(WalSource.Loss::followsEntries)
        .matches(loss -> loss.gap().message().contains("power loss"));
  }

  @Test
  @Order(4)
  void withHsyncOnlyATenantThatOverridesItHasALoss() throws Exception {
    restartWithProperties(Map.of("hbase.wal.hsync", "true"));
    rig.putValue(rig.createTenant("synced", 1), "value");
    TableName unsynced = rig.createTenant("unsynced", 1);
    try (Table client = rig.openTable(unsynced)) {
      Put put = SourceRig.createPut("row", 1, "value").setDurability(Durability.SYNC_WAL);
      // The plugin syncs a tenant's writes to disk until it has recorded that they override that.
      client.put(put);
      String server = Iterables.getOnlyElement(rig.admin.getRegionServers()).getServerName();
      WalTails tails = new ClusterFlags(rig.site.getConfiguration()).getWalLinks(server).getTails();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(tails::findUnsyncedTenants, Optional.of(Set.of("unsynced"))::equals);
      client.put(put);
    }

    killSite();
    startSite();

    assertThat(readValue(unsynced)).isEqualTo("value");
    rig.probe.catchUp();
    assertThat(rig.probe.listLosses("synced")).isEmpty();
    assertThat(rig.probe.listLosses("unsynced")).hasSize(1);
  }

  /** The WAL has one DataNode, and the other one gets its copy only after the power loss. */
  @Test
  @Order(5)
  void powerLossIsALossAlthoughAnotherProcessRecoversTheLeaseFirst() throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    restartWithProperties(
        Map.of("hbase.wal.hsync", "false", "hbase.regionserver.hlog.replication", "1"));
    TableName table = rig.createTenant("recovered", 1);
    rig.putValue(table, "value");
    rig.probe.catchUp();
    String server = rig.findServer(table).getServerName();
    String file = Iterables.getOnlyElement(rig.source.sample(server).ends().values()).file();
    var root = CommonFSUtils.getWALRootDir(rig.site.getConfiguration());
    var hdfs = (DistributedFileSystem) root.getFileSystem(rig.site.getConfiguration());
    var wal = root.suffix("/WALs/" + server + "/" + file);
    int port = locateLastBlock(hdfs, wal).getLocations()[0].getXferPort();

    cluster.killNode(MASTER);
    cluster.killNode(REGION_SERVER);
    restartDataNode(Iterables.find(DATA_NODES, name -> cluster.getNode(name).port() == port));
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofSeconds(4))
        .until(() -> hdfs.isFileClosed(wal) || hdfs.recoverLease(wal));
    hdfs.setReplication(wal, (short) 2);
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> locateLastBlock(hdfs, wal).getLocations().length == 2);
    startHBase();

    assertThat(readValue(table)).isEqualTo("value");
    rig.probe.catchUp();
    assertThat(rig.probe.listLosses("recovered"))
        .singleElement()
        .matches(WalSource.Loss::followsEntries);
  }

  private static void restartWithProperties(Map<String, String> properties) throws Exception {
    DevCluster cluster = FIXTURE.getCluster();
    Path file = cluster.getDirectory().resolve("conf/source/hbase-site.xml");
    StringBuilder property = new StringBuilder();
    properties.forEach(
        (name, value) ->
            property.append(
                "<property><name>%s</name><value>%s</value></property>".formatted(name, value)));
    Files.writeString(
        file, Files.readString(file).replace("</configuration>", property + "</configuration>"));
    cluster.killNode(REGION_SERVER);
    cluster.startNode(REGION_SERVER);
  }

  private static LocatedBlock locateLastBlock(
      DistributedFileSystem hdfs, org.apache.hadoop.fs.Path file) throws IOException {
    return hdfs.getClient().getLocatedBlocks(file.toUri().getPath(), 0).getLastLocatedBlock();
  }

  private static void deleteIntactMarkers(String server) throws IOException {
    var root = CommonFSUtils.getRootDir(rig.site.getConfiguration());
    var fileSystem = root.getFileSystem(rig.site.getConfiguration());
    var markers = fileSystem.globStatus(root.suffix("/.tallow/tails/" + server + "/*=intact"));
    for (var marker : markers) {
      fileSystem.delete(marker.getPath(), true);
    }
  }

  private static void readStreams(String server) throws IOException {
    for (var end : rig.source.sample(server).ends().entrySet()) {
      WalPosition start = new WalPosition(end.getValue().file(), 0);
      rig.source.read(server, end.getKey(), start, end.getValue(), Long.MAX_VALUE);
    }
  }

  private static void restartDataNode(String name) throws Exception {
    FIXTURE.getCluster().killNode(name);
    FIXTURE.getCluster().startNode(name);
  }

  private static void killSite() throws Exception {
    for (String node : Iterables.concat(List.of(MASTER, REGION_SERVER), DATA_NODES)) {
      FIXTURE.getCluster().killNode(node);
    }
  }

  private static void startSite() throws Exception {
    for (String node : DATA_NODES) {
      FIXTURE.getCluster().startNode(node);
    }
    startHBase();
  }

  private static void startHBase() throws Exception {
    FIXTURE.waitUntilMasterSessionExpires(Site.SOURCE);
    FIXTURE.getCluster().startNode(MASTER);
    FIXTURE.getCluster().startNode(REGION_SERVER);
  }

  private static String findBlockName(String walName) throws IOException {
    var root = CommonFSUtils.getWALRootDir(rig.site.getConfiguration());
    var hdfs = (DistributedFileSystem) root.getFileSystem(rig.site.getConfiguration());
    return locateLastBlock(hdfs, root.suffix("/" + walName)).getBlock().getBlockName();
  }

  /** Discards the bytes that the DataNodes' hosts had not written to disk. */
  private static void truncateReplicas(String blockName, long length) throws IOException {
    for (String node : DATA_NODES) {
      try (Stream<Path> files =
              Files.walk(FIXTURE.getCluster().getDirectory().resolve("data").resolve(node));
          FileChannel replica =
              FileChannel.open(
                  files.filter(file -> file.endsWith(blockName)).findAny().orElseThrow(),
                  StandardOpenOption.WRITE)) {
        replica.truncate(length);
      }
    }
  }

  private static String readValue(TableName table) throws IOException {
    try (Table client = rig.openTable(table)) {
      return Bytes.toString(client.get(new Get(Bytes.toBytes("row"))).value());
    }
  }
}
