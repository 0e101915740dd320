package dev.tallow.common.work;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task that runs for each key when the key is woken, its deadline passes or it is polled. Passes
 * for one key never overlap, and a slow key occupies one thread. Thread-safe; no method blocks.
 *
 * <pre>
 * IDLE    -> QUEUED   a wake-up, a deadline or a poll
 * QUEUED  -> RUNNING  a thread is free
 * RUNNING -> WOKEN    a wake-up or a deadline, whose cause this pass may have missed
 * RUNNING -> IDLE     the pass ends
 * WOKEN   -> IDLE     the pass ends, and the wake-up is repeated
 * </pre>
 */
public final class KeyedJob<K> {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  /** A pass that commits and then fails wakes itself, and would otherwise repeat without pause. */
  private static final Backoff WAKE_BACKOFF =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(15));

  private final String name;
  private final Stalls stalls;
  private final BiConsumer<K, Runnable> workers;
  private final ScheduledExecutorService timer;
  private final TaskRunner.KeyedTask<K> task;
  private final Map<K, Schedule> schedules = new HashMap<>();
  private Supplier<Runnable> passTimer = () -> () -> {};

  private enum State {
    IDLE,
    QUEUED,
    RUNNING,
    WOKEN
  }

  private static final class Schedule {
    State state = State.IDLE;
    int failureCount;
    Runnable endTiming = () -> {};
    @Nullable ScheduledFuture<?> deadline;

    boolean isInactive() {
      return state == State.IDLE && deadline == null;
    }
  }

  KeyedJob(
      String name,
      Stalls stalls,
      Executor workers,
      ScheduledExecutorService timer,
      TaskRunner.KeyedTask<K> task) {
    this(name, stalls, (key, pass) -> workers.execute(pass), timer, task);
  }

  KeyedJob(
      String name,
      Stalls stalls,
      BiConsumer<K, Runnable> workers,
      ScheduledExecutorService timer,
      TaskRunner.KeyedTask<K> task) {
    this.name = name;
    this.stalls = stalls;
    this.workers = workers;
    this.timer = timer;
    this.task = task;
  }

  /** Times each later pass, with its wait for a thread, as a run of {@code operation}. */
  public synchronized void timePasses(OperationTimer operations, String operation) {
    passTimer = () -> operations.startRun(operation);
  }

  /** Makes a pass for {@code key} begin after this call: at once, unless its last pass failed. */
  public synchronized void wake(K key) {
    Schedule schedule = getSchedule(key);
    if (schedule.failureCount == 0 || schedule.state != State.IDLE) {
      requestPass(key);
    } else {
      wakeAfter(key, WAKE_BACKOFF.getDelay(schedule.failureCount));
    }
  }

  /** Sets a deadline for {@code key}. Only its earliest counts, so each pass sets the next one. */
  public synchronized void wakeAfter(K key, Duration delay) {
    Schedule schedule = getSchedule(key);
    ScheduledFuture<?> deadline = schedule.deadline;
    if (deadline == null
        || (deadline.getDelay(TimeUnit.MILLISECONDS) > delay.toMillis()
            && deadline.cancel(false))) {
      schedule.deadline =
          timer.schedule(() -> handleDeadline(key), delay.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Starts a pass for each of {@code keys} that has none, and forgets the failures of others. */
  synchronized void pollKeys(Collection<K> keys) {
    for (K key : keys) {
      if (getSchedule(key).state == State.IDLE) {
        requestPass(key);
      }
    }
    schedules.values().removeIf(Schedule::isInactive);
  }

  private Schedule getSchedule(K key) {
    return schedules.computeIfAbsent(key, absent -> new Schedule());
  }

  private synchronized void handleDeadline(K key) {
    getSchedule(key).deadline = null;
    requestPass(key);
  }

  private void requestPass(K key) {
    Schedule schedule = getSchedule(key);
    if (schedule.state == State.RUNNING) {
      schedule.state = State.WOKEN;
    } else if (schedule.state == State.IDLE) {
      try {
        workers.accept(key, () -> runPass(key, schedule));
        schedule.state = State.QUEUED;
        schedule.endTiming = passTimer.get();
      } catch (RejectedExecutionException e) {
        LOG.debug("{} does not run, because its TaskRunner is closed", describePass(key), e);
      } catch (OutOfMemoryError e) {
        LOG.error("{} got no thread and will run later", describePass(key), e);
        wakeAfter(key, WAKE_BACKOFF.getDelay(++schedule.failureCount));
      }
    }
  }

  private void runPass(K key, Schedule schedule) {
    synchronized (this) {
      schedule.state = State.RUNNING;
    }
    boolean succeeded = false;
    try {
      task.run(key);
      succeeded = true;
      clearStall(key);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.warn("{} failed and will run again: {}", describePass(key), e.toString());
      recordFailure(key, e);
      LOG.debug("stack trace of {}", describePass(key), e);
    } catch (RuntimeException | LinkageError | VirtualMachineError e) {
      recordFailure(key, e);
      // The JVM exits only when the heap is full, not when threads or direct buffers run out.
      LOG.error("{} failed and will run again", describePass(key), e);
    } finally {
      synchronized (this) {
        schedule.failureCount = succeeded ? 0 : schedule.failureCount + 1;
        endPass(key, schedule);
      }
    }
  }

  private void clearStall(K key) {
    if (key instanceof TenantId tenant) {
      stalls.clearForId(getStallName(key), tenant);
    } else {
      stalls.clear(getStallName(key), findTenant(key));
    }
  }

  private void recordFailure(K key, Throwable failure) {
    if (key instanceof TenantId tenant) {
      stalls.recordFailureForId(getStallName(key), tenant, failure);
    } else {
      stalls.recordFailure(getStallName(key), findTenant(key), failure);
    }
  }

  private void endPass(K key, Schedule schedule) {
    schedule.endTiming.run();
    boolean woken = schedule.state == State.WOKEN;
    schedule.state = State.IDLE;
    if (woken) {
      wake(key);
    } else if (schedule.failureCount == 0 && schedule.isInactive()) {
      schedules.remove(key);
    }
  }

  /** The only key of a {@link Job} is its name. */
  private String describePass(K key) {
    return name.equals(key) ? name : name + " of " + key;
  }

  /** Differs from the names under which tasks report stalls, which a good pass must not clear. */
  private String getStallName(K key) {
    return "job " + (findTenant(key) == null ? describePass(key) : name);
  }

  /** A key that is a string is a namespace. */
  private @Nullable String findTenant(K key) {
    if (key instanceof TenantId tenant) {
      return tenant.name();
    }
    return key instanceof String namespace && !name.equals(key) ? namespace : null;
  }
}
