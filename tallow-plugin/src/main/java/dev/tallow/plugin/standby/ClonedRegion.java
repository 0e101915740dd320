package dev.tallow.plugin.standby;

import dev.tallow.plugin.PluginSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.Server;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptorBuilder;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.StoreFileReader;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequestImpl;
import org.jspecify.annotations.Nullable;

/**
 * Gives the inherited files of one region of a {@link ClonedTable} their {@link
 * InheritedFileReader}s.
 *
 * <p>Whether a cell is extra depends on the store's other inherited files. A compaction therefore
 * takes all of them or none, and its output has no extra cell. A split or merge keeps the files of
 * each row together.
 */
final class ClonedRegion {
  private final HRegion region;
  private final ClonedTable clone;
  private final ClonePurges purges;
  private final Map<HStore, Supplier<ExtraCellTracker>> trackersByStore = new ConcurrentHashMap<>();
  private volatile @Nullable StaleTombstones tombstones;

  ClonedRegion(HRegion region, ClonedTable clone, ClonePurges purges) {
    this.region = region;
    this.clone = clone;
    this.purges = purges;
  }

  /** Returns null unless the region belongs to a clone at the remote site. */
  static @Nullable ClonedRegion find(RegionCoprocessorEnvironment environment) {
    if (!(environment.getRegion() instanceof HRegion region
        && environment.getOnlineRegions() instanceof Server server
        && PluginSettings.isRemoteSite(server.getConfiguration()))) {
      return null;
    }
    return ClonedTable.find(region.getTableDescriptor())
        .map(
            clone ->
                new ClonedRegion(
                    region, clone, ClonePurges.getInstance(clone, server.getConnection())))
        .orElse(null);
  }

  /** Returns the reader to use instead of the unused {@code reader} of the file {@code path}. */
  StoreFileReader replaceReader(StoreFileReader reader, Path path) throws IOException {
    if (!ClonedTable.isLink(path.getName())) {
      return reader;
    }
    try {
      return new InheritedFileReader(
          reader,
          path.getName(),
          region.getReadOnlyConfiguration(),
          cachesBlocks -> createFinder(path.getParent().getName(), cachesBlocks));
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot replace the reader of store file " + path, e);
    }
  }

  private ExtraCellFinder createFinder(String familyName, boolean cachesBlocks) {
    HStore store =
        region.getStores().stream()
            .filter(candidate -> candidate.getColumnFamilyName().equals(familyName))
            .findAny()
            .orElseThrow();
    // A compaction may have replaced the files since the caller listed and pinned them.
    List<HStoreFile> files = new ArrayList<>();
    store.getStoreEngine().readLock();
    try {
      files.addAll(store.getStorefiles());
      files.addAll(store.getCompactedFiles());
    } finally {
      store.getStoreEngine().readUnlock();
    }
    return new ExtraCellFinder(
        files.stream().map(InheritedFileReader::findReader).flatMap(Optional::stream).toList(),
        trackersByStore.computeIfAbsent(
            store, key -> createTrackers(key.getColumnFamilyDescriptor())),
        cachesBlocks);
  }

  /**
   * Release 0.5.0 recorded no limits, and may have compacted only some inherited files. A stale
   * tombstone of its clones can thus mask a put in another file, and is left to the guard.
   */
  private Supplier<ExtraCellTracker> createTrackers(ColumnFamilyDescriptor family) {
    int maxVersions = ClonedTable.getMaxVersions(region.getTableDescriptor(), family);
    // Only families with the default rules for tombstones are cloned, whatever they have now.
    ColumnFamilyDescriptor original = ColumnFamilyDescriptorBuilder.of(family.getName());
    ExtraCellTracker.StaleTest staleTest =
        ClonedTable.hasLimits(region.getTableDescriptor())
            ? tombstone -> isStale(tombstone, original)
            : null;
    return () -> new ExtraCellTracker(maxVersions, staleTest);
  }

  private boolean isStale(Cell tombstone, ColumnFamilyDescriptor family) throws IOException {
    if (StaleTombstones.isMarkedForRemoval(tombstone)) {
      return true;
    }
    if (tombstone.getTimestamp() > clone.maxStaleTimestamp()) {
      return false;
    }
    StaleTombstones known = tombstones;
    if (known == null) {
      known =
          purges
              .getTombstones()
              .restrictToRows(
                  region.getRegionInfo().getStartKey(), region.getRegionInfo().getEndKey());
      tombstones = known;
    }
    return known.isStale(tombstone, family);
  }

  /** Adds the store's other inherited files to a selection that has one. */
  static void completeSelection(HStore store, CompactionRequest request) {
    Set<HStoreFile> files = new LinkedHashSet<>(((CompactionRequestImpl) request).getFiles());
    if (!listInheritedFiles(files).isEmpty()
        && files.addAll(listInheritedFiles(store.getStorefiles()))) {
      ((CompactionRequestImpl) request)
          .updateFiles(
              new ArrayList<>(store.getStorefiles().stream().filter(files::contains).toList()));
    }
  }

  private static List<HStoreFile> listInheritedFiles(Collection<HStoreFile> files) {
    return files.stream().filter(file -> InheritedFileReader.findReader(file).isPresent()).toList();
  }
}
