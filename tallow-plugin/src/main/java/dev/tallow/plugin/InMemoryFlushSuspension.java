package dev.tallow.plugin;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellComparator;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.PrivateCellUtil;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.wal.WALEdit;

/**
 * Keeps the cells of a batch with duplicate keys in one MemStore segment, where the last one wins.
 *
 * <p>A batch's cells share one sequence id. A {@code CompactingMemStore} can start a new segment
 * between any two of them, and has no order for equal cells of different segments. It starts none
 * in WAL replay mode, which has no other effect. One instance serves one region.
 */
public final class InMemoryFlushSuspension {
  /** The threads whose current batch has duplicate keys. Changed under this object's monitor. */
  private final Set<Thread> writerThreads = ConcurrentHashMap.newKeySet();

  /**
   * Suspends the in-memory flushes of {@code region} if {@code edit} needs it. Call it from {@code
   * preWALAppend}: the edit then has the cells of increments, appends and coprocessors too.
   */
  public void beginBatch(HRegion region, WALEdit edit) {
    List<HStore> stores = region.getStores();
    if (stores.stream()
        .anyMatch(store -> store.isSloppyMemStore() && hasDuplicateKeys(edit, store))) {
      synchronized (this) {
        writerThreads.add(Thread.currentThread());
        stores.forEach(HStore::startReplayingFromWAL);
      }
      // The mode is not volatile, so a write with an earlier sequence id can still start a segment.
      // A later one sees the mode, because it gets its sequence id under the monitor of the MVCC.
      region.getMVCC().await();
    }
  }

  /** Ends the suspension of this thread's batch, if it has one. */
  public void endBatch(HRegion region) {
    if (writerThreads.contains(Thread.currentThread())) {
      synchronized (this) {
        writerThreads.remove(Thread.currentThread());
        if (writerThreads.isEmpty()) {
          region.getStores().forEach(HStore::stopReplayingFromWAL);
        }
      }
    }
  }

  private static boolean hasDuplicateKeys(WALEdit edit, HStore store) {
    byte[] family = store.getColumnFamilyDescriptor().getName();
    Set<Cell> keys =
        new TreeSet<>(
            (left, right) ->
                PrivateCellUtil.compareKeyIgnoresMvcc(CellComparator.getInstance(), left, right));
    for (Cell cell : edit.getCells()) {
      if (CellUtil.matchingFamily(cell, family) && !keys.add(cell)) {
        return true;
      }
    }
    return false;
  }
}
