package dev.tallow.source.capture;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Supplier<Map<String, List<Slice>>> slicesByTenant;
  private final Supplier<long[]> batchBytes;
  private final Map<ShardBudget, Map<String, Long>> earlySealTimes = new ConcurrentHashMap<>();

  CaptureView(List<ShardState> states) {
    this.states = states;
    this.slicesByTenant =
        Suppliers.memoize(
            () ->
                states.stream()
                    .flatMap(state -> state.slices().stream())
                    .collect(Collectors.groupingBy(Slice::tenant)));
    this.batchBytes =
        Suppliers.memoize(() -> states.stream().mapToLong(ShardState::getBatchBytes).toArray());
  }

  /** Keeps this view, and what it has computed, unless a state differs. */
  CaptureView withStates(List<ShardState> current) {
    return IntStream.range(0, states.size())
            .allMatch(i -> states.get(i).isSameRevision(current.get(i)))
        ? this
        : new CaptureView(current);
  }

  public ShardState getState(Shard shard) {
    return states.get(shard.getIndex());
  }

  /** Lists the tenants that have slices. */
  public Set<String> listTenants() {
    return slicesByTenant.get().keySet();
  }

  public List<Slice> listSlices(String tenant) {
    return slicesByTenant.get().getOrDefault(tenant, List.of());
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
      if (batchBytes.get()[i] <= budget.getSealPressureBytes()) {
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
    return LongStream.of(batchBytes.get()).max().orElseThrow();
  }

  public CaptureStatus getStatus() {
    return new CaptureStatus(
        states.stream().mapToLong(ShardState::walBytes).sum(),
        LongStream.of(batchBytes.get()).sum(),
        states.stream().mapToLong(state -> state.progress().time()).min().orElseThrow(),
        states.stream().anyMatch(ShardState::isBacklogged));
  }

  private long getMaximum(ToLongFunction<ShardState> property) {
    return states.stream().mapToLong(property).max().orElseThrow();
  }
}
