package dev.tallow.common.work;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A process's scheduler: one timer, and one thread pool of which each job and executor may use a
 * bounded share. A failed pass is logged, and the next poll runs as usual.
 */
public final class TaskRunner implements Closeable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final ExecutorService pool = Executors.newCachedThreadPool(newThreadFactory("idle-%d"));
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, newThreadFactory("timer"), new ThreadPoolExecutor.DiscardPolicy());

  private final Stalls stalls = new Stalls(InstantSource.system());
  private final OperationTimer operationTimer = new OperationTimer(System::nanoTime);

  /** Work on one key, such as a tenant. */
  @FunctionalInterface
  public interface KeyedTask<K> {
    void run(K key) throws IOException, InterruptedException;
  }

  /** Lists the keys to work on. */
  @FunctionalInterface
  public interface KeySource<K> {
    Collection<K> listKeys() throws IOException;
  }

  public TaskRunner() {
    timer.setRemoveOnCancelPolicy(true);
  }

  public Stalls getStalls() {
    return stalls;
  }

  public OperationTimer getOperationTimer() {
    return operationTimer;
  }

  /** Runs {@code task} now, when it is woken, and at most {@code interval} after each pass. */
  public Job repeat(String name, Supplier<Duration> interval, Task task) {
    Job job = new Job(name, stalls, interval, newExecutor(name, 1), timer, task);
    job.wake();
    return job;
  }

  /** Returns a job that runs only for the keys that are woken. */
  public <K> KeyedJob<K> newKeyedJob(String name, int threadCount, KeyedTask<K> task) {
    return new KeyedJob<>(name, stalls, newExecutor(name + "-worker", threadCount), timer, task);
  }

  /** As {@link #newKeyedJob}, and polls each of {@code keys} every {@code interval}. */
  public <K> KeyedJob<K> repeatForEach(
      String name,
      Supplier<Duration> interval,
      int threadCount,
      KeySource<K> keys,
      KeyedTask<K> task) {
    KeyedJob<K> job = newKeyedJob(name, threadCount, task);
    repeat(name, interval, () -> job.pollKeys(keys.listKeys()));
    return job;
  }

  /**
   * As {@link #repeatForEach}, but passes that wait for a thread start in the order of their keys.
   */
  public <K extends Comparable<K>> KeyedJob<K> repeatInKeyOrder(
      String name,
      Supplier<Duration> interval,
      int threadCount,
      KeySource<K> keys,
      KeyedTask<K> task) {
    SweepExecutor<K> workers =
        new SweepExecutor<>(newExecutor(name + "-worker", threadCount), threadCount);
    KeyedJob<K> job = new KeyedJob<>(name, stalls, workers::execute, timer, task);
    repeat(name, interval, () -> job.pollKeys(keys.listKeys()));
    return job;
  }

  /**
   * Returns an executor that uses up to {@code threadCount} threads, and stops with this runner.
   */
  public ExecutorService newExecutor(String name, int threadCount) {
    return new BoundedExecutor(pool, name, threadCount);
  }

  private static ThreadFactory newThreadFactory(String nameFormat) {
    return new ThreadFactoryBuilder().setNameFormat(nameFormat).setDaemon(true).build();
  }

  /**
   * Interrupts the running tasks, and waits up to {@link #CLOSE_TIMEOUT} for them, so that none
   * writes to a store that the caller then closes or deletes.
   */
  @Override
  public void close() {
    timer.shutdownNow();
    pool.shutdownNow();
    try {
      pool.awaitTermination(CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
