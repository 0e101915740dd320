package dev.tallow.source.sequence;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Operation;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.LogStage;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.HeldBatch;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardBudget;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardChange;
import dev.tallow.source.capture.ShardState;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.Slice;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.sequence.SealedTimeReader.SealedTime;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees one shard's batches. It removes slices that are sealed, copies those of stalled tenants out
 * of shared batches, and as a last resort replaces a stalled tenant's cells by a gap. Not
 * thread-safe.
 */
public final class BatchCollector {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCollector.class);
  private static final int MIN_BATCHES_TO_MERGE = 16;

  /**
   * In an overload every tenant's watermark is late, and each shard would read all their queues.
   */
  private static final int MAX_LATE_READ_COUNT = 64;

  private final Shards shards;
  private final Shard shard;

  private final Spool spool;
  private final WalSource source;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Executor readers;
  private final SealedTimeReader sealedTimeReader;
  private final Map<String, Stall> stalls = new HashMap<>();
  private final Map<String, OpeningBarriers> barriersByTenant = new HashMap<>();
  private final ExclusionLosses exclusionLosses = new ExclusionLosses();
  private @Nullable Future<SealedTimes> startedRead;
  private long observationTime;

  /** What the tenants' queues held at or after this process's time {@code startTime}. */
  private record SealedTimes(long startTime, Map<String, SealedTime> byTenant) {}

  /** The removal of the sealed slices of {@code state}; {@code change} is empty if it has none. */
  record Removal(ShardState state, Optional<ShardChange.Replace> change) {}

  /** A tenant with slices has been at {@code logTime} since this process's time {@code since}. */
  record Stall(long logTime, long since) {}

  /** Tenants' queues and live slices are read concurrently on {@code readers}. */
  public BatchCollector(
      Shards shards,
      Shard shard,
      Spool spool,
      WalSource source,
      Supplier<Settings> settings,
      InstantSource clock,
      Executor readers) {
    this.readers = readers;
    this.shards = shards;
    this.shard = shard;

    this.spool = spool;
    this.source = source;
    this.settings = settings;
    this.clock = clock;
    this.sealedTimeReader = new SealedTimeReader(shards, spool, source, settings, clock);
  }

  /**
   * Frees what it can after a capture pass that ended with {@code outcome}. During a backlog, the
   * queues are read for the next call while the next pass runs.
   */
  public void runOnce(ShardCapture.Outcome outcome) throws IOException {
    runOnce(outcome, false);
  }

  /** With {@code isRequired}, it does not wait for its usual interval. */
  void runOnce(ShardCapture.Outcome outcome, boolean isRequired) throws IOException {
    Future<SealedTimes> read = startedRead;
    startedRead = null;
    if (shard.getState().slices().isEmpty()) {
      stalls.clear();
      return;
    }
    long bytesBefore = shard.getState().getBatchBytes();
    if (!isRequired
        && outcome == ShardCapture.Outcome.WAITING
        && !needsSpace(outcome)
        && !isDue()) {
      return;
    }
    long startNanos = System.nanoTime();
    boolean backlogged = outcome == ShardCapture.Outcome.BACKLOGGED;
    Removal removal =
        planRemoval(IoFutures.getResult(read != null && backlogged ? read : startRead(null)));
    compactBatches(
        removal.change().isEmpty()
            ? removal.state()
            : shard.commit(removal.state(), removal.change().get()));
    ShardState state = shard.getState();
    boolean blocked =
        outcome == ShardCapture.Outcome.OUT_OF_SPACE && state.getBatchBytes() >= bytesBefore;
    abandonStalledTenant(state, blocked);
    if (backlogged) {
      startedRead = startRead(null);
    }
    LogStage.COLLECTION.recordSince(startNanos);
  }

  /** A collection costs a listing of every shard, so it waits while there is space. */
  private boolean isDue() {
    return shards.isBatchMemoryScarce()
        || Math.abs(clock.millis() - observationTime)
            >= settings.get().get(CaptureSettings.SEAL_INTERVAL).toMillis() * 2 / 5;
  }

  /**
   * Starts the first half of {@link #runOnce} on other threads, if it is due. No other method but
   * {@link #needsSpace} may be called until the result is done.
   */
  Optional<Future<Removal>> startRemovalIfDue() throws IOException {
    startedRead = null;
    if (shard.getState().slices().isEmpty()) {
      stalls.clear();
      return Optional.empty();
    }
    if (!isDue()) {
      return Optional.empty();
    }
    long startNanos = System.nanoTime();
    return Optional.of(
        Futures.transformAsync(
            Futures.submitAsync(() -> startRead(new Semaphore(MAX_LATE_READ_COUNT)), readers),
            sealedTimes -> {
              Removal removal = planRemoval(sealedTimes);
              LogStage.COLLECTION.recordSince(startNanos);
              return Futures.immediateFuture(removal);
            },
            readers));
  }

  /** The second half of {@link #runOnce}, once a pass has committed the removal. */
  void freeStalledSlices() throws IOException {
    compactBatches(shard.getState());
    abandonStalledTenant(shard.getState(), false);
  }

  /** Whether the pass after one that ended with {@code outcome} may depend on a collection. */
  boolean needsSpace(ShardCapture.Outcome outcome) throws IOException {
    return outcome == ShardCapture.Outcome.OUT_OF_SPACE
        || shard.getState().getBatchBytes() >= shards.getBudget().getSealPressureBytes() / 4;
  }

  private ListenableFuture<SealedTimes> startRead(@Nullable Semaphore readPermits)
      throws IOException {
    long startTime = clock.millis();
    Map<String, ListenableFuture<SealedTime>> reads = new HashMap<>();
    Map<String, List<Slice>> slicesByTenant = groupByTenant(shard.getState().slices().stream());
    Predicate<String> isIncluded = name -> SelectionSettings.isIncluded(settings.get(), name);
    slicesByTenant.keySet().removeAll(exclusionLosses.selectSkipped(slicesByTenant, isIncluded));
    slicesByTenant.forEach(
        (tenant, slices) ->
            reads.put(
                tenant,
                Futures.submit(
                    () -> sealedTimeReader.readSealedTime(tenant, slices, readPermits), readers)));
    return Futures.whenAllComplete(reads.values())
        .call(
            () -> {
              Map<String, SealedTime> times = new HashMap<>();
              for (Map.Entry<String, ListenableFuture<SealedTime>> read : reads.entrySet()) {
                times.put(read.getKey(), IoFutures.getResult(read.getValue()));
              }
              // After the sealed times, so the view holds every entry that decided final times.
              shards.refresh();
              return new SealedTimes(startTime, times);
            },
            readers);
  }

  private Removal planRemoval(SealedTimes sealedTimes) throws IOException {
    observationTime = sealedTimes.startTime();
    CaptureView view = shards.updateView();
    ShardState state = view.getState(shard);
    Set<String> removedIds = new TreeSet<>();
    List<Slice> mergedLosses = new ArrayList<>();
    Map<String, Long> collectedTo = new TreeMap<>();
    Map<String, List<Slice>> slicesByTenant = groupByTenant(state.slices().stream());
    for (Map.Entry<String, List<Slice>> entry : slicesByTenant.entrySet()) {
      String tenant = entry.getKey();
      Timeline timeline = new Timeline(view.listSlices(tenant));
      SealedTime sealed = sealedTimes.byTenant().getOrDefault(tenant, SealedTime.UNKNOWN);
      long sealedTo = limitToOrderedTime(tenant, view, timeline, sealed.unneededTo());
      long collectableTime = timeline.getCollectableTime(sealedTo);
      long resolvedTime = view.getProgress(tenant).time();
      long waitTime = resolvedTime;
      for (Slice slice : entry.getValue()) {
        waitTime = Math.min(waitTime, timeline.getFirstTimeAfter(slice, sealedTo));
        if (timeline.getLastTime(slice) <= collectableTime
            && !hasUnsealedDrop(slice, timeline)
            && releaseBulkLoads(slice)) {
          removedIds.add(slice.id());
          collectedTo.put(tenant, Math.min(collectableTime, sealed.sealedTo()));
        }
      }
      mergedLosses.addAll(ExclusionLosses.mergeLosses(entry.getValue(), resolvedTime, removedIds));
      Stall current = new Stall(Math.max(sealedTo, waitTime), clock.millis());
      stalls.merge(tenant, current, (old, now) -> old.logTime() == now.logTime() ? old : now);
    }
    stalls.keySet().retainAll(slicesByTenant.keySet());
    barriersByTenant.keySet().retainAll(slicesByTenant.keySet());
    sealedTimeReader.retainTenants(slicesByTenant.keySet());
    return new Removal(
        state,
        removedIds.isEmpty()
            ? Optional.empty()
            : Optional.of(new ShardChange.Replace(removedIds, mergedLosses, collectedTo)));
  }

  /**
   * Unlike a segment, a gap can pass an opening whose predecessors are unread. The opening and its
   * entries must stay, because those predecessors may raise them beyond the gap.
   */
  private long limitToOrderedTime(String tenant, CaptureView view, Timeline timeline, long sealedTo)
      throws IOException {
    boolean passesOpening =
        timeline.listMarkers().stream()
            .anyMatch(marker -> marker.beginsEpoch() && marker.time() <= sealedTo);
    if (!passesOpening || spool.open(tenant).refresh().openGap() == null) {
      return sealedTo;
    }
    OpeningBarriers barriers =
        barriersByTenant.computeIfAbsent(tenant, name -> new OpeningBarriers(name, shards));
    return Math.min(sealedTo, barriers.findOrderedTime(view, timeline));
  }

  /**
   * Reads the queue again for a slice that drops its namespace. The sealed time may precede a
   * rollback of the spool, and without the drop the older queue would keep its tenant id for ever.
   */
  private boolean hasUnsealedDrop(Slice slice, Timeline timeline) throws IOException {
    for (Slice.Marker marker : slice.markers()) {
      if (marker.operation() instanceof Operation.DropNamespace) {
        SpoolState queue = spool.open(slice.tenant()).refresh();
        if (queue.tenant() != null && queue.sealedTo() < timeline.getTime(marker)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean releaseBulkLoads(Slice slice) {
    try {
      for (Slice.Marker marker : slice.markers()) {
        if (marker.bulkLoad() != null) {
          source.releaseBulkLoad(marker.bulkLoad());
        }
      }
      return true;
    } catch (IOException e) {
      LOG.warn("cannot release a bulk load of tenant {}: {}", slice.tenant(), e.toString());
      return false;
    }
  }

  /**
   * Abandons the largest stalled tenant if all of them hold too much. While capture is {@code
   * blocked}, far less suffices, unless other tenants fill the shard: those are sealed or stall
   * too.
   */
  private void abandonStalledTenant(ShardState state, boolean blocked) throws IOException {
    // The log after a loss restores nothing before a new baseline, so it gets no second timeout.
    Set<String> broken =
        state.slices().stream()
            .filter(slice -> slice.lostRange() != null)
            .map(Slice::tenant)
            .collect(Collectors.toSet());
    Duration timeout = settings.get().get(CaptureSettings.STALL_TIMEOUT);
    List<Slice> stalled =
        state.slices().stream()
            .filter(slice -> slice.extent() != null)
            .filter(slice -> broken.contains(slice.tenant()) || isStalled(slice.tenant(), timeout))
            .toList();
    long pinnedBytes = shards.getBudget().getPinnedBytes();
    long otherBytes = sumBytes(state.slices()) - sumBytes(stalled);
    if (sumBytes(stalled) <= (blocked ? Math.min(pinnedBytes / 4, otherBytes) : pinnedBytes)) {
      return;
    }
    List<Slice> largest =
        Collections.max(
            groupByTenant(stalled.stream()).values(),
            Comparator.comparingLong(BatchCollector::sumBytes));
    String tenant = largest.get(0).tenant();
    String server = shards.getView().getProgress(tenant).blockingServer();
    String cause =
        isStalled(tenant, timeout) ? "for " + timeout.toSeconds() + " s" : "after a loss";
    String message =
        "the log could not be sealed %s%s, and it filled a capture shard of %d bytes; raise log.cap"
            .formatted(
                cause,
                server == null ? "" : " because of " + server,
                shards.getBudget().totalBytes());
    boolean extendsLoss =
        !isStalled(tenant, timeout)
            && state.slices().stream()
                .filter(slice -> slice.tenant().equals(tenant))
                .map(Slice::lostRange)
                .anyMatch(range -> range != null && range.gap().cause() == Gap.Cause.CAPTURE_LOSS);
    abandon(
        state,
        largest,
        new Gap(extendsLoss ? Gap.Cause.CAPTURE_LOSS : Gap.Cause.CAP_BREACH, message));
  }

  private void abandon(ShardState state, List<Slice> slices, Gap gap) throws IOException {
    LOG.warn("tenant {} loses captured log: {}", slices.get(0).tenant(), gap.message());
    replace(state, slices, List.of(Slice.abandon(slices, gap)));
  }

  private void compactBatches(ShardState state) throws IOException {
    ShardBudget budget = shards.getBudget();
    boolean pressure = state.getBatchBytes() > budget.getPinnedBytes();
    Duration age = settings.get().get(CaptureSettings.SEAL_INTERVAL).multipliedBy(3);
    Map<String, List<Slice>> slicesByBatch = new TreeMap<>();
    for (Slice slice : state.slices()) {
      if (slice.extent() != null && !HeldBatch.isHeld(slice.extent())) {
        slicesByBatch.computeIfAbsent(slice.extent().batch(), name -> new ArrayList<>()).add(slice);
      }
    }
    List<List<Slice>> candidates =
        slicesByBatch.values().stream()
            .filter(
                slices ->
                    pressure
                        ? isWorthCopying(slices)
                        : slices.stream().allMatch(slice -> isStalled(slice.tenant(), age)))
            .sorted(Comparator.comparingLong(BatchCollector::sumBytes))
            .toList();
    if (candidates.size() < (pressure ? 1 : MIN_BATCHES_TO_MERGE)) {
      return;
    }
    long remainingBytes =
        Math.min(budget.batchBytes(), budget.totalBytes() - shard.deleteUnusedBatches(state));
    List<Slice> selected = new ArrayList<>();
    int batchCount = 0;
    for (List<Slice> slices : candidates) {
      remainingBytes -= sumBytes(slices);
      if (remainingBytes >= 0) {
        selected.addAll(slices);
        batchCount++;
      }
    }
    if (batchCount >= (pressure ? 1 : MIN_BATCHES_TO_MERGE)) {
      copySlices(state, selected);
    }
  }

  /**
   * Slices that merely wait for a backlog or the next seal free their batch without help, so they
   * are copied only if that frees three times their size.
   */
  private boolean isWorthCopying(List<Slice> slices) {
    long batchSize = getExtent(slices.get(0)).batchSize();
    Duration shortStall = SealTiming.getShortStall(settings.get());
    if (slices.stream().anyMatch(slice -> isStalled(slice.tenant(), shortStall))) {
      return sumBytes(slices) * 4 <= batchSize * 3;
    }
    CaptureView view = shards.getView();
    return sumBytes(slices) * 4 <= batchSize
        && slices.stream()
            .anyMatch(slice -> slice.getLastCellTime() > view.getProgress(slice.tenant()).time());
  }

  private void copySlices(ShardState state, List<Slice> selected) throws IOException {
    Collection<List<Slice>> groups = groupByTenant(selected.stream()).values();
    Map<String, Future<byte[]>> reads = new HashMap<>();
    for (Slice slice : selected) {
      reads.put(
          slice.id(),
          Futures.submit(() -> SliceReader.readUncached(shards, getExtent(slice)), readers));
    }
    List<Shard.Content> contents = new ArrayList<>();
    for (List<Slice> slices : groups) {
      List<byte[]> pieces = new ArrayList<>();
      for (Slice slice : slices) {
        try {
          pieces.add(IoFutures.getResult(Objects.requireNonNull(reads.get(slice.id()))));
        } catch (IOException e) {
          if (!SliceReader.isPermanent(e)) {
            throw e;
          }
          Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "a batch cannot be read: " + e.getMessage());
          abandon(state, List.of(slice), gap);
          return;
        }
      }
      contents.add(new Shard.Content(pieces, slices.stream().mapToLong(Slice::getRawBytes).sum()));
    }
    Iterator<Slice.Extent> extents = shard.writeBatch(state, contents).iterator();
    List<Slice> copies = new ArrayList<>();
    groups.forEach(slices -> copies.add(Slice.merge(slices, extents.next(), null)));
    replace(state, selected, copies);
  }

  private void replace(ShardState state, List<Slice> removed, List<Slice> added)
      throws IOException {
    Set<String> ids = removed.stream().map(Slice::id).collect(Collectors.toSet());
    shard.commit(state, new ShardChange.Replace(ids, added, Map.of()));
  }

  private boolean isStalled(String tenant, Duration duration) {
    Stall stall = stalls.get(tenant);
    return stall != null && observationTime - stall.since() >= duration.toMillis();
  }

  private static Map<String, List<Slice>> groupByTenant(Stream<Slice> slices) {
    return slices.collect(Collectors.groupingBy(Slice::tenant, TreeMap::new, Collectors.toList()));
  }

  private static Slice.Extent getExtent(Slice slice) {
    return Objects.requireNonNull(slice.extent());
  }

  private static long sumBytes(List<Slice> slices) {
    return slices.stream().mapToLong(Slice::getStoredBytes).sum();
  }
}
