package dev.tallow.plugin.standby;

import dev.tallow.plugin.LoadedFamilies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.CompactionState;
import org.apache.hadoop.hbase.client.Connection;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Scan;
import org.apache.hadoop.hbase.filter.ColumnRangeFilter;
import org.apache.hadoop.hbase.io.hfile.HFile;
import org.apache.hadoop.hbase.regionserver.FlushLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.RegionScannerImpl;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.StripeStoreEngine;
import org.apache.hadoop.hbase.regionserver.TimeRangeTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequestImpl;
import org.apache.hadoop.hbase.regionserver.compactions.FIFOCompactionPolicy;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.util.Pair;
import org.jspecify.annotations.Nullable;

/**
 * Protects the writes to one region of a former standby, or of its clone, from its {@link
 * StaleTombstones}. A write that one would mask is refused with an exception that clients retry.
 * Each refusal requests the flush or compaction that removes the store's stale tombstones, and
 * keeps the others. Thread-safe.
 */
final class StaleTombstoneGuard {
  private static final int SCAN_BATCH_SIZE = 100;
  private static final long LOAD_SEARCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final HRegion region;
  private final long maxStaleTimestamp;

  private final Connection connection;
  private final StaleTombstoneSource source;

  /** Marks the requests for a compaction of all files that purges no live tombstone. */
  private final CompactionLifeCycleTracker selectiveTracker = new CompactionLifeCycleTracker() {};

  private final CompactionLifeCycleTracker majorTracker = new CompactionLifeCycleTracker() {};
  private final Set<Store> purgedStores = ConcurrentHashMap.newKeySet();
  private @Nullable StaleTombstones tombstones;
  private final long creationTime = EnvironmentEdgeManager.currentTime();

  private enum SearchResult {
    FOUND,
    /** Only a logged major compaction may remove the tombstone. */
    FOUND_UNDECIDED,
    NOT_FOUND,
    TIMED_OUT
  }

  /** The rows and the lowest timestamp of a file that is about to be loaded. */
  private record FileRange(byte[] family, byte[] firstRow, byte[] lastRow, long minTimestamp) {}

  StaleTombstoneGuard(HRegion region, Connection connection, StaleTombstoneSource source) {
    this.region = region;
    this.connection = connection;
    this.maxStaleTimestamp = Math.min(source.maxStaleTimestamp(), computeMaxTimestamp(region));
    this.source = source;
  }

  /** Bounds the timestamps that {@code region} stores now. No later tombstone can be stale. */
  private static long computeMaxTimestamp(HRegion region) {
    // Cells move from the MemStores to files, so the MemStores are examined first.
    return region.getMemStoreDataSize() > 0
        ? Long.MAX_VALUE
        : region.getStores().stream()
            .flatMap(store -> store.getStorefiles().stream())
            .mapToLong(file -> file.getMaximumTimestamp().orElse(Long.MAX_VALUE))
            .max()
            .orElse(-1);
  }

  boolean usesSource(StaleTombstoneSource other) {
    return source.purgeNames().equals(other.purgeNames());
  }

  /**
   * Gives the region's later writes the ids of clients, above {@code maxPurgedSequenceId}. No write
   * may be running.
   */
  void raiseSequenceIds(long maxPurgedSequenceId) {
    region
        .getMVCC()
        .advanceTo(Math.max(StaleTombstones.MIN_CLIENT_SEQUENCE_ID, maxPurgedSequenceId));
  }

  /** Reads the purges on first use, so most regions never depend on their table. */
  private synchronized StaleTombstones getTombstones() throws IOException {
    if (tombstones == null) {
      RegionInfo info = region.getRegionInfo();
      tombstones =
          source.readTombstones(connection).restrictToRows(info.getStartKey(), info.getEndKey());
    }
    return tombstones;
  }

  /** Returns whether HBase must compact exactly {@code candidates}, which this may empty. */
  boolean selectFiles(
      Store store, List<? extends StoreFile> candidates, CompactionLifeCycleTracker tracker) {
    if (tracker.equals(selectiveTracker) && candidates.size() < store.getStorefilesCount()) {
      candidates.clear();
    }
    return tracker.equals(selectiveTracker);
  }

  /** Removes the stale tombstones from a compaction, if it reads all puts that they mask. */
  InternalScanner filterCompaction(HStore store, InternalScanner scanner, CompactionRequest request)
      throws IOException {
    if (!isRequested(request)) {
      return request.isAllFiles()
          ? new PurgingScanner(scanner, StaleTombstones::isMarkedForRemoval)
          : scanner;
    }
    StaleTombstones known = getTombstones();
    ColumnFamilyDescriptor family = store.getColumnFamilyDescriptor();
    return new PurgingScanner(
        scanner,
        cell ->
            known.isStale(cell, family)
                || (known.isUndecided(cell, family) && !isPurgedByHBase(store, cell)));
  }

  void trackCompaction(Store store, CompactionRequest request) {
    if (isRequested(request)) {
      purgedStores.add(store);
    }
  }

  private boolean isRequested(CompactionRequest request) {
    CompactionLifeCycleTracker tracker = ((CompactionRequestImpl) request).getTracker();
    return selectiveTracker.equals(tracker)
        || (majorTracker.equals(tracker) && request.isAllFiles());
  }

  /** Reads nothing unless {@code mutation} has a put at or below {@code maxStaleTimestamp}. */
  void checkMutation(Mutation mutation) throws IOException {
    long now = EnvironmentEdgeManager.currentTime();
    for (Map.Entry<byte[], List<Cell>> family : mutation.getFamilyCellMap().entrySet()) {
      List<Cell> puts =
          family.getValue().stream()
              .filter(
                  cell -> !CellUtil.isDelete(cell) && getTimestamp(cell, now) <= maxStaleTimestamp)
              .toList();
      HStore store = region.getStore(family.getKey());
      if (puts.isEmpty() || store == null) {
        continue;
      }
      List<byte[]> qualifiers =
          puts.stream().map(CellUtil::cloneQualifier).sorted(Bytes.BYTES_COMPARATOR).toList();
      byte[] empty = HConstants.EMPTY_BYTE_ARRAY;
      for (ColumnRangeFilter columns :
          List.of(
              new ColumnRangeFilter(empty, true, empty, true),
              new ColumnRangeFilter(
                  qualifiers.get(0), true, qualifiers.get(qualifiers.size() - 1), true))) {
        Scan scan =
            new Scan()
                .withStartRow(mutation.getRow())
                .withStopRow(mutation.getRow(), true)
                .setFilter(columns);
        Predicate<Cell> masksAnyPut =
            tombstone -> puts.stream().anyMatch(put -> masksPut(tombstone, put, now));
        SearchResult result = searchTombstones(store, scan, masksAnyPut, Long.MAX_VALUE);
        if (result != SearchResult.NOT_FOUND) {
          throw requestPurge(store, result);
        }
      }
    }
  }

  /** Compares each file's row range and lowest timestamp, without reading its cells. */
  void checkBulkLoad(List<Pair<byte[], String>> files) throws IOException {
    for (FileRange file :
        LoadedFamilies.inspectFiles(
            region.getReadOnlyConfiguration(), files, StaleTombstoneGuard::readFileRange)) {
      HStore store = region.getStore(file.family());
      if (file.minTimestamp() > maxStaleTimestamp || store == null) {
        continue;
      }
      SearchResult result =
          searchTombstones(
              store,
              new Scan()
                  .withStartRow(file.firstRow())
                  .withStopRow(file.lastRow(), true)
                  .setCacheBlocks(false),
              tombstone -> tombstone.getTimestamp() >= file.minTimestamp(),
              LOAD_SEARCH_TIMEOUT_NANOS);
      if (result != SearchResult.NOT_FOUND
          && !(result == SearchResult.TIMED_OUT && purgedStores.contains(store))) {
        throw requestPurge(store, result);
      }
    }
  }

  private static Optional<FileRange> readFileRange(byte[] family, HFile.Reader reader)
      throws IOException {
    if (reader.getEntries() == 0) {
      return Optional.empty();
    }
    byte[] timeRange = reader.getHFileInfo().get(HStoreFile.TIMERANGE_KEY);
    return Optional.of(
        new FileRange(
            family,
            reader.getFirstRowKey().orElseThrow(),
            reader.getLastRowKey().orElseThrow(),
            timeRange == null ? 0 : TimeRangeTracker.parseFrom(timeRange).getMin()));
  }

  /** The cells of an increment or an append do not have their timestamp yet. */
  private static long getTimestamp(Cell put, long now) {
    return put.getTimestamp() == HConstants.LATEST_TIMESTAMP ? now : put.getTimestamp();
  }

  private static boolean masksPut(Cell tombstone, Cell put, long now) {
    long timestamp = getTimestamp(put, now);
    return switch (tombstone.getType()) {
      case DeleteFamily -> timestamp <= tombstone.getTimestamp();
      case DeleteFamilyVersion -> timestamp == tombstone.getTimestamp();
      case DeleteColumn ->
          timestamp <= tombstone.getTimestamp() && CellUtil.matchingQualifier(tombstone, put);
      default ->
          timestamp == tombstone.getTimestamp() && CellUtil.matchingQualifier(tombstone, put);
    };
  }

  /** Whether a major compaction drops {@code tombstone}, of a store without kept deleted cells. */
  private static boolean isPurgedByHBase(HStore store, Cell tombstone) {
    long purgeDelay = store.getScanInfo().getTimeToPurgeDeletes();
    return !(store.getStoreEngine() instanceof StripeStoreEngine)
        && !(store.getStoreEngine().getCompactionPolicy() instanceof FIFOCompactionPolicy)
        && (purgeDelay <= 0
            || EnvironmentEdgeManager.currentTime() - tombstone.getTimestamp() > purgeDelay);
  }

  private SearchResult searchTombstones(
      HStore store, Scan scan, Predicate<Cell> selection, long timeoutNanos) throws IOException {
    scan.addFamily(store.getColumnFamilyDescriptor().getName())
        .setRaw(true)
        .readAllVersions()
        .setBatch(SCAN_BATCH_SIZE);
    long startNanos = System.nanoTime();
    try (RegionScannerImpl scanner = region.getScanner(scan)) {
      while (System.nanoTime() - startNanos < timeoutNanos) {
        List<Cell> cells = new ArrayList<>();
        boolean hasMore = scanner.nextRaw(cells);
        for (Cell cell : cells) {
          if (CellUtil.isDelete(cell) && selection.test(cell)) {
            SearchResult result = classifyTombstone(store, cell);
            if (result != SearchResult.NOT_FOUND) {
              return result;
            }
          }
        }
        if (!hasMore) {
          return SearchResult.NOT_FOUND;
        }
        scanner.shipped();
      }
      return SearchResult.TIMED_OUT;
    }
  }

  private SearchResult classifyTombstone(HStore store, Cell tombstone) throws IOException {
    ColumnFamilyDescriptor family = store.getColumnFamilyDescriptor();
    if (getTombstones().isStale(tombstone, family)) {
      return SearchResult.FOUND;
    }
    if (!getTombstones().isUndecided(tombstone, family)) {
      return SearchResult.NOT_FOUND;
    }
    return isPurgedByHBase(store, tombstone) ? SearchResult.FOUND_UNDECIDED : SearchResult.FOUND;
  }

  private boolean isFlushed(HStore store) {
    return store.timeOfOldestEdit() > creationTime && store.getSnapshotSize().getDataSize() == 0;
  }

  /** Returns the refusal of the write. */
  private RegionTooBusyException requestPurge(HStore store, SearchResult result)
      throws IOException {
    boolean isMajor =
        result == SearchResult.FOUND_UNDECIDED || !StandbyRegionObserver.acceptsSelection(store);
    CompactionState state = region.getCompactionState();
    if (!isFlushed(store)) {
      region.requestFlush(FlushLifeCycleTracker.DUMMY);
    } else if (state == CompactionState.NONE || state == CompactionState.MINOR) {
      region.requestCompaction(
          store.getColumnFamilyDescriptor().getName(),
          "a cell from before the promotion or restore would affect a write",
          Store.PRIORITY_USER,
          isMajor,
          isMajor ? majorTracker : selectiveTracker);
    }
    return new RegionTooBusyException(
        "a tombstone from before the promotion or restore of table %s would mask this write; retry after the requested compaction of store %s, for which compactions must be enabled"
            .formatted(store.getTableName(), store));
  }
}
