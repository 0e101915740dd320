package dev.tallow.tests.simulation;

import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a site's store by an older copy, or empties it, while one of its processes is paused.
 */
final class StoreSwap {
  private static final Logger LOG = LoggerFactory.getLogger(StoreSwap.class);

  private static final int MAX_PAUSE_TICKS = 6;

  private final Scheduler scheduler;
  private final String name;
  private final MemoryObjectStore store;
  private final MemoryObjectStore copy = new MemoryObjectStore();
  private long copyTime;
  private boolean done;

  StoreSwap(Scheduler scheduler, String name, MemoryObjectStore store) {
    this.scheduler = scheduler;
    this.name = name;
    this.store = store;
  }

  boolean isDone() {
    return done;
  }

  /**
   * Schedules the swap within the period of faults; {@code listener} then gets the time of the
   * copy, or zero for an empty store.
   */
  void scheduleSwap(List<SimulatedProcess> processes, Task logReader, LongConsumer listener) {
    Scenario scenario = scheduler.scenario;
    long swapMillis =
        scenario.faultTicks() * scenario.tickMillis() / 2
            + scheduler.drawMillis(scenario.faultTicks() / 2.0 - 5);
    if (scheduler.drawBoolean(0.7)) {
      scheduler.schedule(
          scheduler.random.nextLong(swapMillis),
          () -> {
            copy.copyFrom(store);
            copyTime = scheduler.getTime();
          });
    }
    Runnable swap =
        () -> {
          if (!done) {
            done = true;
            scheduler.schedule(
                scheduler.getTimeOfTick(scenario.faultTicks() + MAX_PAUSE_TICKS)
                    - scheduler.getTime(),
                () -> repeatIfCorrupt(logReader, listener));
            store.copyFrom(copy);
            scheduler.count((copyTime > 0 ? "old " : "empty ") + name);
            LOG.warn(
                "at {}, the {} returns to its state at {}", scheduler.getTime(), name, copyTime);
            listener.accept(copyTime);
          }
        };
    scheduler.schedule(
        swapMillis,
        () -> {
          if (!processes.isEmpty()) {
            scheduler.drawElement(processes).pauseAround(swap);
          }
          // The process may crash first.
          scheduler.schedule(4 * scenario.tickMillis(), swap::run);
        });
  }

  /**
   * A process that was paused while it trimmed a commit log deletes the copy's objects. The
   * operator then does what the error says, and puts the copy back again.
   */
  private void repeatIfCorrupt(Task logReader, LongConsumer listener)
      throws IOException, InterruptedException {
    try {
      logReader.run();
    } catch (CorruptObjectException e) {
      store.copyFrom(copy);
      scheduler.count("repeated swap");
      listener.accept(copyTime);
    }
  }
}
