package dev.tallow.plugin.source;

import dev.tallow.plugin.source.ServerRecords.LoadIntent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.NotServingRegionException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.regionserver.HRegion;
import org.apache.hadoop.hbase.regionserver.HStore;
import org.apache.hadoop.hbase.regionserver.InternalScanner;
import org.apache.hadoop.hbase.regionserver.RegionServerServices;
import org.apache.hadoop.hbase.regionserver.Store;
import org.apache.hadoop.hbase.regionserver.compactions.CompactionRequest;
import org.apache.hadoop.hbase.util.Pair;
import org.apache.hadoop.hbase.wal.WALEdit;
import org.jspecify.annotations.Nullable;

/** One region's bulk loads and purging compactions, which commit apart from their WAL markers. */
final class StoreFileChanges {
  private static final long ONLINE_POLL_INTERVAL_MS = 20;
  private static final long COMMIT_POLL_INTERVAL_MS = 2;

  private final HRegion region;
  private final RegionServerServices services;
  private final Supplier<ServerRecorder> recorder;
  private final LoadSequenceIds loadSequenceIds;
  private final RecentLoads recentLoads = new RecentLoads();
  private final Map<Thread, RunningLoad> loads = new ConcurrentHashMap<>();

  /** The names of the loaded files whose intents the region's next opening would find. */
  private final Set<String> pendingLoadedFiles = ConcurrentHashMap.newKeySet();

  /** From a compaction's first hook to its second. Requests are compared by identity. */
  private final Map<CompactionRequest, Long> purgeLimits =
      Collections.synchronizedMap(new IdentityHashMap<>());

  private final Map<CompactionRequest, PurgeRecorder> purges =
      Collections.synchronizedMap(new IdentityHashMap<>());

  /** Each store's smallest read point when its last compaction of all files was selected. */
  private final Map<String, Long> selectionReadPoints = new ConcurrentHashMap<>();

  /** The purges that are logged and may not yet have replaced their input files. */
  private final Set<PurgeRecorder> committingPurges = ConcurrentHashMap.newKeySet();

  /** At least the sequence id of every finished load's marker in this epoch. */
  private volatile long loadSequenceId;

  /** The greatest id in the name of a file that this epoch loaded. */
  private long loadedFileSequenceId;

  private volatile @Nullable Hook recovery;
  private final BoundedCalls recoveryCalls =
      new BoundedCalls(
          "the logging of what the region's opening has uncovered", Duration.ofSeconds(4));

  StoreFileChanges(
      HRegion region, RegionServerServices services, Supplier<ServerRecorder> recorder) {
    this.region = region;
    this.services = services;
    this.recorder = recorder;
    this.loadSequenceIds = new LoadSequenceIds(region);
  }

  /** See {@link LoadSequenceIds#skipReusableIds}. */
  void skipReusableIds() {
    loadSequenceIds.skipReusableIds();
  }

  /** Examines what is pending for the region, and logs it once the region is online. */
  void beginRecovery(OpeningReader.Result opening) {
    RaisedStores raised = new RaisedStores(region, recorder.get(), opening.raises());
    RegionRecovery begun = new RegionRecovery(region, recorder.get());
    Hook.runGuarded(() -> begun.findCommitted(opening.pending()), this::recordLoss);
    recovery =
        () -> {
          loadSequenceIds.trackMarker(begun.logCommitted());
          raised.logMarkers();
        };
    completeRecoveryWhenOnline();
  }

  /** HBase has no hook after the open marker. */
  private void completeRecoveryWhenOnline() {
    if (region.equals(services.getRegion(region.getRegionInfo().getEncodedName()))) {
      completeRecovery();
    } else if (recovery != null && !region.isClosing() && !services.isStopped()) {
      CompletableFuture.delayedExecutor(ONLINE_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS)
          .execute(this::completeRecoveryWhenOnline);
    }
  }

  /** As {@link #completeRecovery}, which needs the NameNode, for a client's RPC handler. */
  void waitForRecovery() throws RegionTooBusyException {
    if (recovery != null) {
      try {
        recoveryCalls.runCall(Executors.callable(this::completeRecovery));
      } catch (IOException e) {
        throw new RegionTooBusyException("Tallow: " + e.getMessage());
      }
    }
  }

  /** Must precede every change of the open region. */
  void completeRecovery() {
    if (recovery == null || region.getOpenSeqNum() == HConstants.NO_SEQNUM) {
      return;
    }
    synchronized (this) {
      Hook current = recovery;
      if (current != null) {
        Hook.runGuarded(current, this::recordLoss);
        loadSequenceId = region.getMVCC().getWritePoint();
        recovery = null;
      }
    }
  }

  void beginLoad() {
    completeRecovery();
    loads.put(Thread.currentThread(), new RunningLoad(region));
    if (loads.size() > 1) {
      loads.values().forEach(RunningLoad::markOverlap);
    }
  }

  void trackEdit(WALEdit edit) throws InterruptedException, TimeoutException {
    for (RunningLoad load : loads.values()) {
      load.trackEdit(edit);
    }
  }

  /** Returns the calling thread's load. */
  RunningLoad getLoad() {
    return loads.computeIfAbsent(Thread.currentThread(), thread -> new RunningLoad(region));
  }

  /** See {@link RunningLoad#assignSequenceId}. No other load may be committing. */
  void orderLoad(byte[] family, List<Pair<Path, Path>> files, Hook excludeResets) throws Exception {
    long sequenceId =
        getLoad().assignSequenceId(family, files, loadedFileSequenceId, excludeResets);
    loadedFileSequenceId = Math.max(loadedFileSequenceId, sequenceId);
  }

  /** Records and holds the files that the calling thread's load is about to commit. */
  void recordLoadedFiles(byte[] family, List<Pair<Path, Path>> files) {
    RunningLoad load = getLoad();
    List<LoadIntent> intents = new ArrayList<>();
    files.forEach(file -> intents.add(load.addIntent(family, file.getSecond().getName())));
    intents.forEach(intent -> pendingLoadedFiles.add(intent.fileName()));
    recentLoads.beginCommit(intents);
    recorder.get().beginLoad(intents);
  }

  RecentLoads getRecentLoads() {
    return recentLoads;
  }

  void endLoad(boolean succeeded) {
    recentLoads.endCommit(region.getMVCC().getWritePoint());
    synchronized (this) {
      loadSequenceId = region.getMVCC().getWritePoint();
    }
    RunningLoad ending = loads.get(Thread.currentThread());
    if (ending != null) {
      loadSequenceIds.trackMarker(ending.getIntents());
    }
    try (RunningLoad load = loads.remove(Thread.currentThread())) {
      if (load != null) {
        load.endCommit();
        recordOutcome(load, succeeded);
      }
    }
  }

  private void recordOutcome(RunningLoad load, boolean succeeded) {
    if (load.getIntents().isEmpty()) {
      return;
    }
    if (!succeeded && services.isAborted()) {
      // The next opening logs the files. One during a pause of this server has deleted the intents.
      recorder.get().beginLoad(load.getIntents());
      return;
    }
    if (succeeded) {
      Hook.runGuarded(() -> load.findConflict().ifPresent(this::recordLoss), this::recordLoss);
    } else {
      recordLoss("a bulk load failed after its files may have become visible");
    }
    recorder.get().endLoad(load.getIntents());
    load.getIntents().forEach(intent -> pendingLoadedFiles.remove(intent.fileName()));
  }

  /**
   * Waits until the loads of the input files of {@code request} are logged. HBase requests a
   * compaction before it writes a load's marker, and an opening cannot log a file that was
   * compacted.
   *
   * @throws NotServingRegionException if only the region's next opening can log such a load
   */
  void waitForLoads(@Nullable CompactionRequest request)
      throws InterruptedException, NotServingRegionException {
    if (request == null) {
      return;
    }
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(RegionHooks.LOCK_TIMEOUT_SECONDS);
    while (request.getFiles().stream()
            .anyMatch(file -> pendingLoadedFiles.contains(file.getPath().getName()))
        && System.nanoTime() - deadline < 0) {
      if (!recorder.get().isWritable(region)) {
        throw new NotServingRegionException(
            "region %s cannot compact an unlogged bulk load before it opens again"
                .formatted(region.getRegionInfo().getEncodedName()));
      }
      Thread.sleep(COMMIT_POLL_INTERVAL_MS);
    }
  }

  /** HBase takes a compaction's read point after this, and before {@link #beginCompaction}. */
  void trackSelection(Store store, CompactionRequest request) {
    committingPurges.forEach(purge -> purge.trackSelection(request));
    if (request.isAllFiles()) {
      selectionReadPoints.put(store.getColumnFamilyName(), store.getSmallestReadPoint());
    }
  }

  /** Must precede the start of a selected compaction. */
  void raiseOutputId(HStore store, CompactionRequest request) throws ReflectiveOperationException {
    if (PurgeRecorder.isNeeded(store, request)) {
      loadSequenceIds.raiseOutputId(store, request);
    }
  }

  /**
   * Returns whether the compaction may drop tombstones. It may not while a load's marker lies above
   * the purge's limit or the output's id: the log would then show the loaded cells that those
   * tombstones mask. Nor may it if it would retain some of them for a scanner.
   */
  boolean beginCompaction(HStore store, @Nullable CompactionRequest request) throws IOException {
    completeRecovery();
    if (request == null) {
      return !PurgeRecorder.mustKeepTombstones(store);
    }
    endPurges(purge -> purge.isSupersededBy(request));
    if (!PurgeRecorder.isNeeded(store, request)) {
      return !PurgeRecorder.mustKeepTombstones(store);
    }
    long limit = PurgeRecorder.computePurgeLimit(store, request);
    if (!loads.isEmpty()
        || limit < Math.max(loadSequenceId, region.getOpenSeqNum())
        || !loadSequenceIds.isCoveredByOutput(store, request)) {
      return false;
    }
    long readPoint =
        Math.min(
            store.getSmallestReadPoint(),
            selectionReadPoints.getOrDefault(store.getColumnFamilyName(), Long.MAX_VALUE));
    // No marker describes that purge: at a masked put, HBase also drops the column's older
    // tombstones that the scanner cannot see yet, and may have done so in an earlier flush.
    if (TombstoneSearch.mayHaveTombstoneAbove(request.getFiles(), readPoint)) {
      return false;
    }
    purgeLimits.put(request, limit);
    return true;
  }

  /** Returns the scanner that the compaction must read. */
  InternalScanner observeCompaction(
      HStore store, CompactionRequest request, InternalScanner scanner) {
    Long limit = purgeLimits.remove(request);
    if (limit == null) {
      return scanner;
    }
    PurgeRecorder purge = new PurgeRecorder(store, request, scanner, recorder.get(), limit);
    purges.put(request, purge);
    return purge;
  }

  /**
   * A column reset omits masked puts, and the log takes a purge's marker for its commit. So a batch
   * with resets either precedes the marker, by {@code batchLock}, or calls {@link #waitForPurges}.
   */
  void logPurge(CompactionRequest request, BatchLock batchLock) {
    PurgeRecorder purge = purges.remove(request);
    if (purge != null) {
      committingPurges.removeIf(PurgeRecorder::isSettled);
      Hook.runGuarded(
          () -> batchLock.runShared(() -> committingPurges.add(purge)), this::recordLoss);
      // Also if the lock timed out.
      committingPurges.add(purge);
      purge.logPurge();
    }
  }

  /** Waits until each logged purge has committed or failed. The caller excludes other writes. */
  void waitForPurges()
      throws InterruptedException, ReflectiveOperationException, RegionTooBusyException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(RegionHooks.LOCK_TIMEOUT_SECONDS);
    for (PurgeRecorder purge : committingPurges) {
      while (purge.isCommitting()) {
        if (System.nanoTime() - deadline > 0) {
          throw new RegionTooBusyException(
              "a major compaction of region %s did not commit within %d s"
                  .formatted(
                      region.getRegionInfo().getEncodedName(), RegionHooks.LOCK_TIMEOUT_SECONDS));
        }
        Thread.sleep(COMMIT_POLL_INTERVAL_MS);
      }
    }
    detectFailedPurges();
  }

  /** Every snapshot of a region that can compact begins with a flush, which delays a close. */
  void trackFlush() throws IOException {
    committingPurges.removeIf(PurgeRecorder::isSettled);
    for (PurgeRecorder purge : committingPurges) {
      if (!purge.detectFailure()) {
        purge.repeatMarker();
      }
    }
  }

  /** Must precede every write, which the tombstones of a failed purge could mask. */
  void detectFailedPurges() {
    if (!committingPurges.isEmpty()) {
      committingPurges.removeIf(purge -> !purge.detectFailure() && purge.isSettled());
    }
  }

  /** Deletes the intents of the closed region's compactions that never reached their commit. */
  void endFailedPurges() {
    endPurges(purge -> true);
    if (committingPurges.stream().anyMatch(PurgeRecorder::detectFailure)) {
      recordLoss("a region may reopen with the output of a failed major compaction");
      recorder.get().removeFailedPurge(region.getRegionInfo());
    }
  }

  private void endPurges(Predicate<PurgeRecorder> failed) {
    List<PurgeRecorder> ended;
    synchronized (purges) {
      ended = purges.values().stream().filter(failed).toList();
      purges.values().removeIf(ended::contains);
    }
    ended.forEach(PurgeRecorder::endPurge);
  }

  private void recordLoss(String cause) {
    recorder.get().recordLoss(region.getRegionInfo().getTable(), cause);
  }
}
