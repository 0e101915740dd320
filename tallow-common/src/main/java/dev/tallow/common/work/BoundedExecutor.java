package dev.tallow.common.work;

import com.google.common.base.Preconditions;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in order of submission on at most {@code maxThreadCount} threads of a shared pool, and
 * stops with that pool. A thread has this executor's name while it runs its tasks.
 */
final class BoundedExecutor extends AbstractExecutorService {
  private final ExecutorService pool;
  private final String name;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private int maxThreadCount;
  private int threadCount;

  BoundedExecutor(ExecutorService pool, String name, int maxThreadCount) {
    Preconditions.checkArgument(
        maxThreadCount > 0, "executor %s has maxThreadCount=%s", name, maxThreadCount);
    this.pool = pool;
    this.name = name;
    this.maxThreadCount = maxThreadCount;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (threadCount < maxThreadCount || pool.isShutdown()) {
      pool.execute(() -> runTasks(task));
      threadCount++;
    } else {
      queue.add(task);
    }
  }

  /** After a decrease, the next thread that completes a task ends. */
  synchronized void changeThreadLimit(int difference) {
    maxThreadCount += difference;
    if (threadCount < maxThreadCount && !queue.isEmpty()) {
      execute(queue.element());
      queue.remove();
    }
  }

  private void runTasks(Runnable firstTask) {
    BlockingScope.EXECUTOR.set(this);
    Thread thread = Thread.currentThread();
    String idleName = thread.getName();
    thread.setName(name + "-" + thread.getId());
    for (Runnable task = firstTask; task != null; task = pollTask()) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    }
    thread.setName(idleName);
    BlockingScope.EXECUTOR.remove();
  }

  private synchronized @Nullable Runnable pollTask() {
    // A cancelled future interrupts its thread, which must not affect the next task.
    Thread.interrupted();
    Runnable task = pool.isShutdown() || threadCount > maxThreadCount ? null : queue.poll();
    if (task == null) {
      threadCount--;
    }
    return task;
  }

  @Override
  public void shutdown() {
    throw new UnsupportedOperationException("executor " + name + " stops with its TaskRunner");
  }

  @Override
  public List<Runnable> shutdownNow() {
    throw new UnsupportedOperationException("executor " + name + " stops with its TaskRunner");
  }

  @Override
  public boolean isShutdown() {
    return pool.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return pool.isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return pool.awaitTermination(timeout, unit);
  }
}
