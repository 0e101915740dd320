package dev.tallow.core.sequence;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Futures;
import dev.tallow.core.capture.CaptureView;
import dev.tallow.core.capture.Shard;
import dev.tallow.core.capture.ShardBudget;
import dev.tallow.core.capture.ShardCapture;
import dev.tallow.core.capture.ShardChange;
import dev.tallow.core.capture.ShardState;
import dev.tallow.core.capture.Shards;
import dev.tallow.core.capture.Slice;
import dev.tallow.core.capture.WalSource;
import dev.tallow.core.config.CaptureSettings;
import dev.tallow.core.config.SelectionSettings;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.Gap;
import dev.tallow.core.spool.Spool;
import dev.tallow.core.spool.SpoolState;
import dev.tallow.core.spool.TenantSpool;
import dev.tallow.core.store.IoFutures;
import dev.tallow.core.store.ObjectStore;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private final Shards shards;
  private final Shard shard;
  private final ObjectStore objects;
  private final Spool spool;
  private final WalSource source;
  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Executor readers;
  private final Map<String, Long> refreshTimes = new ConcurrentHashMap<>();
  private final Map<String, Stall> stalls = new HashMap<>();

  /** A tenant with slices has been at {@code logTime} since this process's time {@code since}. */
  private record Stall(long logTime, long since) {}

  /** Tenants' queues are read concurrently on {@code readers}, since capture waits meanwhile. */
  public BatchCollector(
      Shards shards,
      Shard shard,
      ObjectStore objects,
      Spool spool,
      WalSource source,
      Supplier<Settings> settings,
      InstantSource clock,
      Executor readers) {
    this.readers = readers;
    this.shards = shards;
    this.shard = shard;
    this.objects = objects;
    this.spool = spool;
    this.source = source;
    this.settings = settings;
    this.clock = clock;
  }

  /** Frees what it can after a capture pass that ended with {@code outcome}. */
  public void runOnce(ShardCapture.Outcome outcome) throws IOException {
    if (shard.getState().slices().isEmpty()) {
      stalls.clear();
      return;
    }
    long bytesBefore = shard.getState().getBatchBytes();
    copyStragglers(removeSealedSlices());
    ShardState state = shard.getState();
    boolean blocked =
        outcome == ShardCapture.Outcome.OUT_OF_SPACE && state.getBatchBytes() >= bytesBefore;
    abandonStalledTenant(state, blocked ? 0 : shards.getBudget().getPinnedBytes());
  }

  private ShardState removeSealedSlices() throws IOException {
    ShardState before = shard.getState();
    boolean pressure = before.getBatchBytes() > shards.getBudget().getSealPressureBytes();
    Map<String, Future<Long>> reads = new HashMap<>();
    for (String tenant : groupByTenant(before.slices().stream()).keySet()) {
      reads.put(tenant, Futures.submit(() -> readSealedTime(tenant, pressure), readers));
    }
    Map<String, Long> sealedTimes = new HashMap<>();
    for (Map.Entry<String, Future<Long>> read : reads.entrySet()) {
      sealedTimes.put(read.getKey(), IoFutures.getResult(read.getValue()));
    }
    // Read after the sealed times, so it holds every entry that decided their final times.
    CaptureView view = shards.refresh();
    ShardState state = view.getState(shard);
    Set<String> removedIds = new TreeSet<>();
    Map<String, Long> collectedTo = new TreeMap<>();
    Map<String, List<Slice>> slicesByTenant = groupByTenant(state.slices().stream());
    for (Map.Entry<String, List<Slice>> entry : slicesByTenant.entrySet()) {
      String tenant = entry.getKey();
      Timeline timeline = new Timeline(view.listSlices(tenant));
      long sealedTo = sealedTimes.getOrDefault(tenant, 0L);
      long collectableTime = timeline.getCollectableTime(sealedTo);
      long waitTime = view.getProgress(tenant).time();
      for (Slice slice : entry.getValue()) {
        waitTime = Math.min(waitTime, timeline.getFirstTimeAfter(slice, sealedTo));
        if (timeline.getLastTime(slice) <= collectableTime && releaseBulkLoads(slice)) {
          removedIds.add(slice.id());
          collectedTo.put(tenant, collectableTime);
        }
      }
      Stall current = new Stall(Math.max(sealedTo, waitTime), clock.millis());
      stalls.merge(tenant, current, (old, now) -> old.logTime() == now.logTime() ? old : now);
    }
    stalls.keySet().retainAll(slicesByTenant.keySet());
    refreshTimes.keySet().retainAll(slicesByTenant.keySet());
    return removedIds.isEmpty()
        ? state
        : shard.commit(state, new ShardChange.Replace(removedIds, List.of(), collectedTo));
  }

  /** Returns a time up to which the tenant needs no slice; zero if its queue cannot be read. */
  private long readSealedTime(String tenant, boolean pressure) {
    long now = clock.millis();
    long interval = settings.get().get(CaptureSettings.SEAL_INTERVAL).toMillis();
    try {
      TenantSpool queue = spool.open(tenant);
      if (!SelectionSettings.isIncluded(settings.get(), tenant)) {
        // Read first: a later registration's baseline then holds every change up to this time.
        long resolvedTime = shards.getView().getProgress(tenant).time();
        SpoolState state = queue.refresh();
        return state.tenant() == null ? Math.max(state.sealedTo(), resolvedTime) : state.sealedTo();
      }
      if (!pressure && Math.abs(now - refreshTimes.computeIfAbsent(tenant, t -> now)) < interval) {
        return queue.getState().sealedTo();
      }
      refreshTimes.put(tenant, now);
      SpoolState state = queue.refresh();
      if (state.tenant() == null) {
        // Losses and repeated drops of a namespace that is gone are never sealed.
        Timeline timeline = new Timeline(shards.refresh().listSlices(tenant));
        if (!timeline.hasContentAfter(state.sealedTo()) && !source.listTenants().contains(tenant)) {
          return Math.max(state.sealedTo(), timeline.getLastTime());
        }
      }
      return state.sealedTo();
    } catch (IOException e) {
      LOG.warn("cannot read how far tenant {} is sealed: {}", tenant, e.toString());
      return 0;
    }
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

  /** Abandons the largest stalled tenant if all of them hold more than {@code limitBytes}. */
  private void abandonStalledTenant(ShardState state, long limitBytes) throws IOException {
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
    if (sumBytes(stalled) <= limitBytes) {
      return;
    }
    List<Slice> largest =
        Collections.max(
            groupByTenant(stalled.stream()).values(),
            Comparator.comparingLong(BatchCollector::sumBytes));
    String tenant = largest.get(0).tenant();
    String server = shards.getView().getProgress(tenant).blockingServer();
    String message =
        "the log could not be sealed for %d s%s, and it filled a capture shard of %d bytes; raise log.cap"
            .formatted(
                timeout.toSeconds(),
                server == null ? "" : " because of " + server,
                shards.getBudget().totalBytes());
    abandon(state, largest, new Gap(Gap.Cause.CAP_BREACH, message));
  }

  private void abandon(ShardState state, List<Slice> slices, Gap gap) throws IOException {
    LOG.warn("tenant {} loses captured log: {}", slices.get(0).tenant(), gap.message());
    replace(state, slices, List.of(Slice.abandon(slices, gap)));
  }

  private void copyStragglers(ShardState state) throws IOException {
    ShardBudget budget = shards.getBudget();
    boolean pressure = state.getBatchBytes() > budget.getPinnedBytes();
    Duration age = settings.get().get(CaptureSettings.SEAL_INTERVAL).multipliedBy(3);
    Map<String, List<Slice>> slicesByBatch = new TreeMap<>();
    for (Slice slice : state.slices()) {
      if (slice.extent() != null) {
        slicesByBatch.computeIfAbsent(slice.extent().batch(), name -> new ArrayList<>()).add(slice);
      }
    }
    List<List<Slice>> candidates =
        slicesByBatch.values().stream()
            .filter(
                slices ->
                    pressure
                        ? sumBytes(slices) * 4 <= getExtent(slices.get(0)).batchSize() * 3L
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

  private void copySlices(ShardState state, List<Slice> selected) throws IOException {
    Collection<List<Slice>> groups = groupByTenant(selected.stream()).values();
    List<byte[]> contents = new ArrayList<>();
    for (List<Slice> slices : groups) {
      byte[][] pieces = new byte[slices.size()][];
      for (int i = 0; i < pieces.length; i++) {
        try {
          pieces[i] = SliceReader.readUncached(objects, getExtent(slices.get(i)));
        } catch (IOException e) {
          if (!SliceReader.isPermanent(e)) {
            throw e;
          }
          Gap gap = new Gap(Gap.Cause.CAPTURE_LOSS, "a batch cannot be read: " + e.getMessage());
          abandon(state, List.of(slices.get(i)), gap);
          return;
        }
      }
      contents.add(Bytes.concat(pieces));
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
    return stall != null && clock.millis() - stall.since() >= duration.toMillis();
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
