package dev.tallow.hbase.standby;

import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.hbase.Procedures;
import dev.tallow.hbase.SnapshotDirectory;
import dev.tallow.hbase.restore.HBaseRestoreTarget;
import dev.tallow.hbase.restore.NamespaceLimits;
import dev.tallow.hbase.snapshot.SnapshotInspector;
import dev.tallow.plugin.standby.AppliedPurge;
import dev.tallow.plugin.standby.CloneSupport;
import dev.tallow.plugin.standby.ClonedTable;
import dev.tallow.remote.clone.CloneCluster;
import dev.tallow.remote.clone.StandbySnapshot;
import dev.tallow.remote.image.TenantImage;
import dev.tallow.remote.restore.JobDirectory;
import dev.tallow.remote.restore.RestoreSpec;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyReplica;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.client.TableDescriptorBuilder;

/** Clones into namespaces that are fenced like a standby, so the plugin keeps their tombstones. */
public record HBaseCloneCluster(HBaseStandby standby) implements CloneCluster {
  private static final Pattern NAMESPACE =
      Pattern.compile(SelectionSettings.STAGING_PREFIX + "(\\w+)_clone[0-9a-f]{8}");

  /** A bulk load puts the name into one HDFS path component, with the user's and 68 more bytes. */
  private static final int MAX_TABLE_NAME_BYTES = 100;

  @Override
  public Staging createStaging(RestoreSpec spec) throws IOException {
    try (Admin admin = standby.getSite().getConnection().getAdmin()) {
      requirePlugin(admin);
    }
    String namespace =
        "%s%s_clone%08x"
            .formatted(
                SelectionSettings.STAGING_PREFIX, spec.id(), ThreadLocalRandom.current().nextInt());
    HBaseReplica replica = standby.claimFence(getTenant(namespace), 1, false);
    return new HBaseStaging(standby, spec, namespace, replica);
  }

  /** A region of the clone can open on any RegionServer. */
  static void requirePlugin(Admin admin) throws IOException {
    IoFutures.mapAll(
        List.copyOf(admin.getRegionServers()),
        server -> {
          try {
            CloneSupport.checkServer(admin, server);
            return server;
          } catch (IOException e) {
            if (!RegionServerRequests.isUnknownService(e)) {
              throw e;
            }
            throw new RefusedException(
                "RegionServer %s has an older plugin, which would return the standby's extra cells"
                    .formatted(server));
          }
        });
  }

  private static TenantId getTenant(String namespace) {
    return new TenantId(namespace, 1);
  }

  @Override
  public void deleteStaging(String jobId) throws IOException {
    for (Map.Entry<String, String> entry : listJobIdsByNamespace().entrySet()) {
      if (entry.getValue().equals(jobId)) {
        dropNamespace(entry.getKey());
      }
    }
  }

  /**
   * Removes what a paused server or an older copy of the repository has left, and the purges of
   * clones that were dropped.
   */
  public void deleteOrphans(JobDirectory<?> jobs) throws IOException {
    HBaseSite site = standby.getSite();
    // Each owner of purges exists before them, and until its successor does; hence this order.
    Set<String> purgesIds =
        new HashSet<>(AppliedPurge.listTables(site.getConnection(), ClonedTable.PURGES_NAMESPACE));
    Map<String, String> jobIdsByNamespace = listJobIdsByNamespace();
    for (Map.Entry<String, String> entry : jobIdsByNamespace.entrySet()) {
      purgesIds.removeIf(id -> id.startsWith(entry.getKey()));
      if (!jobs.listActive().contains(entry.getValue())) {
        dropNamespace(entry.getKey());
        HBaseRestoreTarget.deleteSnapshots(site, entry.getValue());
      }
    }
    purgesIds.removeAll(new SnapshotDirectory(site).listNames(StandbySnapshot.NAME_PREFIX));
    removeTableOwners(purgesIds);
    removeSnapshotOwners(purgesIds);
    // A snapshot may have been cloned and deleted since the first listing.
    removeTableOwners(purgesIds);
    for (String id : purgesIds) {
      AppliedPurge.deleteAll(site.getConnection(), ClonedTable.getPurgesName(id));
    }
  }

  private void removeTableOwners(Set<String> purgesIds) throws IOException {
    if (!purgesIds.isEmpty()) {
      try (Admin admin = standby.getSite().getConnection().getAdmin()) {
        admin.listTableDescriptors().stream()
            .flatMap(table -> ClonedTable.find(table).stream())
            .forEach(clone -> purgesIds.remove(clone.purgesId()));
      }
    }
  }

  /** A user's snapshot of a clone can become a table again after the clone was dropped. */
  private void removeSnapshotOwners(Set<String> purgesIds) throws IOException {
    if (purgesIds.isEmpty()) {
      return;
    }
    HBaseSite site = standby.getSite();
    for (String name : new SnapshotDirectory(site).listNames("")) {
      if (!name.startsWith(".") && !name.startsWith(StandbySnapshot.NAME_PREFIX)) {
        ClonedTable.find(SnapshotInspector.readDescriptor(site.getConfiguration(), name))
            .ifPresent(clone -> purgesIds.remove(clone.purgesId()));
      }
    }
  }

  private Map<String, String> listJobIdsByNamespace() throws IOException {
    Map<String, String> jobIds = new HashMap<>();
    try (Admin admin = standby.getSite().getConnection().getAdmin()) {
      for (String namespace : admin.listNamespaces()) {
        Matcher matcher = NAMESPACE.matcher(namespace);
        if (matcher.matches()) {
          jobIds.put(namespace, matcher.group(1));
        }
      }
    }
    return jobIds;
  }

  private void dropNamespace(String namespace) throws IOException {
    try {
      standby.eraseStandby(getTenant(namespace));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while dropping namespace " + namespace);
    }
  }

  private record HBaseStaging(
      HBaseStandby standby, RestoreSpec spec, String namespace, HBaseReplica replica)
      implements Staging {
    @Override
    public StandbyReplica getReplica() {
      return replica;
    }

    private TableName getName(int tableIndex) {
      return TableName.valueOf(namespace, spec.tables().get(tableIndex).source());
    }

    @Override
    public void cloneSnapshot(int tableIndex, StandbySnapshot snapshot, int sourceRegionCount)
        throws IOException {
      TableName name = getName(tableIndex);
      if (name.getQualifier().length > MAX_TABLE_NAME_BYTES
          || !HBaseRestoreTarget.canCloneFiles(name)
          || !HBaseRestoreTarget.canCloneFiles(spec, tableIndex)) {
        throw new RefusedException("HBase cannot clone files to a table with this name");
      }
      int snapshotRegionCount =
          SnapshotInspector.countRegions(standby.getSite().getConfiguration(), snapshot.name());
      requireCapacity(snapshotRegionCount, sourceRegionCount);
      Connection connection = standby.getSite().getConnection();
      AppliedPurge.writeAll(
          connection,
          name,
          AppliedPurge.readAll(connection, ClonedTable.getPurgesName(snapshot.name())));
      try (Admin admin = replica.openAdmin()) {
        Procedures.waitForProcedure(admin, admin.cloneSnapshotAsync(snapshot.name(), name));
        // The master enforces these, so the regions need not reopen.
        TableDescriptorBuilder table = TableDescriptorBuilder.newBuilder(admin.getDescriptor(name));
        Procedures.waitForProcedure(
            admin,
            admin.modifyTableAsync(
                table.setSplitEnabled(false).setMergeEnabled(false).build(), false));

        long regionCount =
            admin.getRegions(name).stream().filter(RegionReplicaUtil::isDefaultReplica).count();
        if (regionCount != snapshotRegionCount) {
          throw new RefusedException("a region of the clone has split or merged");
        }
      }
    }

    /** The job checks the target's limit with the source's regions. */
    private void requireCapacity(int regionCount, int sourceRegionCount) throws IOException {
      String target = spec.request().toNamespace();
      try (Admin admin = standby.getSite().getConnection().getAdmin()) {
        if (regionCount > sourceRegionCount && NamespaceLimits.hasRegionLimit(admin, target)) {
          throw new RefusedException(
              "the standby has %d regions where the source had %d, and namespace %s limits its regions"
                  .formatted(regionCount, sourceRegionCount, target));
        }
      }
    }

    @Override
    public void sealTable(
        int tableIndex, TenantImage.TableDefinition definition, long maxStaleTimestamp)
        throws IOException {
      TableName name = getName(tableIndex);
      // A fenced region opens without a file that it cannot read, and HDFS learns of a corrupt
      // block only when someone reads it.
      StandbyCluster.TableRead read =
          standby.readTable(namespace, name.getQualifierAsString(), Long.MAX_VALUE);
      Optional<StandbyCluster.UnreadableFile> unreadable = read.findUnreadableFile();
      if (unreadable.isPresent()) {
        throw new IOException(unreadable.get().message());
      } else if (read.byteCount() == 0) {
        throw new RefusedException("the RegionServers read no block of the clone");
      }
      Connection connection = standby.getSite().getConnection();
      ClonedTable clone = new ClonedTable(maxStaleTimestamp, namespace + "_" + tableIndex);
      AppliedPurge.writeAll(
          connection,
          ClonedTable.getPurgesName(clone.purgesId()),
          AppliedPurge.readAll(connection, name));
      try (Admin admin = replica.openAdmin()) {
        HBaseRestoreTarget.sealClone(
            standby.getSite(), admin, spec, tableIndex, definition, name, clone);
      }
    }

    @Override
    public void close() throws IOException {
      replica.close();
    }
  }
}
