package dev.tallow.common.work;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs one task per key. A task starts at once while a thread is free. Those that have to wait
 * start in cyclic order of their keys, so none waits for more than one task of each other key.
 * Thread-safe.
 */
final class SweepExecutor<K extends Comparable<K>> {
  private final Executor workers;
  private final int threadCount;
  private final NavigableMap<K, Runnable> waiting = new TreeMap<>();
  private @Nullable K lastKey;
  private int unfinishedCount;

  /** {@code workers} runs {@code threadCount} tasks at a time, in the order of submission. */
  SweepExecutor(Executor workers, int threadCount) {
    this.workers = workers;
    this.threadCount = threadCount;
  }

  /** {@code key} must have no waiting task. */
  synchronized void execute(K key, Runnable task) {
    if (unfinishedCount < threadCount) {
      workers.execute(() -> runTask(task));
    } else {
      workers.execute(() -> runTask(pollNext()));
      waiting.put(key, task);
    }
    unfinishedCount++;
  }

  private synchronized Runnable pollNext() {
    Map.Entry<K, Runnable> next = lastKey == null ? null : waiting.higherEntry(lastKey);
    lastKey = next == null ? waiting.firstKey() : next.getKey();
    return Objects.requireNonNull(waiting.remove(lastKey));
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } finally {
      synchronized (this) {
        unfinishedCount--;
      }
    }
  }
}
