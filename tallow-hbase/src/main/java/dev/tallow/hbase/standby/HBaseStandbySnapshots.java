package dev.tallow.hbase.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.SnapshotDirectory;
import dev.tallow.hbase.snapshot.HBaseSnapshotSource;
import dev.tallow.hbase.snapshot.OfflineRegions;
import dev.tallow.hbase.snapshot.SnapshotInspector;
import dev.tallow.plugin.standby.AppliedPurge;
import dev.tallow.plugin.standby.ClonedTable;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.StandbySnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hbase.ClusterMetrics;
import org.apache.hadoop.hbase.RegionMetrics;
import org.apache.hadoop.hbase.ServerMetrics;
import org.apache.hadoop.hbase.Size;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.ResultScanner;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.client.SnapshotDescription;
import org.apache.hadoop.hbase.client.SnapshotType;
import org.apache.hadoop.hbase.client.Table;
import org.apache.hadoop.hbase.snapshot.SnapshotDoesNotExistException;
import org.apache.hadoop.hbase.util.Bytes;

/**
 * Snapshots of the remote HBase. Their records are rows of {@link StandbyMarks#TABLE}, so that they
 * return to an older state together.
 */
public final class HBaseStandbySnapshots implements SnapshotCluster {
  private static final String ROW_PREFIX = "/snapshots/";

  private final HBaseSite site;
  private final DocumentFormat documents;
  private final SnapshotInspector inspector;

  public HBaseStandbySnapshots(HBaseSite site, DocumentFormat documents) {
    this.site = site;
    this.documents = documents;
    this.inspector = new SnapshotInspector(site.getConfiguration());
  }

  @Override
  public Map<String, Map<String, Long>> measureTables() throws IOException {
    Map<String, Map<String, Long>> sizes = new HashMap<>();
    try (Admin admin = site.getConnection().getAdmin()) {
      for (ServerMetrics server :
          admin
              .getClusterMetrics(EnumSet.of(ClusterMetrics.Option.LIVE_SERVERS))
              .getLiveServerMetrics()
              .values()) {
        for (RegionMetrics region : server.getRegionMetrics().values()) {
          TableName table = RegionInfo.getTable(region.getRegionName());
          double byteCount =
              region.getStoreFileSize().get(Size.Unit.BYTE)
                  + region.getMemStoreSize().get(Size.Unit.BYTE);
          sizes
              .computeIfAbsent(table.getNamespaceAsString(), key -> new HashMap<>())
              .merge(table.getQualifierAsString(), (long) byteCount, Long::sum);
        }
      }
    }
    return sizes;
  }

  @Override
  public Set<String> listSnapshotNames() throws IOException {
    return new SnapshotDirectory(site).listNames(StandbySnapshot.NAME_PREFIX);
  }

  @Override
  public List<StandbySnapshot> listRecords(TenantId tenant) throws IOException {
    List<StandbySnapshot> records = new ArrayList<>();
    Scan scan =
        new Scan().setStartStopRowForPrefixScan(formatRow(StandbySnapshot.formatPrefix(tenant)));
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE);
        ResultScanner scanner = table.getScanner(scan)) {
      for (Result row = scanner.next(); row != null; row = scanner.next()) {
        records.add(
            documents.decode(Bytes.toString(row.getRow()), row.value(), StandbySnapshot.class));
      }
    }
    return records;
  }

  @Override
  public Optional<String> findSchemaObstacle(TenantId tenant, String table) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return SnapshotInspector.findSchemaObstacle(
          admin.getDescriptor(TableName.valueOf(tenant.name(), table)));
    }
  }

  @Override
  public Optional<String> describeOfflineRegions(TenantId tenant, String table) throws IOException {
    try (Admin admin = site.getConnection().getAdmin()) {
      return OfflineRegions.describeRegions(admin, TableName.valueOf(tenant.name(), table));
    }
  }

  @Override
  public void takeSnapshot(TenantId tenant, String table, String name) throws IOException {
    TableName standby = TableName.valueOf(tenant.name(), table);
    List<AppliedPurge> purges = AppliedPurge.readAll(site.getConnection(), standby);
    try (Admin admin = site.openAdminForDdl()) {
      HBaseSnapshotSource.waitForSnapshot(
          admin,
          standby,
          admin.snapshotAsync(new SnapshotDescription(name, standby, SnapshotType.FLUSH)),
          Duration.ofMillis(admin.getSyncWaitTimeout()),
          "hbase.client.sync.wait.timeout.msec");
    }
    AppliedPurge.writeAll(site.getConnection(), ClonedTable.getPurgesName(name), purges);
  }

  @Override
  public Optional<Obstacle> findObstacle(String name) throws IOException {
    return inspector.findObstacle(name);
  }

  @Override
  public void storeRecord(StandbySnapshot snapshot) throws IOException {
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE)) {
      table.put(
          new Put(formatRow(snapshot.name()))
              .addColumn(StandbyMarks.FAMILY, StandbyMarks.FAMILY, documents.encode(snapshot)));
    }
  }

  @Override
  public void deleteSnapshot(String name) throws IOException {
    deleteSnapshot(site, name);
  }

  /** A restore reads the purges before it clones, so they are deleted after the snapshot. */
  private static void deleteSnapshot(HBaseSite site, String name) throws IOException {
    try (Table table = site.getConnection().getTable(StandbyMarks.TABLE);
        Admin admin = site.getConnection().getAdmin()) {
      table.delete(new Delete(formatRow(name)));
      admin.deleteSnapshot(name);
    } catch (SnapshotDoesNotExistException expected) {
      // Another server has deleted it.
    }
    AppliedPurge.deleteAll(site.getConnection(), ClonedTable.getPurgesName(name));
  }

  static void deleteSnapshots(HBaseSite site, TenantId tenant) throws IOException {
    for (String name :
        new SnapshotDirectory(site).listNames(StandbySnapshot.formatPrefix(tenant))) {
      deleteSnapshot(site, name);
    }
  }

  @Override
  public Usage measureUsage(List<String> names) throws IOException {
    return inspector.measureUsage(names);
  }

  private static byte[] formatRow(String snapshotName) {
    return Bytes.toBytes(ROW_PREFIX + snapshotName);
  }
}
