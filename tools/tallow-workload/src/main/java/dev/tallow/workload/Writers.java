package dev.tallow.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Threads that repeat a step until stopped. A step's unchecked exception is rethrown by stop. */
public final class Writers {
  /** A writer that fell further behind than this does not make up the excess in a burst. */
  private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One iteration of a writer. */
  public interface Step {
    /** Returns the nanoseconds that the iteration should take at the target rate. */
    long run(int writerIndex, SplittableRandom random);
  }

  private final List<Thread> threads = new ArrayList<>();
  private final AtomicReference<RuntimeException> failure = new AtomicReference<>();
  private volatile CountDownLatch stopSignal = new CountDownLatch(0);

  public synchronized void start(String name, int writerCount, SplittableRandom seeds, Step step) {
    if (isRunning()) {
      throw new IllegalStateException("the " + name + " writers are already running");
    }
    stopSignal = new CountDownLatch(1);
    for (int index = 0; index < writerCount; index++) {
      int writerIndex = index;
      SplittableRandom random = seeds.split();
      Thread thread = new Thread(() -> repeatStep(step, writerIndex, random), name + "-" + index);
      thread.setDaemon(true);
      threads.add(thread);
      thread.start();
    }
  }

  public boolean isRunning() {
    return stopSignal.getCount() > 0;
  }

  public synchronized void stop() {
    stopSignal.countDown();
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    threads.clear();
    RuntimeException cause = failure.getAndSet(null);
    if (cause != null) {
      throw new IllegalStateException("a writer failed: " + cause, cause);
    }
  }

  private void repeatStep(Step step, int writerIndex, SplittableRandom random) {
    long dueNanos = System.nanoTime();
    try {
      while (!Uninterruptibles.awaitUninterruptibly(
          stopSignal, dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        dueNanos += step.run(writerIndex, random);
        dueNanos = Math.max(dueNanos, System.nanoTime() - MAX_DEBT_NANOS);
      }
    } catch (RuntimeException e) {
      failure.compareAndSet(null, e);
    }
  }
}
