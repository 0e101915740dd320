package dev.tallow.source.capture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable state of every shard. */
public final class CaptureView {
  private final List<ShardState> states;
  private final List<ShardIndex> indexes;
  private final Map<ShardBudget, Map<String, Long>> earlySealTimes = new ConcurrentHashMap<>();

  /** What is computed from one state, on first use. Successive views share it. */
  private record ShardIndex(
      ShardState state,
      Supplier<Map<String, List<Slice>>> slicesByTenant,
      Supplier<Long> batchBytes,
      Supplier<Integer> storedBatchCount) {
    ShardIndex(ShardState state) {
      this(
          state,
          Suppliers.memoize(
              () -> state.slices().stream().collect(Collectors.groupingBy(Slice::tenant))),
          Suppliers.memoize(state::getBatchBytes),
          Suppliers.memoize(() -> state.getBatchSizes().size() - state.heldBatches().size()));
    }
  }

  private CaptureView(List<ShardIndex> indexes) {
    this.indexes = indexes;
    this.states = indexes.stream().map(ShardIndex::state).toList();
  }

  static CaptureView createEmpty(int shardCount) {
    return new CaptureView(Collections.nCopies(shardCount, new ShardIndex(ShardState.EMPTY)));
  }

  /** Keeps this view unless a state differs, and the index of each state that does not. */
  @SuppressWarnings("ReferenceEquality")
  CaptureView withStates(List<ShardState> current) {
    List<ShardIndex> updated = new ArrayList<>(indexes);
    boolean changed = false;
    for (int i = 0; i < states.size(); i++) {
      changed |= !states.get(i).isSameRevision(current.get(i));
      if (states.get(i) != current.get(i)) {
        updated.set(i, new ShardIndex(current.get(i)));
      }
    }
    return changed ? new CaptureView(updated) : this;
  }

  public ShardState getState(Shard shard) {
    return states.get(shard.getIndex());
  }

  /** Lists the tenants that have slices. */
  public Set<String> listTenants() {
    Set<String> tenants = new HashSet<>();
    indexes.forEach(index -> tenants.addAll(index.slicesByTenant().get().keySet()));
    return tenants;
  }

  public List<Slice> listSlices(String tenant) {
    List<Slice> slices = new ArrayList<>();
    for (ShardIndex index : indexes) {
      slices.addAll(index.slicesByTenant().get().getOrDefault(tenant, List.of()));
    }
    return slices;
  }

  Optional<HeldBatch> findHeldBatch(String name) {
    return states.stream()
        .flatMap(state -> state.heldBatches().stream())
        .filter(batch -> batch.name().equals(name))
        .findAny();
  }

  /** Returns the tenant's least progress over all shards; its time is zero before first capture. */
  public Progress getProgress(String tenant) {
    return states.stream()
        .map(state -> state.getProgress(tenant))
        .reduce(Progress::limitTo)
        .orElseThrow();
  }

  /** Returns the time up to which this view may lack changes of the tenant that are sealed. */
  public long getCollectedTo(String tenant) {
    return getMaximum(state -> state.collectedTo().getOrDefault(tenant, 0L));
  }

  /**
   * Returns how far the captured commit times from {@code time} on, and the resolved times, may
   * differ from the reference clock.
   */
  public long findClockErrorMillis(long time) {
    return getMaximum(state -> state.findClockErrorMillis(time));
  }

  /** Counts the RegionServers that are not retired, and the master's journal. */
  public int countServers() {
    return states.stream().mapToInt(state -> state.servers().size()).sum();
  }

  long getSampleTime() {
    return getMaximum(ShardState::sampleTime);
  }

  /**
   * Whether every change of the tenant that was durable before {@code start} was refreshed is
   * captured. The pass after {@code start} may have been running by then, but the next one began
   * later. No clock is involved.
   */
  public boolean hasCapturedBeyond(long[] start, String tenant) {
    return IntStream.range(0, states.size())
        .allMatch(i -> states.get(i).getProgress(tenant).pass() >= start[i] + 2);
  }

  /**
   * Whether every entry that must precede {@code opening} is captured, given passes that were
   * refreshed after the opening was seen.
   */
  public boolean hasCapturedPredecessors(long[] start, String tenant, Slice.Marker opening) {
    return hasCapturedBeyond(start, tenant)
        || (IntStream.range(0, states.size())
                .allMatch(i -> states.get(i).getProgress(tenant).scannedPass() >= start[i] + 2)
            && states.stream()
                .flatMap(ShardState::streamCursors)
                .map(ServerCursor.StreamCursor::lookahead)
                .noneMatch(
                    lookahead -> lookahead != null && lookahead.hasPredecessor(tenant, opening)));
  }

  /** Whether batches may be piling up behind an opening that waits for the end of a backlog. */
  boolean needsLookahead(ShardBudget budget) {
    return getLargestShardBytes() > budget.getSealPressureBytes()
        && states.stream()
            .flatMap(state -> state.slices().stream())
            .flatMap(slice -> slice.markers().stream())
            .anyMatch(Slice.Marker::beginsEpoch);
  }

  /** Whether a shard has fewer passes than in {@code start}, so that the spool was replaced. */
  public boolean precedes(long[] start) {
    return IntStream.range(0, states.size()).anyMatch(i -> states.get(i).pass() < start[i]);
  }

  /** Returns the argument for {@link #hasCapturedBeyond}. */
  public long[] getPasses() {
    return states.stream().mapToLong(ShardState::pass).toArray();
  }

  /**
   * Returns the time up to which sealing the tenant frees the oldest batches of a shard that is
   * filling up, or zero. Only sealable bytes count, so a shard that is full of log read ahead
   * causes no seal, and a tenant is sealed early at most once for each fixed amount of log.
   */
  public long getEarlySealTime(String tenant, ShardBudget budget) {
    return earlySealTimes
        .computeIfAbsent(budget, this::findEarlySealTimes)
        .getOrDefault(tenant, 0L);
  }

  private Map<String, Long> findEarlySealTimes(ShardBudget budget) {
    Map<String, Long> times = new HashMap<>();
    Map<String, Progress> progressByTenant = new HashMap<>();
    for (int i = 0; i < states.size(); i++) {
      if (indexes.get(i).batchBytes().get() <= budget.getSealPressureBytes()) {
        continue;
      }
      long sealableBytes = 0;
      for (Slice slice : Lists.reverse(states.get(i).slices())) {
        long time = slice.getLastCellTime();
        if (time <= progressByTenant.computeIfAbsent(slice.tenant(), this::getProgress).time()) {
          sealableBytes += slice.getStoredBytes();
          if (sealableBytes > budget.getEarlySealBytes()) {
            times.merge(slice.tenant(), time, Math::max);
          }
        }
      }
    }
    return times;
  }

  public long getLargestShardBytes() {
    return streamBatchBytes().max().orElseThrow();
  }

  public int countStoredBatches() {
    return indexes.stream().mapToInt(index -> index.storedBatchCount().get()).sum();
  }

  /** Returns the most bytes of held batches that one agent has. */
  long computeLargestHeldBytes() {
    Map<HeldBatch.Holder, Long> bytesByHolder = new HashMap<>();
    for (ShardState state : states) {
      Map<String, Integer> sizes = state.getBatchSizes();
      for (HeldBatch batch : state.heldBatches()) {
        bytesByHolder.merge(batch.holder(), (long) sizes.getOrDefault(batch.name(), 0), Long::sum);
      }
    }
    return bytesByHolder.values().stream().reduce(0L, Math::max);
  }

  private LongStream streamBatchBytes() {
    return indexes.stream().mapToLong(index -> index.batchBytes().get());
  }

  public CaptureStatus getStatus() {
    return new CaptureStatus(
        states.stream().mapToLong(ShardState::walBytes).sum(),
        streamBatchBytes().sum(),
        states.stream().mapToLong(state -> state.progress().time()).min().orElseThrow(),
        states.stream().anyMatch(ShardState::isBacklogged));
  }

  private long getMaximum(ToLongFunction<ShardState> property) {
    return states.stream().mapToLong(property).max().orElseThrow();
  }
}
