package dev.tallow.common.work;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a process's periodic tasks. A failed pass is logged, and the next pass runs as usual. */
public final class TaskRunner implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  private final List<ExecutorService> executors = Collections.synchronizedList(new ArrayList<>());

  private final Stalls stalls = new Stalls(InstantSource.system());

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

  /** Runs {@code task} on a thread of its own, waiting {@code interval} between passes. */
  public void repeat(String name, Supplier<Duration> interval, Task task) {
    newExecutor(name, 1)
        .execute(
            () -> {
              try {
                while (!Thread.currentThread().isInterrupted()) {
                  runLogged(name, task);
                  Thread.sleep(interval.get().toMillis());
                }
              } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
              }
            });
  }

  /**
   * Starts {@code task} for each key every {@code interval}, unless its previous pass for that key
   * is unfinished. A slow key occupies one thread and delays no other key.
   */
  public <K> void repeatForEach(
      String name,
      Supplier<Duration> interval,
      int threadCount,
      KeySource<K> keys,
      KeyedTask<K> task) {
    ExecutorService workers = newExecutor(name + "-worker", threadCount);
    Set<K> activeKeys = ConcurrentHashMap.newKeySet();
    repeat(
        name,
        interval,
        () -> {
          for (K key : keys.listKeys()) {
            if (activeKeys.add(key)) {
              workers.execute(
                  () -> {
                    try {
                      runLogged(name + " of " + key, () -> task.run(key));
                    } finally {
                      activeKeys.remove(key);
                    }
                  });
            }
          }
        });
  }

  /** Returns a thread pool that stops with this runner. */
  public ExecutorService newExecutor(String name, int threadCount) {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount,
            new ThreadFactoryBuilder().setNameFormat(name + "-%d").setDaemon(true).build());
    executors.add(executor);
    return executor;
  }

  private static void runLogged(String name, Task task) {
    try {
      task.run();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.warn("{} failed and will run again: {}", name, e.toString());
      LOG.debug("stack trace of {}", name, e);
    } catch (RuntimeException | LinkageError | VirtualMachineError e) {
      // The JVM exits only when the heap is full, not when threads or direct buffers run out.
      LOG.error("{} failed and will run again", name, e);
    }
  }

  @Override
  public void close() {
    List.copyOf(executors).forEach(ExecutorService::shutdownNow);
  }

  public Stalls getStalls() {
    return stalls;
  }
}
