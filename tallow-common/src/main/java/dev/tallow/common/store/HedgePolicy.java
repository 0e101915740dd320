package dev.tallow.common.store;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;

/**
 * Derives the delays of {@link HedgedCalls} from the latencies of recent calls of similar size, so
 * a store that is slow for all calls gets no more hedges than a fast one. Thread-safe.
 */
final class HedgePolicy {
  /** Below this, a hedge saves less than its own calls take. */
  private static final long MIN_EARLY_DELAY_MILLIS = 25;

  private static final long MIN_STALL_DELAY_MILLIS = 1_000;
  private static final int STALL_MEDIAN_FACTOR = 6;

  /** Bounds the early delay while over a tenth of the calls are slow. */
  private static final int MAX_EARLY_MEDIAN_FACTOR = 3;

  /** The rate that is assumed for a size class without samples: 10 MB/s. */
  private static final int INITIAL_BYTES_PER_MILLI = 10_000;

  private static final int SIZE_UNIT_BYTES = 256 << 10;
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MAX_SAMPLE_COUNT = 48;

  /** Each call earns one token. */
  private static final int TOKENS_PER_HEDGE = 5;

  private static final int MAX_TOKEN_COUNT = 10 * TOKENS_PER_HEDGE;

  private final Map<Integer, Queue<Long>> latenciesBySizeClass = new HashMap<>();
  private int tokenCount;

  /** The times after a call's start at which it is slow, and at which it has stalled. */
  record Delays(OptionalLong earlyMillis, long stallMillis) {}

  synchronized Delays computeDelays(int byteCount) {
    long[] sorted = getLatencies(byteCount).stream().mapToLong(Long::longValue).sorted().toArray();
    if (sorted.length < MIN_SAMPLE_COUNT) {
      return new Delays(
          OptionalLong.empty(), MIN_STALL_DELAY_MILLIS + byteCount / INITIAL_BYTES_PER_MILLI);
    }
    long median = sorted[sorted.length / 2];
    long earlyMillis =
        Math.min(
            Math.max(sorted[sorted.length * 9 / 10], median * 3 / 2),
            median * MAX_EARLY_MEDIAN_FACTOR);
    return new Delays(
        OptionalLong.of(Math.max(MIN_EARLY_DELAY_MILLIS, earlyMillis)),
        Math.max(MIN_STALL_DELAY_MILLIS, median * STALL_MEDIAN_FACTOR));
  }

  synchronized void recordCall(int byteCount, long latencyMillis) {
    getLatencies(byteCount).add(latencyMillis);
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + 1);
  }

  /** Returns whether the budget allows an early hedge, and charges it if so. */
  synchronized boolean tryChargeEarlyHedge() {
    if (tokenCount < TOKENS_PER_HEDGE) {
      return false;
    }
    tokenCount -= TOKENS_PER_HEDGE;
    return true;
  }

  private Queue<Long> getLatencies(int byteCount) {
    return latenciesBySizeClass.computeIfAbsent(
        IntMath.log2(byteCount / SIZE_UNIT_BYTES + 1, RoundingMode.CEILING),
        sizeClass -> EvictingQueue.create(MAX_SAMPLE_COUNT));
  }
}
