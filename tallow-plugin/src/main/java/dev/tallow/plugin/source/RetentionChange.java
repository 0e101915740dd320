package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.util.CommonFSUtils;
import org.apache.hadoop.hbase.util.FSUtils;
import org.jspecify.annotations.Nullable;

/**
 * Classifies a schema change. When a family starts to keep more, the cells that become visible are
 * those that no flush or compaction happened to discard, so an agent must read the family's files.
 *
 * @param raisedFamilies the former limits of each family that keeps more, is empty and gains
 *     NEW_VERSION_BEHAVIOR, or has that and keeps fewer versions; empty with {@code invalidation}
 * @param mobFamilies the new descriptor of each family whose IS_MOB changes
 * @param invalidation why the log will not reproduce the change; null if it will
 */
record RetentionChange(
    List<FamilyLimits> raisedFamilies,
    List<ColumnFamilyDescriptor> mobFamilies,
    @Nullable String invalidation) {
  /** The tenant's log waits while one agent reads the files. All agents share a table full. */
  private static final String MAX_BYTES_KEY = "tallow.alter.max-read-bytes";

  private static final long DEFAULT_MAX_BYTES = 16L << 30;

  /** The schema change waits while the master creates a marker for each store. */
  private static final int MAX_STORE_COUNT = 512;

  static RetentionChange classify(
      TableDescriptor previous,
      TableDescriptor current,
      int regionCount,
      Configuration configuration)
      throws IOException {
    List<FamilyLimits> raised = new ArrayList<>();
    List<ColumnFamilyDescriptor> mobFamilies = new ArrayList<>();
    for (ColumnFamilyDescriptor after : current.getColumnFamilies()) {
      ColumnFamilyDescriptor before = previous.getColumnFamily(after.getName());
      if (before != null && before.isMobEnabled() != after.isMobEnabled()) {
        mobFamilies.add(after);
      }
      if (before != null
          && ordersEmptyFamily(current.getTableName(), before, after, configuration)) {
        raised.add(FamilyLimits.of(before).intersect(FamilyLimits.of(after)));
      } else if (before != null && !isReproducible(before, after)) {
        return invalidateTable(
            "family " + after.getNameAsString() + " now keeps cells that HBase may have discarded");
      } else if (before != null
          && (FamilyLimits.of(after).exceeds(FamilyLimits.of(before))
              || lowersOrderedVersions(before, after))) {
        raised.add(FamilyLimits.of(before));
      }
    }
    int storeCount = (raised.size() + mobFamilies.size()) * regionCount;
    if (storeCount > MAX_STORE_COUNT) {
      return invalidateTable(
          "%d stores now %s, and at most %d are logged"
              .formatted(
                  storeCount,
                  raised.isEmpty() ? "have another IS_MOB" : "keep more cells",
                  MAX_STORE_COUNT));
    }
    long byteCount =
        raised.isEmpty() ? 0 : measureFiles(current.getTableName(), raised, configuration);
    long maxBytes = configuration.getLongBytes(MAX_BYTES_KEY, DEFAULT_MAX_BYTES);
    return byteCount > maxBytes
        ? invalidateTable(
            "families of %d bytes now keep more cells, and %s is %d"
                .formatted(byteCount, MAX_BYTES_KEY, maxBytes))
        : new RetentionChange(raised, mobFamilies, null);
  }

  /** Whether the regions must examine stores as they reopen. */
  boolean hasRaises() {
    return !raisedFamilies.isEmpty() || !mobFamilies.isEmpty();
  }

  List<PendingRaises.Raise> listRaises(String encodedRegion, long procedureId) {
    List<PendingRaises.Raise> raises = new ArrayList<>();
    for (FamilyLimits before : raisedFamilies) {
      raises.add(new PendingRaises.Raise(encodedRegion, procedureId, before));
    }
    for (ColumnFamilyDescriptor family : mobFamilies) {
      raises.add(
          new PendingRaises.Raise(
              encodedRegion, procedureId, FamilyLimits.of(family), family.isMobEnabled()));
    }
    return raises;
  }

  private static RetentionChange invalidateTable(String cause) {
    return new RetentionChange(List.of(), List.of(), cause);
  }

  /**
   * Whether a family without files gains NEW_VERSION_BEHAVIOR. {@link RaisedStores} checks that the
   * memstores were empty too.
   */
  private static boolean ordersEmptyFamily(
      TableName table,
      ColumnFamilyDescriptor before,
      ColumnFamilyDescriptor after,
      Configuration configuration)
      throws IOException {
    return !before.isNewVersionBehavior()
        && after.isNewVersionBehavior()
        && measureFiles(table, List.of(FamilyLimits.of(before)), configuration) == 0;
  }

  /**
   * HBase counts each stored, deleted version against the lower limit, and copies lack those
   * versions. {@link RaisedStores} checks whether a store has any.
   */
  private static boolean lowersOrderedVersions(
      ColumnFamilyDescriptor before, ColumnFamilyDescriptor after) {
    return after.isNewVersionBehavior() && after.getMaxVersions() < before.getMaxVersions();
  }

  /**
   * Under NEW_VERSION_BEHAVIOR, a cell's effect depends on its sequence id, which logging it again
   * would change. HBase deletes expired MOB files and leaves the references to them.
   */
  private static boolean isReproducible(
      ColumnFamilyDescriptor before, ColumnFamilyDescriptor after) {
    FamilyLimits limits = FamilyLimits.of(after);
    return after.isNewVersionBehavior() == before.isNewVersionBehavior()
        && !(after.isNewVersionBehavior()
            && (limits.exceeds(FamilyLimits.of(before))
                || after.getKeepDeletedCells() != before.getKeepDeletedCells()))
        && !(before.isMobEnabled() && limits.uncoversExpiredCells(FamilyLimits.of(before)));
  }

  private static long measureFiles(
      TableName table, List<FamilyLimits> families, Configuration configuration)
      throws IOException {
    FileSystem fileSystem = CommonFSUtils.getRootDirFileSystem(configuration);
    Path directory = CommonFSUtils.getTableDir(CommonFSUtils.getRootDir(configuration), table);
    long byteCount = 0;
    for (Path region : FSUtils.getRegionDirs(fileSystem, directory)) {
      for (FamilyLimits family : families) {
        FileStatus[] files =
            CommonFSUtils.listStatus(fileSystem, new Path(region, family.getDirectoryName()));
        byteCount += files == null ? 0 : Stream.of(files).mapToLong(FileStatus::getLen).sum();
      }
    }
    return byteCount;
  }
}
