package dev.tallow.tests.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.tallow.devcluster.DevCluster;
import dev.tallow.devcluster.Site;
import dev.tallow.tests.harness.ClusterFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.wal.AbstractFSWALProvider;

/** The RegionServer of a standby crashes, first with all its WALs and then without one. */
final class LostWalCase {
  private static final String TENANT = "lost_wal";
  private static final TableName TABLE = TableName.valueOf(TENANT, "t");
  private static final byte[] FAMILY = Bytes.toBytes("d");
  private static final byte[] OTHER_FAMILY = Bytes.toBytes("e");
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final ClusterFixture fixture;
  private final Connection remote;
  private int rowCount;

  LostWalCase(ClusterFixture fixture) throws IOException {
    this.fixture = fixture;
    this.remote = fixture.getConnection(Site.REMOTE);
  }

  void checkCrashes() throws Exception {
    try (Admin source = fixture.getConnection(Site.SOURCE).getAdmin();
        Admin admin = remote.getAdmin()) {
      source.createNamespace(NamespaceDescriptor.create(TENANT).build());
      source.createTable(
          TableDescriptorBuilder.newBuilder(TABLE)
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(FAMILY))
              .setColumnFamily(ColumnFamilyDescriptorBuilder.of(OTHER_FAMILY))
              .build());
      waitForStandby();
      writeRow();
      admin.rollWALWriter(findServer());
      writeRow();
      admin.flush(TABLE, FAMILY);
      writeRow();
      restartServer(findServer());
      writeRow();
      assertThat(countRows()).isEqualTo(rowCount);
      assertThat(listEventTypes()).doesNotContain("standby_data_loss");

      // The next WAL survives, so the region recovers its greatest sequence id.
      ServerName server = findServer();
      flushOtherRegions(admin, server);
      List<Path> wals = listWals(server);
      admin.rollWALWriter(server);
      await().atMost(TIMEOUT).until(() -> !wals.containsAll(listWals(server)));
      writeRow();
      flushOtherRegions(admin, server);
      for (Path wal : wals) {
        wal.getFileSystem(remote.getConfiguration()).delete(wal, /* recursive= */ false);
      }
      restartServer(server);
      await().atMost(TIMEOUT).until(() -> listEventTypes().contains("standby_data_loss"));
      writeRow();
      assertThat(countRows()).isEqualTo(rowCount);
    }
  }

  /** Keeps the loss from the other tests' tenants, and from the standby's mark. */
  private static void flushOtherRegions(Admin admin, ServerName server) throws IOException {
    for (RegionInfo region : admin.getRegions(server)) {
      // The meta region has its own WAL, and flushRegion rejects its name.
      if (!region.getTable().equals(TABLE) && !region.isMetaRegion()) {
        admin.flushRegion(region.getRegionName());
      }
    }
  }

  private List<Path> listWals(ServerName server) throws IOException {
    Configuration configuration = remote.getConfiguration();
    FileSystem fileSystem = CommonFSUtils.getWALFileSystem(configuration);
    Path directory =
        new Path(
            CommonFSUtils.getWALRootDir(configuration),
            AbstractFSWALProvider.getWALDirectoryName(server.toString()));
    return List.of(fileSystem.listStatus(directory)).stream()
        .map(FileStatus::getPath)
        .filter(path -> !AbstractFSWALProvider.isMetaFile(path))
        .toList();
  }

  private ServerName findServer() throws IOException {
    try (RegionLocator locator = remote.getRegionLocator(TABLE)) {
      return locator.getRegionLocation(FAMILY, /* reload= */ true).getServerName();
    }
  }

  private void restartServer(ServerName server) throws Exception {
    DevCluster cluster = fixture.getCluster();
    String first = "remote-regionserver-1";
    String node =
        Files.readString(cluster.getLogFile(first)).contains("Serving as " + server)
            ? first
            : "remote-regionserver-2";
    cluster.killNode(node);
    cluster.startNode(node);
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> !findServer().equals(server));
  }

  private void writeRow() throws Exception {
    try (Table table = fixture.getConnection(Site.SOURCE).getTable(TABLE)) {
      table.put(
          new Put(Bytes.toBytes(rowCount++))
              .addColumn(FAMILY, FAMILY, FAMILY)
              .addColumn(OTHER_FAMILY, FAMILY, FAMILY));
    }
    waitForStandby();
  }

  private void waitForStandby() throws Exception {
    String time = Long.toString(System.currentTimeMillis());
    fixture.runJson("wait", TENANT, "--time", time, "--consumer", "standby", "--timeout", "3m");
  }

  private int countRows() throws IOException {
    try (Table table = remote.getTable(TABLE);
        ResultScanner rows = table.getScanner(new Scan())) {
      return Iterables.size(Iterables.filter(rows, row -> row.size() == 2));
    }
  }

  private List<String> listEventTypes() throws Exception {
    return fixture.runJson("events", "--tenant", TENANT).findValuesAsText("type");
  }
}
