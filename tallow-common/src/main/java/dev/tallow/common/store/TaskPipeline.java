package dev.tallow.common.store;

import com.google.common.io.Closer;
import dev.tallow.common.work.Task;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/**
 * Runs independent tasks while their producer prepares the next. The producer runs a task that no
 * thread has begun, so a busy executor only costs the parallelism. Not thread-safe.
 */
public final class TaskPipeline implements Closeable {
  private final Executor executor;
  private final int maxPendingCount;
  private final Deque<FutureTask<Boolean>> pending = new ArrayDeque<>();

  /** Calls {@link #submitTask} for each task. */
  @FunctionalInterface
  public interface Producer {
    void submitTasks() throws IOException;
  }

  public TaskPipeline(Executor executor, int maxPendingCount) {
    this.executor = executor;
    this.maxPendingCount = maxPendingCount;
  }

  /** Throws the failure of the oldest task, if {@code task} has to wait for that. */
  public void submitTask(Task task) throws IOException {
    if (pending.size() == maxPendingCount) {
      finishTask(pending.remove());
    }
    FutureTask<Boolean> future =
        new FutureTask<>(
            () -> {
              task.run();
              return true;
            });
    pending.add(future);
    executor.execute(future);
  }

  /**
   * Runs {@code producer}, and then closes this. Unlike a try-with-resources statement, it accepts
   * that a task and the producer throw the same exception, as those that share a request do.
   */
  public void runProducer(Producer producer) throws IOException {
    Closer closer = Closer.create();
    closer.register(this);
    try {
      producer.submitTasks();
    } catch (Throwable e) {
      throw closer.rethrow(e);
    } finally {
      closer.close();
    }
  }

  private static void finishTask(FutureTask<Boolean> task) throws IOException {
    task.run();
    IoFutures.getResult(task);
  }

  /** Returns once every task has ended, and throws the failure of any. */
  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      pending.forEach(task -> closer.register(() -> finishTask(task)));
      pending.clear();
    }
  }
}
