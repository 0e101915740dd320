package dev.tallow.tests.simulation;

import dev.tallow.common.work.Task;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The single thread, the true time and the random source of a run. */
final class Scheduler {
  static final long START_TIME = 1_800_000_000_000L;

  final Scenario scenario;
  final Random random;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::time).thenComparingLong(Step::order));
  private final Map<String, Long> counts = new TreeMap<>();
  private long now = START_TIME;
  private long stepCount;
  private AssertionError failure;

  private record Step(long time, long order, Task task) {}

  Scheduler(Scenario scenario) {
    this.scenario = scenario;
    this.random = new Random(scenario.seed() * 0x9E3779B97F4A7C15L);
  }

  long getTime() {
    return now;
  }

  long getTimeOfTick(long tick) {
    return START_TIME + tick * scenario.tickMillis();
  }

  boolean injectsFaults() {
    return now < getTimeOfTick(scenario.faultTicks());
  }

  boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a duration of up to {@code maxTicks}. */
  long drawMillis(double maxTicks) {
    return (long) (random.nextDouble() * maxTicks * scenario.tickMillis());
  }

  /** Returns the duration of a long fault, which ends with the period of faults at the latest. */
  long drawFaultMillis(double maxTicks) {
    return Math.min(drawMillis(maxTicks), getTimeOfTick(scenario.faultTicks()) - now);
  }

  long drawSkew() {
    return (random.nextInt(3) - 1) * scenario.skewMillis();
  }

  <T> T drawElement(List<T> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }

  void schedule(long delayMillis, Task task) {
    steps.add(new Step(now + delayMillis, stepCount++, task));
  }

  /** Runs {@code task} about every {@code ticks}, while {@code condition} holds. */
  void repeat(double ticks, BooleanSupplier condition, Task task) {
    schedule(
        (long) (ticks * 0.75 * scenario.tickMillis()) + drawMillis(ticks / 2),
        () -> {
          if (condition.getAsBoolean()) {
            repeat(ticks, condition, task);
            task.run();
          }
        });
  }

  /** Runs the steps up to {@code time}. A process that calls this within a step is paused. */
  void runUntil(long time) {
    while (failure == null && !steps.isEmpty() && steps.peek().time() <= time) {
      Step step = steps.remove();
      now = Math.max(now, step.time());
      try {
        step.task().run();
      } catch (AssertionError e) {
        recordFailure(e);
      } catch (IOException | InterruptedException | RuntimeException e) {
        recordFailure(new AssertionError("unexpected exception: " + e, e));
      }
    }
    now = Math.max(now, time);
  }

  /** Keeps the first failure, which production code on the stack could otherwise swallow. */
  void recordFailure(AssertionError error) {
    if (failure == null) {
      String message =
          "seed %d, %d ms into the run: %s"
              .formatted(scenario.seed(), now - START_TIME, error.getMessage());
      failure = new AssertionError(message, error);
    }
  }

  void throwFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /** Counts an occurrence, so that tests can assert what a run exercised. */
  void count(String occurrence) {
    counts.merge(occurrence, 1L, Long::sum);
  }

  Map<String, Long> getCounts() {
    return counts;
  }
}
