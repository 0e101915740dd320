package dev.tallow.common.work;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.slf4j.LoggerFactory;

/** Runs blocking work on an executor, with its checked exceptions in the future. */
public final class AsyncTasks {
  private AsyncTasks() {}

  public static <T> CompletableFuture<T> call(Callable<T> work, Executor executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.call();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  public static CompletableFuture<Void> run(Task task, Executor executor) {
    return call(
            () -> {
              task.run();
              return true;
            },
            executor)
        .thenRun(() -> {});
  }

  /**
   * Runs {@code calls} on {@code executor} and on this thread, so a busy executor only costs their
   * parallelism. Returns their results in order, or throws the first failure once all have ended.
   */
  public static <T> List<T> callAll(List<Callable<T>> calls, Executor executor) throws IOException {
    List<FutureTask<T>> tasks = calls.stream().map(FutureTask::new).toList();
    tasks.stream().skip(1).forEach(executor::execute);
    tasks.forEach(FutureTask::run);
    try {
      for (FutureTask<T> task : tasks) {
        waitUntilDone(task);
      }
      List<T> results = new ArrayList<>();
      for (FutureTask<T> task : tasks) {
        results.add(waitForResult(task));
      }
      return results;
    } catch (InterruptedException e) {
      tasks.forEach(task -> task.cancel(true));
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + calls.size() + " calls");
    }
  }

  private static void waitUntilDone(Future<?> future) throws InterruptedException {
    try {
      future.get();
    } catch (ExecutionException e) {
      LoggerFactory.getLogger(AsyncTasks.class).debug("a parallel call failed", e);
    }
  }

  /** Returns the result of {@code future}, or throws what its work threw. */
  public static <T> T waitForResult(Future<T> future) throws IOException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfInstanceOf(cause, InterruptedException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }

  /** Returns the exception that the work threw, given the one that a dependent stage sees. */
  public static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
