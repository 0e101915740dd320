package dev.tallow.plugin.source;

import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.client.Append;
import org.apache.hadoop.hbase.client.ColumnFamilyDescriptor;
import org.apache.hadoop.hbase.client.Delete;
import org.apache.hadoop.hbase.client.Durability;
import org.apache.hadoop.hbase.client.Increment;
import org.apache.hadoop.hbase.client.Mutation;
import org.apache.hadoop.hbase.client.Put;
import org.apache.hadoop.hbase.client.RegionInfo;
import org.apache.hadoop.hbase.client.Result;
import org.apache.hadoop.hbase.client.TableDescriptor;
import org.apache.hadoop.hbase.coprocessor.ObserverContext;
import org.apache.hadoop.hbase.coprocessor.RegionCoprocessorEnvironment;
import org.apache.hadoop.hbase.coprocessor.RegionObserver;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.MiniBatchOperationInProgress;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionLifeCycleTracker;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Pair;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.apache.hadoop.hbase.wal.WALKey;
import org.jspecify.annotations.Nullable;

/** The hooks of one protected region. A hook's failure is recorded as the tenant's loss. */
final class RegionHooks implements RegionObserver {
  private static final long LOCK_TIMEOUT_SECONDS = 30;

  private final HRegion region;
  private final RegionServerServices services;
  private volatile @Nullable ServerRecorder recorder;

  /**
   * Shared by writes, and exclusive for a batch with version deletes, so that a {@link ColumnReset}
   * reflects every write with a smaller sequence id. HBase's row locks are shared among writers.
   */
  private final ReentrantReadWriteLock batchLock = new ReentrantReadWriteLock();

  private final Map<Thread, List<LoadIntent>> runningLoads = new ConcurrentHashMap<>();

  RegionHooks(HRegion region, RegionServerServices services) {
    this.region = region;
    this.services = services;
  }

  @Override
  public void postOpen(ObserverContext<RegionCoprocessorEnvironment> context) {
    Hook.runGuarded(() -> getRecorder().recordOpening(region), this::recordLoss);
  }

  @Override
  public void prePut(ObserverContext<RegionCoprocessorEnvironment> context, Put put, WALEdit edit) {
    upgradeDurability(put);
  }

  @Override
  public void preDelete(
      ObserverContext<RegionCoprocessorEnvironment> context, Delete delete, WALEdit edit) {
    upgradeDurability(delete);
  }

  @Override
  public @Nullable Result preAppend(
      ObserverContext<RegionCoprocessorEnvironment> context, Append append, WALEdit edit) {
    upgradeDurability(append);
    return null;
  }

  @Override
  public @Nullable Result preIncrement(
      ObserverContext<RegionCoprocessorEnvironment> context, Increment increment, WALEdit edit) {
    upgradeDurability(increment);
    return null;
  }

  @Override
  public void preBatchMutate(
      ObserverContext<RegionCoprocessorEnvironment> context,
      MiniBatchOperationInProgress<Mutation> batch) {
    runIfEnabled(
        () -> acquireLock(hasVersionDelete(batch) ? batchLock.writeLock() : batchLock.readLock()));
  }

  /**
   * @throws NotServingRegionException if the region began to close and so refuses the read. The
   *     batch is not applied and the client retries it, as with HBase's own read-modify-writes.
   */
  @Override
  public void preWALAppend(
      ObserverContext<RegionCoprocessorEnvironment> context, WALKey key, WALEdit edit)
      throws NotServingRegionException {
    if (!batchLock.isWriteLockedByCurrentThread()) {
      return;
    }
    AtomicReference<@Nullable NotServingRegionException> refusal = new AtomicReference<>();
    runIfEnabled(
        () -> {
          try {
            ColumnReset.addTo(key, edit, region);
          } catch (NotServingRegionException e) {
            refusal.set(e);
          }
        });
    NotServingRegionException exception = refusal.get();
    if (exception != null) {
      throw exception;
    }
  }

  @Override
  public void postBatchMutateIndispensably(
      ObserverContext<RegionCoprocessorEnvironment> context,
      MiniBatchOperationInProgress<Mutation> batch,
      boolean success) {
    releaseLock(batchLock);
  }

  /** Runs after the output is complete and before it replaces the input files. */
  @Override
  public void postCompact(
      ObserverContext<RegionCoprocessorEnvironment> context,
      Store store,
      StoreFile output,
      CompactionLifeCycleTracker tracker,
      @Nullable CompactionRequest request) {
    runIfEnabled(
        () -> {
          if (request != null && mayHavePurgedTombstones(store, request, output)) {
            long maxSequenceId = getPurgeLimit(store, request);
            new PurgeMarker(store.getColumnFamilyDescriptor().getName(), maxSequenceId)
                .appendTo(region);
          }
        });
  }

  @Override
  public void preCommitStoreFile(
      ObserverContext<RegionCoprocessorEnvironment> context,
      byte[] family,
      List<Pair<Path, Path>> files) {
    runIfEnabled(
        () -> {
          RegionInfo info = region.getRegionInfo();
          List<LoadIntent> intents = new ArrayList<>();
          for (Pair<Path, Path> file : files) {
            String name = file.getSecond().getName();
            intents.add(
                new LoadIntent(
                    info.getTable(), info.getEncodedName(), Bytes.toString(family), name));
          }
          runningLoads
              .computeIfAbsent(Thread.currentThread(), thread -> new ArrayList<>())
              .addAll(intents);
          getRecorder().beginLoad(intents);
        });
  }

  @Override
  public void postBulkLoadHFile(
      ObserverContext<RegionCoprocessorEnvironment> context,
      List<Pair<byte[], String>> stagedFiles,
      @Nullable Map<byte[], List<Path>> loadedFiles) {
    List<LoadIntent> intents = runningLoads.remove(Thread.currentThread());
    if (intents != null) {
      Hook.runGuarded(
          () -> {
            if (loadedFiles == null) {
              recordLoss("a bulk load failed after its files may have become visible");
            }
            getRecorder().endLoad(intents);
          },
          this::recordLoss);
    }
  }

  /** Must precede {@link #preBatchMutate}, by which time HBase has chosen not to sync. */
  private void upgradeDurability(Mutation mutation) {
    Durability durability = mutation.getDurability();
    if (durability == Durability.USE_DEFAULT) {
      durability = region.getTableDescriptor().getDurability();
    }
    if (durability == Durability.SKIP_WAL || durability == Durability.ASYNC_WAL) {
      runIfEnabled(() -> mutation.setDurability(Durability.SYNC_WAL));
    }
  }

  private boolean hasVersionDelete(MiniBatchOperationInProgress<Mutation> batch) {
    TableDescriptor table = region.getTableDescriptor();
    for (int index = 0; index < batch.size(); index++) {
      if (batch.getOperation(index) instanceof Delete delete) {
        for (Map.Entry<byte[], List<Cell>> family : delete.getFamilyCellMap().entrySet()) {
          if (table.hasColumnFamily(family.getKey())
              && family.getValue().stream()
                  .anyMatch(cell -> ColumnReset.isVersionDelete(cell, table))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** A compaction that wrote as many cells as it read dropped no tombstone. */
  private static boolean mayHavePurgedTombstones(
      Store store, CompactionRequest request, StoreFile output) {
    ColumnFamilyDescriptor family = store.getColumnFamilyDescriptor();
    return request.isAllFiles()
        && !family.isNewVersionBehavior()
        && family.getKeepDeletedCells() == KeepDeletedCells.FALSE
        && request.getFiles().stream().mapToLong(RegionHooks::countCells).sum()
            != countCells(output);
  }

  /**
   * Returns a sequence id that covers the compaction's input and nothing else in the store. Loaded
   * cells are logged under their marker's id, which exceeds the id of their file.
   */
  private long getPurgeLimit(Store store, CompactionRequest request) {
    long inputLimit =
        request.getFiles().stream().mapToLong(StoreFile::getMaxSequenceId).max().orElse(0);
    // Cells move from the memstore to files, so the memstore is examined first.
    long limit = region.getMVCC().getReadPoint();
    long firstUnflushed =
        region
            .getWAL()
            .getEarliestMemStoreSeqNum(
                region.getRegionInfo().getEncodedNameAsBytes(),
                store.getColumnFamilyDescriptor().getName());
    if (firstUnflushed != HConstants.NO_SEQNUM) {
      limit = Math.min(limit, firstUnflushed - 1);
    }
    return request.getFiles().containsAll(store.getStorefiles())
        ? Math.max(inputLimit, limit)
        : inputLimit;
  }

  private static long countCells(StoreFile file) {
    return ((HStoreFile) file).getReader().getEntries();
  }

  private static void acquireLock(Lock lock) throws InterruptedException, TimeoutException {
    if (!lock.tryLock(LOCK_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      throw new TimeoutException("a region lock was busy for " + LOCK_TIMEOUT_SECONDS + " s");
    }
  }

  private static void releaseLock(ReentrantReadWriteLock lock) {
    if (lock.getReadHoldCount() > 0) {
      lock.readLock().unlock();
    } else if (lock.isWriteLockedByCurrentThread()) {
      lock.writeLock().unlock();
    }
  }

  private void runIfEnabled(Hook hook) {
    ServerRecorder current = recorder;
    if (current == null || !current.isDisabled()) {
      Hook.runGuarded(hook, this::recordLoss);
    }
  }

  private void recordLoss(String cause) {
    getRecorder().recordLoss(region.getRegionInfo().getTable().getNamespaceAsString(), cause);
  }

  private ServerRecorder getRecorder() {
    ServerRecorder current = recorder;
    if (current == null) {
      current = ServerRecorder.getInstance(services);
      recorder = current;
    }
    return current;
  }
}
