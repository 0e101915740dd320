package dev.tallow.plugin.source;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.Cell;
import org.apache.hadoop.hbase.CellUtil;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.KeepDeletedCells;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.HStoreFile;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.KeyValueScanner;
import org.apache.hadoop.hbase.regionserver.NonReversedNonLazyKeyValueScanner;
import org.apache.hadoop.hbase.regionserver.ScannerContext;
import org.apache.hadoop.hbase.regionserver.Shipper;
import org.apache.hadoop.hbase.regionserver.StoreFile;
import org.apache.hadoop.hbase.regionserver.StripeStoreEngine;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;

/**
 * Observes the output of a compaction of all of a store's files, and logs which tombstones it
 * dropped. The compaction's commit and the WAL marker are not atomic, so an intent covers both.
 */
final class PurgeRecorder extends NonReversedNonLazyKeyValueScanner implements InternalScanner {
  private static final long COMMIT_POLL_INTERVAL_MS = 50;

  private final HStore store;
  private final CompactionRequest request;
  private final InternalScanner input;
  private final ServerRecorder recorder;
  private final long smallestReadPoint;
  private final long youngTimestamp;
  private long outputCellCount;
  private long retainedSequenceId = Long.MAX_VALUE;
  private long retainedTimestamp = Long.MAX_VALUE;
  private boolean intentWritten;

  PurgeRecorder(
      HStore store, CompactionRequest request, InternalScanner input, ServerRecorder recorder) {
    this.store = store;
    this.request = request;
    this.input = input;
    this.recorder = recorder;
    this.smallestReadPoint = store.getSmallestReadPoint();
    long delayMs = store.getScanInfo().getTimeToPurgeDeletes();
    this.youngTimestamp = delayMs > 0 ? System.currentTimeMillis() - delayMs : Long.MAX_VALUE;
  }

  /** Whether the store purges by rules that no marker describes, so it must keep its tombstones. */
  static boolean mustKeepTombstones(HStore store) {
    return !store.getColumnFamilyDescriptor().isNewVersionBehavior()
        && (store.getColumnFamilyDescriptor().getKeepDeletedCells() != KeepDeletedCells.FALSE
            || store.getStoreEngine() instanceof StripeStoreEngine);
  }

  /** Under NEW_VERSION_BEHAVIOR a tombstone masks no later put, so its purge has no effect. */
  static boolean isNeeded(HStore store, CompactionRequest request) {
    return request.isAllFiles()
        && !store.getColumnFamilyDescriptor().isNewVersionBehavior()
        && !mustKeepTombstones(store);
  }

  @Override
  public boolean next(List<Cell> cells, ScannerContext context) throws IOException {
    int start = cells.size();
    boolean hasMore = input.next(cells, context);
    outputCellCount += cells.size() - start;
    for (Cell cell : cells.subList(start, cells.size())) {
      if (CellUtil.isDelete(cell)) {
        trackRetainedTombstone(cell);
      }
    }
    // A compaction that wrote as many cells as it read dropped no tombstone.
    if (!hasMore && !intentWritten && outputCellCount != countInputCells()) {
      intentWritten = true;
      Hook.runGuarded(
          () -> recorder.beginPurge(getIntent()),
          cause -> recorder.recordLoss(store.getTableName(), cause));
    }
    return hasMore;
  }

  /** HBase retains a tombstone that is younger than the purge delay or than an open scanner. */
  private void trackRetainedTombstone(Cell tombstone) {
    if (tombstone.getTimestamp() < youngTimestamp
        && (youngTimestamp == Long.MAX_VALUE || tombstone.getSequenceId() > smallestReadPoint)) {
      retainedSequenceId = Math.min(retainedSequenceId, tombstone.getSequenceId());
    } else {
      retainedTimestamp = Math.min(retainedTimestamp, tombstone.getTimestamp());
    }
  }

  boolean observes(CompactionRequest other) {
    return request == other;
  }

  /** Logs the purge. The output is complete and has not yet replaced the input files. */
  void logPurge() throws IOException {
    if (intentWritten) {
      byte[] family = store.getColumnFamilyDescriptor().getName();
      new PurgeMarker(family, getPurgeLimit(), retainedSequenceId, retainedTimestamp)
          .appendTo(store.getHRegion());
      endPurgeAfterCommit();
    }
  }

  /** HBase has no hook after the commit. Renaming the output into the store already commits it. */
  private void endPurgeAfterCommit() {
    if (store.getStoreEngine().requireWritingToTmpDirFirst()
        || !store.getStorefiles().containsAll(request.getFiles())) {
      recorder.endPurge(getIntent());
    } else if (!store.getHRegion().isClosed()) {
      CompletableFuture.delayedExecutor(COMMIT_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)
          .execute(this::endPurgeAfterCommit);
    }
  }

  /**
   * Returns a sequence id that covers the compaction's input and nothing else in the store. Loaded
   * cells are logged under their marker's id, which exceeds the id of their file.
   */
  private long getPurgeLimit() {
    HRegion region = store.getHRegion();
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

  private long countInputCells() {
    return request.getFiles().stream()
        .mapToLong(file -> ((HStoreFile) file).getReader().getEntries())
        .sum();
  }

  private ServerRecords.PurgeIntent getIntent() {
    String name =
        store.getRegionInfo().getEncodedName() + "." + store.getColumnFamilyName().hashCode();
    return ServerRecords.PurgeIntent.of(store.getTableName(), name);
  }

  /** The MOB compactor releases the blocks that it has read only through a KeyValueScanner. */
  @Override
  public void shipped() throws IOException {
    if (input instanceof Shipper shipper) {
      shipper.shipped();
    }
  }

  @Override
  public Cell peek() {
    return ((KeyValueScanner) input).peek();
  }

  @Override
  public Cell next() throws IOException {
    return ((KeyValueScanner) input).next();
  }

  @Override
  public boolean seek(Cell key) throws IOException {
    return ((KeyValueScanner) input).seek(key);
  }

  @Override
  public boolean reseek(Cell key) throws IOException {
    return ((KeyValueScanner) input).reseek(key);
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
