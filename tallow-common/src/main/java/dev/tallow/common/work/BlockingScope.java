package dev.tallow.common.work;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A part of a task that needs little heap, and may wait for another system for minutes. Once it has
 * lasted for a delay, its thread no longer counts against the limit of its {@link TaskRunner}
 * executor. It must be closed by the thread that opened it.
 */
public final class BlockingScope implements AutoCloseable {
  /** The executor of the current thread; none inside a scope, so that scopes may nest. */
  static final ThreadLocal<BoundedExecutor> EXECUTOR = new ThreadLocal<>();

  private final @Nullable BoundedExecutor executor = EXECUTOR.get();
  private boolean hasRaisedLimit;
  private boolean isClosed;

  private BlockingScope() {}

  public static BlockingScope open(Duration delay) {
    BlockingScope scope = new BlockingScope();
    EXECUTOR.remove();
    CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(scope::raiseLimit);
    return scope;
  }

  private synchronized void raiseLimit() {
    if (executor != null && !isClosed) {
      hasRaisedLimit = true;
      executor.changeThreadLimit(1);
    }
  }

  @Override
  public synchronized void close() {
    if (executor != null && !isClosed) {
      isClosed = true;
      EXECUTOR.set(executor);
      if (hasRaisedLimit) {
        executor.changeThreadLimit(-1);
      }
    }
  }
}
