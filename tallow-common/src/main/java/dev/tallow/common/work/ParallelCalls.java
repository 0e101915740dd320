package dev.tallow.common.work;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Runs calls that may throw {@link IOException} in parallel. */
public final class ParallelCalls {
  /** Hides a store's round trips, and leaves a NameNode time for its other clients. */
  private static final int STORAGE_THREAD_COUNT = 32;

  private ParallelCalls() {}

  @FunctionalInterface
  public interface Mapper<I, T> {
    T apply(I input) throws IOException;
  }

  /** Like {@link #callAll}, for one small storage operation per input, on temporary threads. */
  public static <I, T> List<T> mapAll(Collection<I> inputs, Mapper<I, T> mapper)
      throws IOException {
    try (TaskRunner tasks = new TaskRunner()) {
      return callAll(
          tasks.newExecutor("parallel-call", STORAGE_THREAD_COUNT),
          inputs.stream().<Call<T>>map(input -> () -> mapper.apply(input)).toList());
    }
  }

  @FunctionalInterface
  public interface Call<T> extends Callable<T> {
    @Override
    T call() throws IOException;
  }

  /** Returns the results in order, or throws the first failure once every call has ended. */
  public static <T> List<T> callAll(ExecutorService executor, List<Call<T>> calls)
      throws IOException {
    try {
      List<T> results = new ArrayList<>();
      for (Future<T> result : executor.invokeAll(calls)) {
        results.add(result.get());
      }
      return results;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + calls.size() + " calls");
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }
}
