package dev.tallow.hbase.snapshot;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.clone.SnapshotCluster.Obstacle;
import dev.tallow.remote.clone.SnapshotCluster.Usage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.io.hfile.HFileInfo;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileInfo;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.CommonFSUtils;

/** Tells whether a snapshot of a standby can be cloned, and what it pins. Thread-safe. */
public final class SnapshotInspector {
  /** The plugin guards a clone by compactions, which these attributes disable or change. */
  private static final List<String> COMPACTION_KEYS =
      List.of("COMPACTION_ENABLED", "hbase.hstore.engine.class", "compactionpolicy.class");

  private final Configuration configuration;
  private final Cache<String, Summary> summariesByName =
      CacheBuilder.newBuilder().softValues().expireAfterAccess(Duration.ofHours(1)).build();

  private record Summary(SnapshotFootprint footprint, long byteCount) {}

  public SnapshotInspector(Configuration configuration) {
    this.configuration = configuration;
  }

  /** Accepts only families with HBase's default rules for deletes, versions and compactions. */
  public static Optional<String> findSchemaObstacle(TableDescriptor table) {
    for (ColumnFamilyDescriptor family : table.getColumnFamilies()) {
      if (family.getTimeToLive() != HConstants.FOREVER
          || family.getKeepDeletedCells() != KeepDeletedCells.FALSE
          || family.isNewVersionBehavior()
          || family.isMobEnabled()) {
        return Optional.of(
            "family %s has a TTL, KEEP_DELETED_CELLS, NEW_VERSION_BEHAVIOR or MOB"
                .formatted(family.getNameAsString()));
      }
    }
    Stream<String> familyKeys =
        Stream.of(table.getColumnFamilies())
            .flatMap(
                family ->
                    Stream.concat(
                        family.getConfiguration().keySet().stream(),
                        family.getValues().keySet().stream().map(Object::toString)));
    return Stream.concat(table.getValues().keySet().stream().map(Object::toString), familyKeys)
        .filter(key -> COMPACTION_KEYS.stream().anyMatch(key::endsWith))
        .findAny()
        .map(key -> "the table has the attribute " + key);
  }

  public static int countRegions(Configuration configuration, String snapshotName)
      throws IOException {
    return new SnapshotFiles(configuration, snapshotName).getRegions().size();
  }

  public static TableDescriptor readDescriptor(Configuration configuration, String snapshotName)
      throws IOException {
    return new SnapshotFiles(configuration, snapshotName).getDescriptor();
  }

  /** Opens each file, and throws if one is missing or malformed. */
  public Optional<Obstacle> findObstacle(String snapshotName) throws IOException {
    SnapshotFiles snapshot = new SnapshotFiles(configuration, snapshotName);
    Optional<String> schemaObstacle = findSchemaObstacle(snapshot.getDescriptor());
    if (schemaObstacle.isPresent()) {
      return Optional.of(new Obstacle(schemaObstacle.get(), false));
    }
    List<SnapshotFiles.StoreFile> files = snapshot.streamFiles().toList();
    // A clone of a split parent can lose its files.
    if (snapshot.hasSplitParents()
        || files.stream().anyMatch(file -> StoreFileInfo.isReference(file.name()))) {
      return Optional.of(new Obstacle("a split or merge of the standby is not cleaned up", true));
    }
    return IoFutures.mapAll(files, file -> hasTags(snapshot, file)).contains(true)
        ? Optional.of(new Obstacle("the table has cells with TTLs or other tags", false))
        : Optional.empty();
  }

  private static boolean hasTags(SnapshotFiles snapshot, SnapshotFiles.StoreFile file)
      throws IOException {
    HStoreFile opened = snapshot.openFile(file.link());
    try {
      byte[] maxLength = opened.getMetadataValue(HFileInfo.MAX_TAGS_LEN);
      return maxLength != null && Bytes.toInt(maxLength) > 0;
    } finally {
      opened.closeStoreFile(false);
    }
  }

  /** {@code snapshotNames} is not empty, and names snapshots of one table. */
  public Usage measureUsage(List<String> snapshotNames) throws IOException {
    List<Summary> summaries = IoFutures.mapAll(snapshotNames, this::getSummary);
    return new Usage(
        summaries.stream().mapToLong(Summary::byteCount).max().orElseThrow(),
        summaries.stream()
            .map(Summary::footprint)
            .reduce(SnapshotFootprint::merge)
            .orElseThrow()
            .measureArchivedBytes(
                configuration, CommonFSUtils.getRootDirFileSystem(configuration)));
  }

  private Summary getSummary(String snapshotName) throws IOException {
    Summary summary = summariesByName.getIfPresent(snapshotName);
    if (summary == null) {
      SnapshotFiles snapshot = new SnapshotFiles(configuration, snapshotName);
      summary =
          new Summary(
              snapshot.getFootprint(List.of()),
              snapshot.streamFiles().mapToLong(SnapshotFiles.StoreFile::size).sum());
      summariesByName.put(snapshotName, summary);
    }
    return summary;
  }
}
