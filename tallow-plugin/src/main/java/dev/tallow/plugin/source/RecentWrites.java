package dev.tallow.plugin.source;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.regionserver.MultiVersionConcurrencyControl;
import org.apache.hadoop.hbase.wal.WALKeyImpl;
import org.jspecify.annotations.Nullable;

/**
 * Orders one region's concurrent edits of each column, which HBase's shared row locks do not, and
 * bounds the timestamps that the column has. An edit waits only until its predecessors have their
 * sequence ids, so their WAL syncs overlap, unless it must read their cells. Columns with equal
 * hashes count as one. Thread-safe.
 */
final class RecentWrites {
  /** Exceeds the usual time from HBase's choice of a timestamp to the edit's hook. */
  private static final long RETENTION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_RETAINED_COLUMN_COUNT = 1 << 15;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(20);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final MultiVersionConcurrencyControl mvcc;
  private final Deque<Edit> edits = new ArrayDeque<>();
  private Map<Long, ColumnWrite> lastWrites = new HashMap<>();

  /** Bounds the timestamps of the edits that are no longer retained. */
  private long maxEvictedTimestamp = Long.MIN_VALUE;

  /** An edit's cells in one column. {@link #addEdit} fills in what precedes them. */
  static final class ColumnWrite {
    private final Long hash;
    private long maxTimestamp;
    private long maxEarlierTimestamp;
    private @Nullable Edit edit;
    private @Nullable Edit predecessor;

    ColumnWrite(long hash, long maxTimestamp) {
      this.hash = hash;
      this.maxTimestamp = maxTimestamp;
    }

    /** Bounds the timestamps of this column in the edits that were added before. */
    long getMaxEarlierTimestamp() {
      return maxEarlierTimestamp;
    }
  }

  /** One WAL entry that is about to be appended. */
  static final class Edit {
    private final WALKeyImpl key;
    private final List<ColumnWrite> columns;
    private final long startNanos = System.nanoTime();
    private volatile boolean ended;

    /** The edits that must take their sequence ids first; empty once they have. */
    private volatile List<Edit> predecessors = List.of();

    Edit(WALKeyImpl key, List<ColumnWrite> columns) {
      this.key = key;
      this.columns = columns;
    }

    /** Must be called when the edit's batch ends, also by a failure. */
    void markEnded() {
      ended = true;
    }

    private boolean hasSequenceId() {
      return key.getWriteEntry() != null;
    }
  }

  RecentWrites(MultiVersionConcurrencyControl mvcc) {
    this.mvcc = mvcc;
  }

  /** Registers {@code edit}, and returns when the earlier edits of its columns are sequenced. */
  void addEdit(Edit edit) throws RegionTooBusyException {
    addEdit(edit, System.nanoTime() + TimeUnit.SECONDS.toNanos(RegionHooks.LOCK_TIMEOUT_SECONDS));
  }

  /** {@code deadline} is a reading of {@link System#nanoTime}. */
  void addEdit(Edit edit, long deadline) throws RegionTooBusyException {
    registerEdit(edit);
    waitForPredecessors(edit, deadline);
    edit.predecessors = List.of();
  }

  private synchronized void registerEdit(Edit edit) {
    evictEdits(edit.startNanos);
    Set<Edit> predecessors = new HashSet<>();
    for (ColumnWrite column : edit.columns) {
      column.edit = edit;
      column.maxEarlierTimestamp = maxEvictedTimestamp;
      ColumnWrite previous = lastWrites.put(column.hash, column);
      if (previous != null) {
        column.maxEarlierTimestamp = Math.max(maxEvictedTimestamp, previous.maxTimestamp);
        column.maxTimestamp = Math.max(column.maxTimestamp, previous.maxTimestamp);
        Edit predecessor = previous.edit == edit ? previous.predecessor : previous.edit;
        if (predecessor != null && !isVisible(predecessor)) {
          column.predecessor = predecessor;
          predecessors.add(predecessor);
        }
      }
    }
    edit.predecessors = List.copyOf(predecessors);
    edits.add(edit);
  }

  /** Evicts in the order of registration, so an evicted edit's predecessors are visible too. */
  private void evictEdits(long nowNanos) {
    while (!edits.isEmpty()
        && edits.getFirst().ended
        && (!edits.getFirst().hasSequenceId() || isVisible(edits.getFirst()))
        && (nowNanos - edits.getFirst().startNanos > RETENTION_NANOS
            || lastWrites.size() > MAX_RETAINED_COLUMN_COUNT)) {
      Edit evicted = edits.removeFirst();
      for (ColumnWrite column : evicted.columns) {
        if (lastWrites.remove(column.hash, column)) {
          maxEvictedTimestamp = Math.max(maxEvictedTimestamp, column.maxTimestamp);
        }
        column.predecessor = null;
      }
      // All earlier edits have ended, and a chain of failed ones must not stay reachable.
      evicted.predecessors = List.of();
      if (edits.isEmpty()) {
        // A map never shrinks its table.
        lastWrites = new HashMap<>();
      }
    }
  }

  private boolean isVisible(Edit edit) {
    MultiVersionConcurrencyControl.WriteEntry entry = edit.key.getWriteEntry();
    return entry != null && entry.getWriteNumber() <= mvcc.getReadPoint();
  }

  /**
   * HBase has no hook between an edit's append and its sync, so this polls. An edit that failed may
   * not have waited for its own predecessors, so those count too. Each is visited once, because
   * failed edits of the same columns are reachable on exponentially many paths.
   */
  private static void waitForPredecessors(Edit edit, long deadline) throws RegionTooBusyException {
    if (edit.predecessors.isEmpty()) {
      return;
    }
    Set<Edit> visited = new HashSet<>(edit.predecessors);
    Deque<Edit> pending = new ArrayDeque<>(edit.predecessors);
    while (!pending.isEmpty()) {
      Edit predecessor = pending.removeFirst();
      waitForAppend(predecessor, deadline);
      predecessor.predecessors.stream().filter(visited::add).forEach(pending::addLast);
    }
  }

  private static void waitForAppend(Edit edit, long deadline) throws RegionTooBusyException {
    long startNanos = System.nanoTime();
    while (!edit.ended && !edit.hasSequenceId()) {
      long nowNanos = System.nanoTime();
      if (nowNanos - deadline > 0) {
        throw new RegionTooBusyException(
            "an earlier write to the same column did not reach the WAL within %d s"
                .formatted(RegionHooks.LOCK_TIMEOUT_SECONDS));
      }
      // The interval grows, so that the handlers which wait through a WAL's stall use no CPU.
      LockSupport.parkNanos(
          Math.max(
              POLL_INTERVAL_NANOS,
              Math.min((nowNanos - startNanos) / 16, MAX_POLL_INTERVAL_NANOS)));
    }
  }

  /** Waits until the store has the earlier edits of {@code column}, whose edit was added. */
  void waitForEarlierCells(ColumnWrite column) {
    if (column.predecessor != null && !isVisible(column.predecessor)) {
      mvcc.await();
    }
  }
}
