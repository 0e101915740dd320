package dev.tallow.common.work;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** A task that runs when it is woken, and at the latest one interval after its last pass. */
public final class Job {
  private final String name;
  private final Supplier<Duration> interval;
  private final Task task;
  private final KeyedJob<String> passes;

  Job(
      String name,
      Stalls stalls,
      Supplier<Duration> interval,
      Executor worker,
      ScheduledExecutorService timer,
      Task task) {
    this.name = name;
    this.interval = interval;
    this.task = task;
    this.passes = new KeyedJob<>(name, stalls, worker, timer, key -> runPass());
  }

  /** See {@link KeyedJob#wake}. */
  public void wake() {
    passes.wake(name);
  }

  /** See {@link KeyedJob#wakeAfter}. */
  public void wakeAfter(Duration delay) {
    passes.wakeAfter(name, delay);
  }

  /** See {@link KeyedJob#timePasses}. */
  public void timePasses(OperationTimer operations, String operation) {
    passes.timePasses(operations, operation);
  }

  private void runPass() throws IOException, InterruptedException {
    try {
      task.run();
    } finally {
      wakeAfter(interval.get());
    }
  }
}
