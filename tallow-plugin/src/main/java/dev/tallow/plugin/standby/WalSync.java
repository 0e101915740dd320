package dev.tallow.plugin.standby;

import dev.tallow.plugin.source.WalMarkers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.wal.WALActionsListener;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.wal.WAL;

/**
 * Syncs many appends to one WAL to the DataNodes' disks at once.
 *
 * <p>HBase skips a forced sync if it has already flushed the appends without one, so a small marker
 * is appended and synced instead. That covers only the current file, and a roll closes a file
 * without a disk sync. So a roll waits for the open sections, and those that it overtakes fail. A
 * sync on a broken pipeline waits for the roll, so a roll after an error waits only briefly.
 */
final class WalSync implements WALActionsListener {
  /** Also the longest delay of a roll whose pipeline breaks after it was requested. */
  private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long ERROR_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final byte[] MARKER = Bytes.toBytes("TALLOW::SYNC");

  private long startedSyncCount;
  private boolean isSyncing;

  /** The number of the last sync that has succeeded. */
  private long lastSyncNumber;

  private int sectionCount;
  private boolean rolling;
  private boolean isPipelineBroken;

  /** Increases before and after the WAL's file changes. */
  private long rollStepCount;

  /** The instances of one RegionServer. Thread-safe. */
  static final class Registry {
    private final Map<WAL, WalSync> syncsByWal = new ConcurrentHashMap<>();

    Section beginSection(WAL wal) {
      return syncsByWal
          .computeIfAbsent(
              wal,
              key -> {
                WalSync sync = new WalSync();
                wal.registerWALActionsListener(sync);
                return sync;
              })
          .beginSection();
    }
  }

  /** One thread's appends until their sync. */
  final class Section implements AutoCloseable {
    private final long startStepCount = rollStepCount;
    private final boolean open = !rolling;
    private final List<HRegion> regions = new ArrayList<>();
    private boolean hasTried;
    private Optional<IOException> result = Optional.empty();

    /** False during a long roll, when nothing may be appended. */
    boolean isOpen() {
      return open;
    }

    /** Declares an append of {@code region}. */
    void addRegion(HRegion region) {
      regions.add(region);
    }

    /** Syncs at the first call. Returns the failure, if the appends may not be on disk. */
    Optional<IOException> trySync() {
      if (!hasTried) {
        hasTried = true;
        try {
          syncMarker();
          requireNoRoll(startStepCount);
        } catch (IOException e) {
          result = Optional.of(e);
        }
      }
      return result;
    }

    /**
     * A DataNode syncs a file's packets one after the other, so the sections that end during one
     * sync share the next.
     */
    private void syncOrJoin(HRegion region) throws IOException {
      if (tryBeginSync()) {
        boolean isSynced = false;
        try {
          WalMarkers.appendForcedMarker(region, MARKER);
          isSynced = true;
        } finally {
          endSync(isSynced);
        }
      }
    }

    /** A marker must precede its region's closing, which stores the last sequence id. */
    private void syncMarker() throws IOException {
      for (HRegion region : regions) {
        try {
          region.startRegionOperation();
        } catch (NotServingRegionException e) {
          continue;
        }
        try {
          syncOrJoin(region);
          return;
        } finally {
          region.closeRegionOperation();
        }
      }
      throw new IOException("every region closed before its WAL was synced");
    }

    @Override
    public void close() {
      endSection();
    }
  }

  synchronized Section beginSection() {
    waitUntil(() -> !rolling);
    sectionCount++;
    return new Section();
  }

  private synchronized void endSection() {
    sectionCount--;
    notifyAll();
  }

  /** Returns false once a sync that began after this call has succeeded. */
  private synchronized boolean tryBeginSync() throws InterruptedIOException {
    long earlierCount = startedSyncCount;
    try {
      while (isSyncing && lastSyncNumber <= earlierCount) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a sync of the WAL");
    }
    if (lastSyncNumber > earlierCount) {
      return false;
    }
    isSyncing = true;
    startedSyncCount++;
    return true;
  }

  private synchronized void endSync(boolean isSynced) {
    isSyncing = false;
    if (isSynced) {
      lastSyncNumber = startedSyncCount;
    }
    notifyAll();
  }

  private synchronized void requireNoRoll(long startStepCount) throws IOException {
    if (rollStepCount != startStepCount) {
      throw new IOException("the WAL was rolled before it was synced to disk");
    }
  }

  @Override
  public synchronized void logRollRequested(RollRequestReason reason) {
    isPipelineBroken |=
        reason == RollRequestReason.ERROR || reason == RollRequestReason.LOW_REPLICATION;
    notifyAll();
  }

  @Override
  public synchronized void preLogRoll(Path oldPath, Path newPath) {
    rolling = true;
    waitUntil(() -> sectionCount == 0);
    rollStepCount++;
  }

  @Override
  public synchronized void postLogRoll(Path oldPath, Path newPath) {
    rolling = false;
    isPipelineBroken = false;
    rollStepCount++;
    notifyAll();
  }

  /** Returns after {@link #WAIT_NANOS} at the latest. */
  private synchronized void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    try {
      while (!condition.getAsBoolean()) {
        long remainingNanos =
            startNanos + (isPipelineBroken ? ERROR_WAIT_NANOS : WAIT_NANOS) - System.nanoTime();
        if (remainingNanos <= 0) {
          return;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
