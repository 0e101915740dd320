package dev.tallow.bench;

import com.google.common.util.concurrent.Futures;
import dev.tallow.devcluster.ClusterSpec;
import dev.tallow.devcluster.Node;
import dev.tallow.devcluster.Role;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.TemporaryCluster;
import dev.tallow.source.capture.Progress;
import dev.tallow.workload.RecordedTable;
import dev.tallow.workload.traffic.TrafficPlan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionLocator;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.replication.ReplicationPeerConfig;
import org.apache.hadoop.hbase.zookeeper.ZKUtil;
import org.apache.hadoop.hbase.zookeeper.ZKWatcher;
import org.apache.hadoop.hbase.zookeeper.ZNodePaths;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.zookeeper.KeeperException;

/**
 * Stock HBase replication through the link emulator. It keeps a standby and no backups, so a
 * tenant's recovery point is its sync point.
 */
final class ReplicationSystem implements SystemUnderTest {
  /** The peer finds its sinks under this znode, which lists the emulator's ports. */
  private static final String SINKS_ZNODE = "proxied-rs";

  private final Connection source;
  private final Connection remote;
  private final ReplicationHeartbeat heartbeat;
  private final Map<String, Set<ServerName>> tenantServers = new HashMap<>();
  private final Map<ServerName, WalHistory> walHistories = new HashMap<>();

  ReplicationSystem(TemporaryCluster sites, Peer peer) throws IOException {
    source = sites.getConnection(Site.SOURCE);
    remote = sites.getConnection(Site.REMOTE);
    ClusterSpec spec = sites.getCluster().getSpec();
    registerSinks(spec.listNodes(Site.REMOTE, Role.REGIONSERVER));
    int zooKeeperPort = spec.listNodes(Site.REMOTE, Role.ZOOKEEPER).get(0).getProxiedHBasePort();
    try (Admin admin = source.getAdmin()) {
      admin.balancerSwitch(false, true);
      admin.splitSwitch(false, true);
      admin.addReplicationPeer(
          "remote",
          ReplicationPeerConfig.newBuilder()
              .setClusterKey("127.0.0.1:" + zooKeeperPort + ":/hbase")
              .setSerial(peer == Peer.SERIAL)
              .putAllConfiguration(peer.getPeerProperties())
              .putConfiguration("zookeeper.znode.rs", SINKS_ZNODE)
              .build());
    }
    heartbeat = new ReplicationHeartbeat(source, remote);
  }

  /** Lists each sink several times, since a source sends at most one RPC per sink at a time. */
  private void registerSinks(List<Node> sinks) throws IOException {
    try (ZKWatcher watcher = new ZKWatcher(remote.getConfiguration(), "bench", null)) {
      for (Node sink : sinks) {
        for (int startCode = 1; startCode <= Peer.STREAMS_PER_SINK; startCode++) {
          ServerName name = ServerName.valueOf("localhost", sink.getProxiedHBasePort(), startCode);
          ZKUtil.createWithParents(
              watcher,
              ZNodePaths.joinZNode(
                  watcher.getZNodePaths().baseZNode, SINKS_ZNODE + "/" + name.getServerName()));
        }
      }
    } catch (KeeperException e) {
      throw new IOException("cannot register the replication sinks under " + SINKS_ZNODE, e);
    }
  }

  /** Enables replication of each table, and creates it at the remote site with as many regions. */
  @Override
  public void addTables(TrafficPlan traffic) throws IOException {
    List<Future<Void>> changes = new ArrayList<>();
    try (Admin admin = source.getAdmin()) {
      for (String tenant : traffic.tenants()) {
        TableName name = TableName.valueOf(tenant, traffic.table());
        TableDescriptor descriptor = admin.getDescriptor(name);
        try (RegionLocator locator = source.getRegionLocator(name)) {
          locator
              .getAllRegionLocations()
              .forEach(
                  location ->
                      tenantServers
                          .computeIfAbsent(tenant, key -> new HashSet<>())
                          .add(location.getServerName()));
          RecordedTable.create(remote, descriptor, locator.getStartKeys().length);
        }
        changes.add(
            admin.modifyColumnFamilyAsync(
                name,
                ColumnFamilyDescriptorBuilder.newBuilder(descriptor.getColumnFamilies()[0])
                    .setScope(HConstants.REPLICATION_SCOPE_GLOBAL)
                    .build()));
      }
      for (Future<Void> change : changes) {
        Futures.getChecked(change, IOException.class);
      }
    }
  }

  @Override
  public boolean hasBackups() {
    return false;
  }

  /** A tenant has progressed as far as the slowest server that holds one of its regions. */
  @Override
  public List<Progress> getProgress(List<String> tenants) throws IOException {
    Map<ServerName, Long> times = heartbeat.readReplicatedTimes();
    return tenants.stream()
        .map(
            tenant ->
                tenantServers.getOrDefault(tenant, Set.of()).stream()
                    .mapToLong(server -> times.getOrDefault(server, 0L))
                    .min()
                    .orElse(0))
        .map(time -> new Progress(time, time))
        .toList();
  }

  /** Counts the WAL bytes written after each server's replicated time, which HBase must keep. */
  @Override
  public synchronized Retention measureRetention() throws IOException {
    Configuration configuration = source.getConfiguration();
    Path root = new Path(configuration.get(HConstants.HBASE_DIR));
    FileSystem fileSystem = root.getFileSystem(configuration);
    long pendingBytes = 0;
    for (Map.Entry<ServerName, Long> server : heartbeat.readReplicatedTimes().entrySet()) {
      WalHistory history = walHistories.computeIfAbsent(server.getKey(), key -> new WalHistory());
      Path directory = new Path(root, HConstants.HREGION_LOGDIR_NAME + "/" + server.getKey());
      for (FileStatus wal : fileSystem.listStatus(directory)) {
        // A listing lacks the length of the block that is being written.
        try (HdfsDataInputStream input = (HdfsDataInputStream) fileSystem.open(wal.getPath())) {
          history.fileLengths.put(wal.getPath(), input.getVisibleLength());
        }
      }
      pendingBytes += history.countBytesSince(server.getValue());
    }
    Path archive = new Path(root, HConstants.HREGION_OLDLOGDIR_NAME);
    return new Retention(pendingBytes, fileSystem.getContentSummary(archive).getLength());
  }

  /** The bytes that one server had written to its WALs at each measurement. */
  private static final class WalHistory {
    final Map<Path, Long> fileLengths = new HashMap<>();
    private final NavigableMap<Long, Long> totalsByTime = new TreeMap<>();

    long countBytesSince(long time) {
      long total = fileLengths.values().stream().mapToLong(Long::longValue).sum();
      totalsByTime.put(System.currentTimeMillis(), total);
      Map.Entry<Long, Long> replicated = totalsByTime.ceilingEntry(time);
      return replicated == null ? 0 : total - replicated.getValue();
    }
  }

  @Override
  public long getRetentionCap() {
    return Long.MAX_VALUE;
  }

  @Override
  public void startFull(String tenant) {
    throw new UnsupportedOperationException("HBase replication cannot send a full of " + tenant);
  }

  @Override
  public boolean isFullComplete() {
    return false;
  }

  @Override
  public String restoreTenant(String tenant, long time) {
    throw new UnsupportedOperationException("HBase replication cannot restore " + tenant);
  }

  @Override
  public void close() {
    heartbeat.close();
  }
}
