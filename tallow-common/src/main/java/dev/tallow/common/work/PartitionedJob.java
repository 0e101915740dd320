package dev.tallow.common.work;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * A {@link KeyedJob} with two pools of threads, so that the keys of one partition cannot delay
 * those of the other. Thread-safe; no method blocks.
 *
 * <p>Each key belongs to one pool, and only a pass of that pool hands it to the other, instead of
 * running the task. So the task never runs twice at once for a key.
 */
public final class PartitionedJob<K> {
  private final Set<K> isolatedKeys = ConcurrentHashMap.newKeySet();
  private final Partitioner<K> isIsolated;
  private final TaskRunner.KeyedTask<K> task;
  private final KeyedJob<K> mainJob;
  private final KeyedJob<K> isolatedJob;

  /** Assigns a key to a partition. */
  @FunctionalInterface
  public interface Partitioner<K> {
    boolean test(K key) throws IOException;
  }

  /**
   * @param threadCount the size of each pool
   * @param isIsolated whether a key now belongs to the pool {@code isolatedName}
   */
  public PartitionedJob(
      TaskRunner tasks,
      String name,
      String isolatedName,
      int threadCount,
      Partitioner<K> isIsolated,
      TaskRunner.KeyedTask<K> task) {
    this.isIsolated = isIsolated;
    this.task = task;
    this.mainJob = tasks.newKeyedJob(name, threadCount, key -> runPass(key, false));
    this.isolatedJob = tasks.newKeyedJob(isolatedName, threadCount, key -> runPass(key, true));
  }

  /** See {@link KeyedJob#wake}. */
  public void wake(K key) {
    selectJob(key).wake(key);
  }

  /** See {@link KeyedJob#wakeAfter}. */
  public void wakeAfter(K key, Duration delay) {
    selectJob(key).wakeAfter(key, delay);
  }

  /** Starts a pass for each of {@code keys} that has none. */
  public void pollKeys(Collection<K> keys) {
    Map<Boolean, List<K>> partitions =
        keys.stream().collect(Collectors.partitioningBy(isolatedKeys::contains));
    mainJob.pollKeys(partitions.getOrDefault(false, List.of()));
    isolatedJob.pollKeys(partitions.getOrDefault(true, List.of()));
  }

  private KeyedJob<K> selectJob(K key) {
    return isolatedKeys.contains(key) ? isolatedJob : mainJob;
  }

  private void runPass(K key, boolean isIsolatedPool) throws IOException, InterruptedException {
    if (isolatedKeys.contains(key) == isIsolatedPool) {
      if (isIsolated.test(key) == isIsolatedPool) {
        task.run(key);
        return;
      }
      if (isIsolatedPool) {
        isolatedKeys.remove(key);
      } else {
        isolatedKeys.add(key);
      }
    }
    wake(key);
  }
}
