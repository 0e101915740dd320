package dev.tallow.plugin.source;

import dev.tallow.plugin.CompactionOptions;
import dev.tallow.plugin.discard.DiscardMarkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.regionserver.ScanOptions;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.EnvironmentEdgeManager;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.jspecify.annotations.Nullable;

/**
 * Makes one region discard its {@link DisplacedVersions}. Each edit gets its {@link EditDiscards},
 * in its WAL entry and under its sequence id, and {@link StoreSweeps} cover the other cells. For a
 * store whose puts have one cell TTL, or none, it only tracks that TTL and the greatest timestamp.
 */
final class VersionDiscards {
  private final HRegion region;
  private final BatchLock batchLock;
  private final List<StoreTtls> stores = new CopyOnWriteArrayList<>();
  private final RecentWrites recentWrites;
  private final StoreSweeps sweeps;
  private final Map<Thread, RunningBatch> batches = new ConcurrentHashMap<>();

  /** The names of the loaded files that {@link #stores} have accounted for. */
  private final Set<String> knownLoadedFiles = ConcurrentHashMap.newKeySet();

  private volatile boolean mayHaveMarkers;
  private volatile @Nullable MemStoreWriter memStoreWriter;

  /** HBase logs one edit for each nonce of a batch, and stores all under the last one's id. */
  private static final class RunningBatch {
    final List<RecentWrites.Edit> edits = new ArrayList<>();
    final List<Cell> writtenCells = new ArrayList<>();
    final List<KeyValue> addedCells = new ArrayList<>();
    WALKeyImpl lastKey;

    RunningBatch(WALKeyImpl key) {
      lastKey = key;
    }
  }

  VersionDiscards(
      HRegion region,
      RegionServerServices services,
      BatchLock batchLock,
      BooleanSupplier isEnabled) {
    this.region = region;
    this.batchLock = batchLock;
    this.recentWrites = new RecentWrites(region.getMVCC());
    this.sweeps = new StoreSweeps(region, services, stores, batchLock, isEnabled);
  }

  /**
   * Returns the least timestamp at which a later put of the column is the newest version, and is
   * not masked by {@code cell}.
   */
  static long computeTimestampBound(Cell cell) {
    if (!CellUtil.isDelete(cell)) {
      return cell.getTimestamp();
    }
    return DiscardMarkers.isMarker(cell)
        ? -1
        : Math.min(cell.getTimestamp(), Long.MAX_VALUE - 1) + 1;
  }

  /** Whether reads, flushes and compactions must apply discard markers. */
  boolean mayHaveMarkers() {
    return mayHaveMarkers;
  }

  /** The flush of recovered edits precedes the opening, so it knows only their markers. */
  boolean mayBeMixed(Store store) {
    return stores.isEmpty() ? mayHaveMarkers : getState(store).mayBeMixed();
  }

  /** Adds the logged markers to an edit that HBase is about to replay. */
  void restoreCells(WALKey key, WALEdit edit) throws IOException {
    LoggedDiscards.readCells(key).forEach(edit::add);
    if (!mayHaveMarkers && edit.getCells().stream().anyMatch(DiscardMarkers::isMarker)) {
      mayHaveMarkers = true;
    }
  }

  /** Must precede the region's first read, write and compaction. */
  void trackOpenedFiles() {
    for (HStore store : region.getStores()) {
      for (HStoreFile file : store.getStorefiles()) {
        if (StoreTtls.mayHaveMarkers(store, file)) {
          mayHaveMarkers = true;
        }
        if (file.isBulkLoadResult()) {
          knownLoadedFiles.add(file.getPath().getName());
        }
      }
      stores.add(new StoreTtls(store));
    }
    stores.forEach(StoreTtls::trackOpenedFiles);
    sweeps.scheduleIfDue();
  }

  /** Accounts for a bulk load, before a compaction reads its files. */
  void trackLoadedFiles(Consumer<String> lossRecorder) {
    for (StoreTtls state : stores) {
      List<HStoreFile> files = new ArrayList<>(state.store.getStorefiles());
      files.addAll(state.store.getCompactedFiles());
      for (HStoreFile file : files) {
        if (file.isBulkLoadResult() && knownLoadedFiles.add(file.getPath().getName())) {
          if (mayHaveMarkers && file.getMaxSequenceId() <= 0) {
            lossRecorder.accept("a bulk load without a sequence id may be below a discard marker");
          }
          // The log has a loaded marker as an ordinary tombstone, which a store does not apply.
          if (DiscardMarkers.isReservedTimestamp(file.getMaximumTimestamp().orElse(0))) {
            lossRecorder.accept("a bulk load has a copy of a store file with discard markers");
          }
          if (StoreTtls.mayHaveMarkers(state.store, file)) {
            mayHaveMarkers = true;
          }
          state.addFile(file);
        }
      }
    }
    sweeps.scheduleIfDue();
  }

  /** Bounds the timestamps of the opened and loaded files of {@code store}, apart from markers. */
  long getMaxFileTimestamp(Store store) {
    return getState(store).getMaxFileTimestamp();
  }

  /** See {@link StoreTtls#getMaxFlushedTombstoneTimestamp}. */
  long getMaxFlushedTombstoneTimestamp(Store store) {
    return stores.isEmpty() ? Long.MAX_VALUE : getState(store).getMaxFlushedTombstoneTimestamp();
  }

  /** Must precede the commit of each flush of {@code store}. */
  void trackFlush(Store store) {
    stores.stream().filter(state -> state.store == store).forEach(StoreTtls::trackFlush);
  }

  /** Accounts for a mutation that may skip the WAL, and so {@link #trackEdit}. */
  void trackUnloggedMutation() {
    stores.forEach(StoreTtls::trackUnknownTombstone);
  }

  /** Accounts for the puts of an ended batch that skipped the WAL, and so got no markers. */
  void trackUnloggedPuts(MiniBatchOperationInProgress<Mutation> batch) {
    for (int index = 0; index < batch.size(); index++) {
      Mutation mutation = batch.getOperation(index);
      if (WriteDurability.skipsWal(mutation, region)) {
        for (List<Cell> cells : mutation.getFamilyCellMap().values()) {
          cells.forEach(cell -> trackUnloggedPut(mutation, cell));
        }
      }
    }
  }

  private void trackUnloggedPut(Mutation mutation, Cell cell) {
    StoreTtls state = findState(cell);
    if (state == null || CellUtil.isDelete(cell)) {
      return;
    }
    // The cells of an increment or append have neither their timestamp nor the mutation's TTL.
    state.trackTimestamp(
        cell.getTimestamp() == HConstants.LATEST_TIMESTAMP
            ? EnvironmentEdgeManager.currentTime()
            : cell.getTimestamp());
    long ttl = TtlRange.readTtl(cell);
    state.trackTtl(ttl == TtlRange.NO_TTL ? mutation.getTTL() : ttl);
    state.endOrdering();
    state.requestFullSweep();
  }

  /**
   * Accounts for an edit, also with the hooks off. Returns whether it needs {@link #addMarkers}.
   */
  boolean trackEdit(WALKeyImpl key, List<Cell> cells) {
    RunningBatch batch = findBatch();
    if (batch != null) {
      batch.lastKey = key;
    }
    boolean mayDisplace = false;
    for (int index = 0; index < cells.size(); ) {
      StoreTtls state = findState(cells.get(index));
      if (state == null) {
        index++;
        continue;
      }
      long maxTimestamp = -1;
      for (;
          index < cells.size() && CellUtil.matchingFamily(cells.get(index), state.family);
          index++) {
        Cell cell = cells.get(index);
        maxTimestamp = Math.max(maxTimestamp, computeTimestampBound(cell));
        if (!CellUtil.isDelete(cell)) {
          state.trackTtl(TtlRange.readTtl(cell));
        } else if (DiscardMarkers.isMarker(cell)) {
          mayHaveMarkers = true;
        } else {
          state.trackTombstone(cell);
        }
      }
      state.trackTimestamp(maxTimestamp);
      if (state.mayBeMixed()) {
        mayDisplace = true;
      } else {
        state.endOrdering();
      }
    }
    return mayDisplace;
  }

  /** Records that an edit for which {@link #trackEdit} returned true gets no markers. */
  void skipEdit() {
    for (StoreTtls state : stores) {
      state.endOrdering();
      state.requestFullSweep();
    }
  }

  /** Whether {@link #addMarkers} needs the exclusive lock, to begin ordering a store's writes. */
  boolean needsExclusiveLock() {
    for (StoreTtls state : stores) {
      if (state.mayBeMixed() && !state.isOrdered()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Attaches the discards of {@code cells} to {@code key}, and returns them. The caller's batch
   * holds the {@link BatchLock}, and must call {@link #endBatch}.
   *
   * @param needsRead selects the puts whose columns to read whatever their TTLs are
   */
  List<KeyValue> addMarkers(WALKeyImpl key, List<Cell> cells, Predicate<Cell> needsRead)
      throws IOException, ReflectiveOperationException {
    if (batchLock.isExclusive()) {
      stores.stream()
          .filter(state -> state.mayBeMixed() && !state.isOrdered())
          .forEach(StoreTtls::beginOrdering);
    }
    sweeps.scheduleIfDue();
    List<Cell> selected = new ArrayList<>(cells.size());
    for (Cell cell : cells) {
      StoreTtls state = findState(cell);
      if (state != null
          && (state.mayBeMixed() || state.store.getScanInfo().isNewVersionBehavior())) {
        selected.add(cell);
      }
    }
    List<WrittenColumn> columns = WrittenColumn.groupCells(selected);
    RecentWrites.Edit edit =
        new RecentWrites.Edit(key, columns.stream().map(WrittenColumn::write).toList());
    RunningBatch batch =
        batches.computeIfAbsent(Thread.currentThread(), thread -> new RunningBatch(key));
    batch.edits.add(edit);
    recentWrites.addEdit(edit);

    Predicate<WrittenColumn> readsColumn =
        batchLock.isExclusive()
            ? column -> column.cells().stream().anyMatch(needsRead)
            : column -> false;
    EditDiscards discards = new EditDiscards(region, recentWrites, batch.writtenCells, readsColumn);
    for (int start = 0, end = 0; start < columns.size(); start = end) {
      Cell first = columns.get(start).getFirstCell();
      while (end < columns.size()
          && CellUtil.matchingRows(first, columns.get(end).getFirstCell())
          && CellUtil.matchingFamily(first, columns.get(end).getFirstCell())) {
        end++;
      }
      discards.addRow(Objects.requireNonNull(findState(first)), columns.subList(start, end));
    }
    batch.writtenCells.addAll(selected);
    List<KeyValue> added = discards.getAddedCells();
    if (!added.isEmpty()) {
      if (memStoreWriter == null) {
        memStoreWriter = new MemStoreWriter(region);
      }
      mayHaveMarkers = true;
      LoggedDiscards.attachCells(key, added);
      batch.addedCells.addAll(added);
    }
    return added;
  }

  private @Nullable RunningBatch findBatch() {
    return batches.isEmpty() ? null : batches.get(Thread.currentThread());
  }

  /** Adds the markers of the calling thread's batch to the MemStore, before it becomes visible. */
  void completeBatch() throws ReflectiveOperationException {
    RunningBatch batch = findBatch();
    if (batch != null && !batch.addedCells.isEmpty()) {
      Objects.requireNonNull(memStoreWriter)
          .addCells(batch.addedCells, batch.lastKey.getSequenceId());
      batch.addedCells.clear();
    }
  }

  /** Ends the calling thread's batch. Returns whether it may have logged markers that it lacks. */
  boolean endBatch() {
    RunningBatch batch = batches.isEmpty() ? null : batches.remove(Thread.currentThread());
    if (batch == null) {
      return false;
    }
    batch.edits.forEach(RecentWrites.Edit::markEnded);
    return !batch.addedCells.isEmpty() && batch.lastKey.getWriteEntry() != null;
  }

  /**
   * Runs {@link StoreSweeps#sweepBeforeCompaction}, and keeps a put that a version delete outside
   * the input has brought within MIN_VERSIONS. That delete has rewritten or discarded only the puts
   * whose family TTL had passed at its own time.
   */
  void prepareCompaction(
      Store store,
      @Nullable CompactionRequest request,
      ScanOptions options,
      Consumer<String> lossRecorder)
      throws Exception {
    StoreTtls state = getState(store);
    sweeps.sweepBeforeCompaction(state, lossRecorder);
    if (request != null && options.getMinVersions() > 0 && state.mayLackVersionDelete(request)) {
      CompactionOptions.deferFamilyTtl(options, state.store, request);
    }
  }

  /** See {@link StoreSweeps#writeRecords}. */
  void writeRecords() throws IOException {
    sweeps.writeRecords();
  }

  private StoreTtls getState(Store store) {
    return stores.stream().filter(state -> state.store == store).findAny().orElseThrow();
  }

  /** Returns null for a cell that another coprocessor has added to the edit. */
  private @Nullable StoreTtls findState(Cell cell) {
    for (StoreTtls state : stores) {
      if (CellUtil.matchingFamily(cell, state.family)) {
        return state;
      }
    }
    return null;
  }
}
