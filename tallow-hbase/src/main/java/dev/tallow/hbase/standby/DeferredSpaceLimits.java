package dev.tallow.hbase.standby;

import dev.tallow.common.primary.SiteRole;
import dev.tallow.hbase.DeferredSettings;
import dev.tallow.plugin.standby.AppliedPurge;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NamespaceDescriptor;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.RegionReplicaUtil;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Gives one site's new primaries their space limits. A standby keeps the tombstones that its
 * primary has purged, and they would count against the tenant. So the tables that have them get a
 * major compaction first. Not thread-safe; a successor only repeats the compactions.
 */
public final class DeferredSpaceLimits {
  /** HBase forgets the request when a region moves. */
  private static final Duration REQUEST_INTERVAL = Duration.ofMinutes(30);

  private static final String REPORT_PERIOD_KEY =
      "hbase.regionserver.quotas.region.size.reporting.chore.period";
  private static final long DEFAULT_REPORT_PERIOD_MILLIS = 60_000;

  private final HBaseStandby cluster;
  private final InstantSource clock;
  private final Map<String, Compaction> compactions = new HashMap<>();

  /** The progress of one namespace. */
  private static final class Compaction {
    /** The store files that may have purged tombstones; null before the first listing. */
    @Nullable Set<Path> files;

    Instant nextRequestTime = Instant.MIN;
    Instant lastPendingTime = Instant.EPOCH;
  }

  public DeferredSpaceLimits(HBaseStandby cluster, InstantSource clock) {
    this.cluster = cluster;
    this.clock = clock;
  }

  /** Advances each namespace that {@code isOwned} accepts. One's failure delays no other. */
  public void runOnce(Predicate<String> isOwned) throws IOException {
    try (Admin admin = cluster.getSite().getConnection().getAdmin()) {
      Set<String> pending = new HashSet<>();
      for (NamespaceDescriptor namespace : admin.listNamespaceDescriptors()) {
        String name = namespace.getName();
        if (DeferredSettings.hasSpaceLimits(namespace) && isOwned.test(name)) {
          pending.add(name);
          try {
            advanceNamespace(admin, name);
          } catch (IOException | IllegalArgumentException e) {
            LoggerFactory.getLogger(DeferredSpaceLimits.class)
                .warn("the space limits of namespace {} stay deferred: {}", name, e.toString());
          }
        }
      }
      compactions.keySet().retainAll(pending);
    }
  }

  private void advanceNamespace(Admin admin, String namespace) throws IOException {
    SiteRole role =
        cluster.getRecords().findRecord(namespace).map(record -> record.role()).orElse(null);
    if (cluster.hasApplierFence(namespace) || (role != null && role != SiteRole.PRIMARY)) {
      compactions.remove(namespace);
      return;
    }
    Compaction compaction = compactions.computeIfAbsent(namespace, key -> new Compaction());
    if (compaction.files == null) {
      DeferredSettings.enableLimitedTables(admin, admin.getNamespaceDescriptor(namespace));
    }
    Map<Path, RegionInfo> files = listFiles(admin, namespace);
    if (compaction.files != null) {
      files.keySet().retainAll(compaction.files);
    }
    compaction.files = files.keySet();
    Instant now = clock.instant();
    if (!files.isEmpty()) {
      compaction.lastPendingTime = now;
      if (now.isAfter(compaction.nextRequestTime)) {
        for (RegionInfo region : Set.copyOf(files.values())) {
          admin.majorCompactRegion(region.getRegionName());
        }
        compaction.nextRequestTime = now.plus(REQUEST_INTERVAL);
      }
      return;
    }
    // The master must have heard of the new sizes, or it would enforce the limits on the old ones.
    long reportMillis =
        admin.getConfiguration().getLong(REPORT_PERIOD_KEY, DEFAULT_REPORT_PERIOD_MILLIS);
    if (now.isAfter(compaction.lastPendingTime.plusMillis(2 * reportMillis))) {
      DeferredSettings.applySpaceLimits(admin, namespace);
    }
  }

  /** Lists the store files of the tables that have recorded a purge, and that HBase can compact. */
  private static Map<Path, RegionInfo> listFiles(Admin admin, String namespace) throws IOException {
    Configuration configuration = admin.getConfiguration();
    Path root = CommonFSUtils.getRootDir(configuration);
    Map<Path, RegionInfo> files = new HashMap<>();
    for (String qualifier : AppliedPurge.listTables(admin.getConnection(), namespace)) {
      TableName table = TableName.valueOf(namespace, qualifier);
      if (!admin.tableExists(table)
          || !admin.isTableEnabled(table)
          || !admin.getDescriptor(table).isCompactionEnabled()) {
        continue;
      }
      ColumnFamilyDescriptor[] families = admin.getDescriptor(table).getColumnFamilies();
      for (RegionInfo region : admin.getRegions(table)) {
        if (!RegionReplicaUtil.isDefaultReplica(region)) {
          continue;
        }
        Path directory = CommonFSUtils.getRegionDir(root, table, region.getEncodedName());
        for (ColumnFamilyDescriptor family : families) {
          FileStatus[] stored =
              CommonFSUtils.listStatus(
                  root.getFileSystem(configuration), new Path(directory, family.getNameAsString()));
          for (FileStatus file : stored == null ? new FileStatus[0] : stored) {
            if (file.isFile()) {
              files.put(file.getPath(), region);
            }
          }
        }
      }
    }
    return files;
  }
}
