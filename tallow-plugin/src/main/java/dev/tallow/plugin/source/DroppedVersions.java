package dev.tallow.plugin.source;

import dev.tallow.plugin.OutlivingVersions;
import dev.tallow.plugin.VersionDropListener;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeyValue;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.Threads;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Logs a {@link ColumnReset} for each column of one region from which a flush or compaction has
 * dropped {@link OutlivingVersions}. The resets state what the store has afterwards, so they are
 * right whether or not it committed. An intent covers the time until they are logged.
 *
 * <p>A close waits for the resets. No reset can follow the close's own flush, so the puts that have
 * a TTL are flushed before it.
 */
final class DroppedVersions {
  private static final long POLL_INTERVAL_MS = 20;

  /** The region's writes wait while one marker is read and synced. */
  private static final long MAX_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Replaces {@link #MAX_MARKER_NANOS} while a close waits. */
  private static final long MAX_CLOSING_MARKER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_MARKER_BYTES = 1 << 20;

  /** A cut is wrong from an expiry until its column's reset, so these resets are logged first. */
  private static final long IMMINENT_EXPIRY_MILLIS = TimeUnit.HOURS.toMillis(1);

  private static final int MAX_FLUSH_ATTEMPT_COUNT = 5;

  private final HRegion region;
  private final Supplier<ServerRecorder> recorder;
  private final BatchLock batchLock;
  private final StoreFileChanges fileChanges;

  /** Counts the ended outputs and the logged markers. */
  private final AtomicLong progressCount = new AtomicLong();

  /** What a close waits for: a flush from its first drop, a compaction from its output's end. */
  private final Set<Columns> unlogged = ConcurrentHashMap.newKeySet();

  /** Whether a put with a TTL was written since the opening, or since a flush for the close. */
  private final AtomicBoolean ttlPutWritten = new AtomicBoolean();

  private final Object closeLock = new Object();
  private volatile CloseState closeState = CloseState.OPEN;

  /** Each state adds a restriction to those of the previous one. */
  private enum CloseState {
    OPEN,
    CANCELS_COMPACTIONS,
    REFUSES_TTL_PUTS,
    KEEPS_FLUSHED_VERSIONS
  }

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

  /** {@code request} is null for a flush. Returns null while the region opens. */
  @Nullable VersionDropListener createListener(HStore store, @Nullable CompactionRequest request) {
    return region.getOpenSeqNum() == HConstants.NO_SEQNUM ? null : new Columns(store, request);
  }

  /**
   * The caller holds HBase's lock that makes a flush wait for {@code edit}.
   *
   * @throws NotServingRegionException if {@code edit} has a TTL and the close's own flush would
   *     have it
   */
  void trackEdit(WALEdit edit) throws NotServingRegionException {
    for (Cell cell : edit.getCells()) {
      if (OutlivingVersions.hasTtl(cell)) {
        // The close changes its state before it reads this flag.
        ttlPutWritten.set(true);
        if (hasReached(CloseState.REFUSES_TTL_PUTS)) {
          throw new NotServingRegionException(
              "region %s is closing".formatted(region.getRegionInfo().getEncodedName()));
        }
        return;
      }
    }
  }

  /** Delays the close, while the region still serves, until the resets are logged or stall. */
  synchronized void beginClose() throws InterruptedException {
    if (closeState != CloseState.OPEN) {
      return;
    }
    setCloseState(CloseState.CANCELS_COMPACTIONS);
    flushTtlPuts();
    waitForResets(Set.copyOf(unlogged));
    setCloseState(CloseState.REFUSES_TTL_PUTS);
    flushTtlPuts();
    setCloseState(CloseState.KEEPS_FLUSHED_VERSIONS);
    waitForResets(Set.copyOf(unlogged));
  }

  private void setCloseState(CloseState state) {
    synchronized (closeLock) {
      closeState = state;
    }
  }

  private boolean hasReached(CloseState state) {
    return closeState.compareTo(state) >= 0;
  }

  /** After a failure, the close's own flush keeps the outliving versions, as the log does. */
  private void flushTtlPuts() {
    if (!ttlPutWritten.getAndSet(false)) {
      return;
    }
    try {
      // HBase refuses a flush while another one runs.
      for (int attempt = 0; attempt < MAX_FLUSH_ATTEMPT_COUNT; attempt++) {
        region.waitForFlushes();
        if (region.flush(true).getResult() != HRegion.FlushResult.Result.CANNOT_FLUSH) {
          return;
        }
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DroppedVersions.class)
          .warn("Tallow cannot flush region {} before its close", region, e);
    }
  }

  private void waitForResets(Set<Columns> awaited) throws InterruptedException {
    long previousCount;
    do {
      previousCount = progressCount.get();
      long deadline =
          System.nanoTime() + TimeUnit.SECONDS.toNanos(RegionHooks.LOCK_TIMEOUT_SECONDS);
      while (!Collections.disjoint(awaited, unlogged) && System.nanoTime() - deadline < 0) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    } while (!Collections.disjoint(awaited, unlogged)
        && (isWritingOutput() || progressCount.get() > previousCount));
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
    private final ColumnKeyQueue imminentKeys = new ColumnKeyQueue();
    private final ColumnKeyQueue otherKeys = new ColumnKeyQueue();
    private @Nullable Cell lastColumn;
    private volatile boolean ended;

    Columns(HStore store, @Nullable CompactionRequest request) {
      this.store = store;
      this.request = request;
    }

    @Override
    public boolean addDroppedPut(Cell put, long uncoverTime) {
      if (lastColumn != null && CellUtil.matchingRowColumn(lastColumn, put)) {
        return true;
      }
      if (lastColumn == null && request == null && !registerBeforeClose()) {
        return false;
      }
      if (lastColumn == null) {
        Threads.setDaemonThreadRunning(new Thread(this::logAfterCommit), "tallow-column-resets");
      }
      KeyValue column = (KeyValue) StoredRow.createFirstKey(put, CellUtil.cloneQualifier(put));
      lastColumn = column;
      try {
        boolean imminent = uncoverTime < System.currentTimeMillis() + IMMINENT_EXPIRY_MILLIS;
        (imminent ? imminentKeys : otherKeys).addKey(column);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return true;
    }

    /** Makes a close wait for these columns. Returns false if it is too late for that. */
    private boolean registerBeforeClose() {
      synchronized (closeLock) {
        boolean tooLate =
            hasReached(
                request == null
                    ? CloseState.KEEPS_FLUSHED_VERSIONS
                    : CloseState.CANCELS_COMPACTIONS);
        if (!tooLate) {
          unlogged.add(this);
        }
        return !tooLate;
      }
    }

    @Override
    public void endOutput() throws InterruptedIOException {
      if (lastColumn != null && !ended) {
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
            try (imminentKeys;
                otherKeys) {
              while (isRunning() && !region.isClosed()) {
                Thread.sleep(POLL_INTERVAL_MS);
              }
              if (ended) {
                logResets();
                recorder.get().endVersionDrop(region.getRegionInfo(), intentId);
              }
            } finally {
              unlogged.remove(this);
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
      for (ColumnKeyQueue keys : List.of(imminentKeys, otherKeys)) {
        while (!keys.isEmpty()) {
          if (region.isClosing()) {
            throw new IOException("the region closed before its dropped versions were logged");
          }
          batchLock.runExclusive(() -> appendMarker(keys));
          // The lock is not fair.
          Thread.sleep(POLL_INTERVAL_MS);
        }
      }
      synchronized (unlogged) {
        new SequenceIdFile(region).reserveSequenceIds();
      }
    }

    private void appendMarker(ColumnKeyQueue keys) throws Exception {
      fileChanges.waitForPurges();
      ColumnReset.Attribute resets = new ColumnReset.Attribute();
      Cell column = keys.removeKey();
      try (StoredRow row = StoredRow.openSeekable(store, column)) {
        long deadline =
            System.nanoTime()
                + (closeState == CloseState.OPEN ? MAX_MARKER_NANOS : MAX_CLOSING_MARKER_NANOS);
        while (column != null) {
          row.seekRow(column);
          resets.add(ColumnReset.readColumn(store, row, column, 1));
          boolean continues =
              !keys.isEmpty()
                  && resets.getByteCount() < MAX_MARKER_BYTES
                  && System.nanoTime() - deadline < 0;
          column = continues ? keys.removeKey() : null;
        }
      }
      WalMarkers.appendResets(region, resets);
      progressCount.incrementAndGet();
    }
  }
}
