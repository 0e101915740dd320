package dev.tallow.plugin.source;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hbase.thirdparty.com.google.common.base.Throwables;
import org.apache.hbase.thirdparty.com.google.common.util.concurrent.ThreadFactoryBuilder;

/**
 * Runs calls that may block on HDFS for an RPC handler, which all tenants share. The handler waits
 * until a timeout, after which the call goes on without it. Until that call ends, further ones are
 * refused at once, so callers that retry occupy neither handlers nor threads. Thread-safe.
 */
final class BoundedCalls {
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tallow-call-%d").build());

  private final String description;
  private final Duration timeout;
  private final Set<Future<?>> overdueCalls = ConcurrentHashMap.newKeySet();

  BoundedCalls(String description, Duration timeout) {
    this.description = description;
    this.timeout = timeout;
  }

  /** Throws the call's own exception, or a plain {@link IOException} after the timeout. */
  <T> T runCall(Callable<T> call) throws IOException {
    overdueCalls.removeIf(Future::isDone);
    if (!overdueCalls.isEmpty()) {
      throw createTimeoutException();
    }
    FutureTask<T> result = new FutureTask<>(call);
    EXECUTOR.execute(result);
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      overdueCalls.add(result);
      throw createTimeoutException();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + description);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }

  private IOException createTimeoutException() {
    return new IOException(
        "%s has taken over %d ms, as when HDFS is slow".formatted(description, timeout.toMillis()));
  }
}
