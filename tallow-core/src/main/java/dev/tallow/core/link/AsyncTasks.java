package dev.tallow.core.link;

import dev.tallow.core.work.Task;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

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

  /** Returns the exception that the work threw, given the one that a dependent stage sees. */
  public static Throwable unwrap(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
