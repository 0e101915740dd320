package dev.tallow.tests.simulation;

import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a site's store by an older copy, or empties it, while one of its processes is paused.
 */
final class StoreSwap {
  private static final Logger LOG = LoggerFactory.getLogger(StoreSwap.class);

  private final Scheduler scheduler;
  private final String name;
  private final MemoryObjectStore store;
  private final MemoryObjectStore copy = new MemoryObjectStore();
  private final MemoryObjectStore replaced = new MemoryObjectStore();
  private long copyTime;
  private long swapTime;

  StoreSwap(Scheduler scheduler, String name, MemoryObjectStore store) {
    this.scheduler = scheduler;
    this.name = name;
    this.store = store;
  }

  /** Returns the store's content just before the swap. */
  MemoryObjectStore getReplacedStore() {
    return replaced;
  }

  boolean isDone() {
    return swapTime > 0;
  }

  /** Whether the swap is done, and did not precede {@code time}. */
  boolean isDoneSince(long time) {
    return swapTime >= time;
  }

  /**
   * Schedules the swap within the period of faults; {@code listener} then gets the time of the
   * copy, or zero for an empty store.
   */
  void scheduleSwap(List<SimulatedProcess> processes, LongConsumer listener) {
    Scenario scenario = scheduler.scenario;
    long swapMillis =
        scenario.faultTicks() * scenario.tickMillis() / 2
            + scheduler.drawMillis(scenario.faultTicks() / 2.0 - 5);
    if (scheduler.drawBoolean(0.7)) {
      scheduler.schedule(scheduler.random.nextLong(swapMillis), this::takeCopy);
    }
    Runnable swap = () -> swapStore(listener);
    scheduler.schedule(
        swapMillis,
        () -> {
          if (!processes.isEmpty()) {
            pauseProcess(scheduler.drawElement(processes), swap);
          }
          // The process may crash first.
          scheduler.schedule(4 * scenario.tickMillis(), swap::run);
        });
  }

  private void pauseProcess(SimulatedProcess process, Runnable swap) {
    if (!scheduler.scenario.hasFeature(Scenario.Feature.LATE_CREATES)) {
      process.pauseAround(swap);
      return;
    }
    // A copy from the start of the step ends at the commit's parent, and lacks its objects.
    Runnable onStep = scheduler.drawBoolean(0.6) ? this::takeCopy : () -> {};
    double commitProbability = scheduler.drawBoolean(0.6) ? 0.3 : 0;
    process.setLateCreate(
        new SimulatedProcess.LateCreate(
            object ->
                object.endsWith(".checkpoint")
                    || (object.endsWith(".commit") && scheduler.drawBoolean(commitProbability)),
            onStep,
            swap));
  }

  void takeCopy() {
    copy.copyFrom(store);
    copyTime = scheduler.getTime();
  }

  /** Puts the copy back unless that is done. Without a copy, the store becomes empty. */
  void swapStore(LongConsumer listener) {
    if (!isDone()) {
      swapTime = scheduler.getTime();
      replaced.copyFrom(store);
      store.copyFrom(copy);
      scheduler.count((copyTime > 0 ? "old " : "empty ") + name);
      LOG.warn("at {}, the {} returns to its state at {}", scheduler.getTime(), name, copyTime);
      listener.accept(copyTime);
    }
  }
}
