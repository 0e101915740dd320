package dev.tallow.plugin.source;

import dev.tallow.plugin.OutlivingVersions;
import dev.tallow.plugin.VersionDropListener;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.Bytes;
import org.apache.hadoop.hbase.util.Threads;
import org.apache.hbase.thirdparty.com.google.common.io.FileBackedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Logs a {@link ColumnReset} for each column of one region from which a flush or compaction has
 * dropped {@link OutlivingVersions}. The resets state what the store has afterwards, so they are
 * right whether or not it committed. An intent covers the time until they are logged.
 *
 * <p>A close waits for the resets, so their number is bounded. A version beyond the bound stays in
 * the store, as it does in the log, until a later compaction drops it.
 */
final class DroppedVersions {
  private static final long POLL_INTERVAL_MS = 20;

  /** More keys than this wait in a temporary file. */
  private static final int MAX_BUFFER_BYTES = 4 << 20;

  /** The region's writes wait while one marker is read and synced. */
  private static final long MAX_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_MARKER_BYTES = 1 << 20;

  /** Bounds the estimated size of the region's unlogged resets. */
  private static final int MAX_PENDING_BYTES = 64 << 20;

  static final int MAX_PENDING_COLUMN_COUNT = 16_384;

  private final HRegion region;
  private final Supplier<ServerRecorder> recorder;
  private final BatchLock batchLock;
  private final StoreFileChanges fileChanges;
  private final Semaphore availableBytes = new Semaphore(MAX_PENDING_BYTES);

  /** Counts the ended outputs and the logged markers. */
  private final AtomicLong progressCount = new AtomicLong();

  /** What a close waits for: a flush from its first drop, a compaction from its output's end. */
  private final Set<Columns> unlogged = ConcurrentHashMap.newKeySet();

  private final Object closeLock = new Object();
  private volatile boolean closing;

  DroppedVersions(
      HRegion region,
      Supplier<ServerRecorder> recorder,
      BatchLock batchLock,
      StoreFileChanges fileChanges) {
    this.region = region;
    this.recorder = recorder;
    this.batchLock = batchLock;
    this.fileChanges = fileChanges;
  }

  /** {@code request} is null for a flush. Returns null while the region opens or closes. */
  @Nullable VersionDropListener createListener(HStore store, @Nullable CompactionRequest request) {
    return region.getOpenSeqNum() == HConstants.NO_SEQNUM || closing
        ? null
        : new Columns(store, request);
  }

  /** Delays the close, while the region still serves, until the resets are logged or stall. */
  void beginClose() throws InterruptedException {
    synchronized (closeLock) {
      closing = true;
    }
    long previousCount;
    do {
      previousCount = progressCount.get();
      long deadline =
          System.nanoTime() + TimeUnit.SECONDS.toNanos(RegionHooks.LOCK_TIMEOUT_SECONDS);
      while (!unlogged.isEmpty() && System.nanoTime() - deadline < 0) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    } while (!unlogged.isEmpty() && (isWritingOutput() || progressCount.get() > previousCount));
  }

  /** HBase's close also waits for a running flush without a timeout. */
  private boolean isWritingOutput() {
    return unlogged.stream().anyMatch(columns -> !columns.ended)
        && recorder.get().isWritable(region);
  }

  /** The columns of one flush or compaction. A thread of their own waits for its end. */
  private final class Columns implements VersionDropListener {
    private final HStore store;
    private final @Nullable CompactionRequest request;
    private final String intentId = UUID.randomUUID().toString();
    private final FileBackedOutputStream keys = new FileBackedOutputStream(MAX_BUFFER_BYTES);
    private @Nullable Cell lastColumn;
    private final AtomicInteger reservedBytes = new AtomicInteger();
    private long columnCount;
    private volatile boolean ended;

    Columns(HStore store, @Nullable CompactionRequest request) {
      this.store = store;
      this.request = request;
    }

    @Override
    public boolean addDroppedPut(Cell put, long newerByteCount) {
      if (lastColumn != null && CellUtil.matchingRowColumn(lastColumn, put)) {
        return true;
      }
      int byteCount =
          (int)
              Math.min(
                  MAX_PENDING_BYTES,
                  Math.max(newerByteCount, MAX_PENDING_BYTES / MAX_PENDING_COLUMN_COUNT));
      if (closing || !availableBytes.tryAcquire(byteCount)) {
        return false;
      }
      if (lastColumn == null && request == null && !registerBeforeClose()) {
        availableBytes.release(byteCount);
        return false;
      }
      reservedBytes.addAndGet(byteCount);
      if (lastColumn == null) {
        Threads.setDaemonThreadRunning(new Thread(this::logAfterCommit), "tallow-column-resets");
      }
      KeyValue column = (KeyValue) StoredRow.createFirstKey(put, CellUtil.cloneQualifier(put));
      lastColumn = column;
      try {
        keys.write(Bytes.add(Bytes.toBytes(column.getKeyLength()), column.getKey()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      columnCount++;
      return true;
    }

    /** Makes a close wait for these columns. Returns false if the close has begun. */
    private boolean registerBeforeClose() {
      synchronized (closeLock) {
        if (!closing) {
          unlogged.add(this);
        }
        return !closing;
      }
    }

    @Override
    public void endOutput() throws InterruptedIOException {
      if (columnCount > 0 && !ended) {
        if (request != null && !registerBeforeClose()) {
          throw new InterruptedIOException(
              "region %s is closing and cannot log the versions that this compaction drops"
                  .formatted(region.getRegionInfo().getEncodedName()));
        }
        fileChanges.completeRecovery();
        recorder.get().beginVersionDrop(region.getRegionInfo(), intentId);
        progressCount.incrementAndGet();
        ended = true;
      }
    }

    private void logAfterCommit() {
      Hook.runGuarded(
          () -> {
            try (keys) {
              while (isRunning() && !region.isClosed()) {
                Thread.sleep(POLL_INTERVAL_MS);
              }
              if (ended) {
                logResets();
                recorder.get().endVersionDrop(region.getRegionInfo(), intentId);
              }
            } finally {
              availableBytes.release(reservedBytes.get());
              unlogged.remove(this);
              keys.reset();
            }
          },
          this::recordLoss);
    }

    /** Without a WAL, the intent stays for the region's next opening. */
    private void recordLoss(String cause) {
      if (recorder.get().isWritable(region)) {
        recorder.get().recordLoss(region.getRegionInfo().getTable(), cause);
        recorder.get().endVersionDrop(region.getRegionInfo(), intentId);
      }
    }

    /** A commit ends either state under the lock that excludes new scanners. */
    private boolean isRunning() throws ReflectiveOperationException {
      return request == null
          ? store.getSnapshotSize().getDataSize() > 0
          : PurgeRecorder.holdsInputFiles(store, request);
    }

    private void logResets() throws Exception {
      try (DataInputStream input =
          new DataInputStream(new BufferedInputStream(keys.asByteSource().openStream()))) {
        while (columnCount > 0) {
          if (region.isClosing()) {
            throw new IOException("the region closed before its dropped versions were logged");
          }
          batchLock.runExclusive(() -> appendMarker(input));
          // The lock is not fair.
          Thread.sleep(POLL_INTERVAL_MS);
        }
      }
      // Concurrent calls could write their ids in descending order, which HBase refuses.
      synchronized (unlogged) {
        RegionRecovery.reserveSequenceIds(region);
      }
    }

    private static Cell readColumnKey(DataInputStream input) throws IOException {
      return new KeyValue.KeyOnlyKeyValue(input.readNBytes(input.readInt()));
    }

    private void appendMarker(DataInputStream input) throws Exception {
      fileChanges.waitForPurges();
      ColumnReset.Attribute resets = new ColumnReset.Attribute();
      long deadline = System.nanoTime() + MAX_MARKER_NANOS;
      Cell column = readColumnKey(input);
      while (column != null) {
        try (StoredRow row = new StoredRow(store, column)) {
          do {
            resets.add(ColumnReset.readColumn(store, row, column, 1));
            boolean continues =
                --columnCount > 0
                    && resets.getByteCount() < MAX_MARKER_BYTES
                    && System.nanoTime() - deadline < 0;
            column = continues ? readColumnKey(input) : null;
          } while (column != null && row.containsColumn(column));
        }
      }
      WalMarkers.appendResets(region, resets);
      progressCount.incrementAndGet();
    }
  }
}
