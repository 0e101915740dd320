package dev.tallow.source.capture;

import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls servers in parallel, so that one that hangs costs a single timeout and a single thread. */
final class ServerCalls {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCalls.class);

  private final Executor executor;
  private final Stalls stalls;
  private final Set<String> running = ConcurrentHashMap.newKeySet();
  private final Set<String> failing = ConcurrentHashMap.newKeySet();

  @FunctionalInterface
  interface Call<K, V> {
    V call(K key) throws IOException;
  }

  ServerCalls(Executor executor, Stalls stalls) {
    this.stalls = stalls;
    this.executor = executor;
  }

  /**
   * Returns the results that arrive within {@code timeout}, in the order of {@code keys}. A key
   * whose previous call is still running is left out.
   */
  <K, V> Map<K, V> callEach(String action, Collection<K> keys, Duration timeout, Call<K, V> call)
      throws InterruptedException {
    Map<K, Future<V>> futures = new LinkedHashMap<>();
    for (K key : keys) {
      String name = action + " " + key;
      if (running.add(name)) {
        FutureTask<V> task =
            new FutureTask<>(
                () -> {
                  try {
                    return call.call(key);
                  } finally {
                    running.remove(name);
                  }
                });
        futures.put(key, task);
        executor.execute(task);
      } else {
        recordFailure(name, new IOException("the previous call has not returned"));
      }
    }
    long deadline = System.nanoTime() + timeout.toNanos();
    Map<K, V> results = new LinkedHashMap<>();
    for (Map.Entry<K, Future<V>> entry : futures.entrySet()) {
      String name = action + " " + entry.getKey();
      try {
        long remainingNanos = deadline - System.nanoTime();
        results.put(entry.getKey(), entry.getValue().get(remainingNanos, TimeUnit.NANOSECONDS));
        failing.remove(name);
        stalls.clear(formatJob(name), null);
      } catch (TimeoutException e) {
        recordFailure(name, new IOException("no answer within " + timeout));
      } catch (ExecutionException e) {
        if (e.getCause() instanceof Error error) {
          throw error;
        }
        recordFailure(name, Objects.requireNonNullElse(e.getCause(), e));
      }
    }
    return results;
  }

  private static String formatJob(String name) {
    return "capture (" + name + ")";
  }

  private void recordFailure(String name, Throwable cause) {
    stalls.recordFailure(formatJob(name), null, cause);
    if (!(cause instanceof IOException)) {
      LOG.error("cannot {}", name, cause);
    } else if (failing.add(name)) {
      LOG.warn("cannot {}; retrying in each pass: {}", name, cause.toString());
    }
  }
}
