package dev.tallow.common.work;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Times the operations that recovery points wait for, including those that have not ended.
 * Thread-safe.
 */
public final class OperationTimer {
  private final LongSupplier nanoClock;
  private final Multiset<Run> runs = HashMultiset.create();
  private Map<String, Long> durationsMillis = new HashMap<>();

  private record Run(String operation, long startNanos) {}

  public OperationTimer(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /**
   * Starts a run of {@code operation}, a short noun for operators, and returns the action that ends
   * it. A run starts when it is due, so that its wait for a thread counts.
   */
  public synchronized Runnable startRun(String operation) {
    Run run = new Run(operation, nanoClock.getAsLong());
    runs.add(run);
    return () -> endRun(run);
  }

  private synchronized void endRun(Run run) {
    runs.remove(run);
    recordDuration(run);
  }

  private void recordDuration(Run run) {
    long millis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - run.startNanos());
    durationsMillis.merge(run.operation(), millis, Math::max);
  }

  /** Returns each operation's longest run that is in progress or has ended since the last call. */
  public synchronized Map<String, Long> pollDurationsMillis() {
    runs.forEach(this::recordDuration);
    Map<String, Long> result = durationsMillis;
    durationsMillis = new HashMap<>();
    return result;
  }
}
