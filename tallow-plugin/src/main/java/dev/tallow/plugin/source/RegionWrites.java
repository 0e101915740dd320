package dev.tallow.plugin.source;

import dev.tallow.plugin.InMemoryFlushSuspension;
import java.util.List;
import java.util.function.Consumer;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.apache.hadoop.hbase.wal.WALKeyImpl;

/** The steps that add {@link ColumnReset}s and discards to the batches of one region. */
final class RegionWrites {
  private final HRegion region;
  private final BatchLock batchLock;
  private final StoreFileChanges fileChanges;
  private final OrderedColumns orderedColumns;
  private final VersionDiscards discards;
  private final Consumer<String> lossRecorder;
  private final InMemoryFlushSuspension flushSuspension = new InMemoryFlushSuspension();

  RegionWrites(
      HRegion region,
      BatchLock batchLock,
      StoreFileChanges fileChanges,
      OrderedColumns orderedColumns,
      VersionDiscards discards,
      Consumer<String> lossRecorder) {
    this.region = region;
    this.batchLock = batchLock;
    this.fileChanges = fileChanges;
    this.orderedColumns = orderedColumns;
    this.discards = discards;
    this.lossRecorder = lossRecorder;
  }

  void lockBatch(MiniBatchOperationInProgress<Mutation> batch) throws Exception {
    fileChanges.detectFailedPurges();
    // The shared lock keeps a concurrent delete from changing the decision.
    batchLock.lockShared(batch);
    List<Mutation> revertMutations = RevertCondition.listBoundMutations(batch);
    if (!revertMutations.isEmpty() || orderedColumns.needsResets(batch)) {
      excludeOtherWrites();
      RevertCondition.recheckWrite(region, fileChanges.getRecentLoads(), revertMutations);
      UncoveredVersions.addRewrites(batch, region);
    }
  }

  private void excludeOtherWrites() throws Exception {
    batchLock.upgradeToExclusive();
    fileChanges.waitForPurges();
  }

  /**
   * Runs before the WAL append of each of a batch's edits. After either exception, HBase does not
   * apply the edit and the client retries it, as with HBase's own read-modify-writes.
   *
   * @throws RegionTooBusyException if other batches do not let this one proceed
   * @throws NotServingRegionException if the region began to close and so refuses a read
   */
  void prepareEdit(WALKey key, WALEdit edit, boolean isEnabled)
      throws NotServingRegionException, RegionTooBusyException {
    Hook.runGuarded(
        () -> addDiscards((WALKeyImpl) key, edit, isEnabled),
        RegionTooBusyException.class,
        lossRecorder);
    if (isEnabled) {
      Hook.runGuarded(() -> addResets(key, edit), NotServingRegionException.class, lossRecorder);
    }
    // Also with the hooks off, because the resets after their return depend on these writes.
    Hook.runGuarded(() -> orderedColumns.trackEdit(edit), lossRecorder);
  }

  private void addDiscards(WALKeyImpl key, WALEdit edit, boolean isEnabled) throws Exception {
    List<Cell> cells = WalMarkers.listDataCells(edit);
    boolean mayDisplace = discards.trackEdit(key, cells);
    if (!mayDisplace && !batchLock.isExclusive()) {
      return;
    }
    if (!isEnabled || !batchLock.hasHold()) {
      discards.skipEdit();
      return;
    }
    if (!batchLock.isExclusive() && discards.needsExclusiveLock()) {
      excludeOtherWrites();
    }
    List<KeyValue> added = discards.addMarkers(key, cells, orderedColumns::isLoggedPut);
    if (!added.isEmpty()) {
      WALEdit addedEdit = new WALEdit();
      addedEdit.getCells().addAll(added);
      fileChanges.trackEdit(addedEdit);
    }
  }

  private void addResets(WALKey key, WALEdit edit) throws Exception {
    ColumnReset.Attribute resets = new ColumnReset.Attribute();
    if (batchLock.isExclusive()) {
      ColumnReset.addResets(edit, region, resets);
      orderedColumns.addResets(key, edit, resets);
    }
    resets.attachTo(key);
    fileChanges.trackEdit(edit);
    flushSuspension.beginBatch(region, edit);
  }

  /** Runs once the store has the cells of {@code batch}, before they become visible. */
  void completeBatch(MiniBatchOperationInProgress<Mutation> batch) {
    Hook.runGuarded(discards::completeBatch, lossRecorder);
    endBatch(batch);
  }

  /**
   * Runs after a success or a failure, and may be repeated. Returns whether the batch may have
   * logged discards that the store lacks.
   */
  boolean endBatch(MiniBatchOperationInProgress<Mutation> batch) {
    boolean lacksDiscards = discards.endBatch();
    Hook.runGuarded(() -> discards.trackUnloggedPuts(batch), lossRecorder);
    Hook.runGuarded(() -> batchLock.unlockBatch(batch), lossRecorder);
    Hook.runGuarded(() -> flushSuspension.endBatch(region), lossRecorder);
    return lacksDiscards;
  }
}
