package dev.tallow.bench.faults;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Threads that each repeat one step. Closing waits for the running steps. */
final class Loops implements AutoCloseable {
  private final CampaignLog log;
  private final List<Thread> threads = new ArrayList<>();
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /** One iteration. Faults make any call fail, so an {@link IOException} is only logged. */
  interface Step {
    void run() throws IOException, InterruptedException;
  }

  Loops(CampaignLog log) {
    this.log = log;
  }

  void start(String name, Duration delay, Step step) {
    Thread thread = new Thread(() -> repeatStep(name, delay, step), name);
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
  }

  /** Sleeps for {@code millis}, or until {@link #close} is called; returns whether it was. */
  boolean sleep(long millis) {
    return Uninterruptibles.awaitUninterruptibly(stopSignal, millis, TimeUnit.MILLISECONDS);
  }

  /** Repeats {@code request}, which other faults can make fail, for up to 5 minutes. */
  static void retryStep(Step request) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    while (true) {
      try {
        request.run();
        return;
      } catch (IOException e) {
        if (System.nanoTime() > deadline) {
          throw e;
        }
        Thread.sleep(1000);
      }
    }
  }

  private void repeatStep(String name, Duration delay, Step step) {
    do {
      try {
        step.run();
      } catch (IOException | UncheckedIOException e) {
        log.print(name + " failed: " + e.toString().lines().findFirst().orElseThrow());
      } catch (InterruptedException | RuntimeException e) {
        log.addFinding(
            "the campaign's thread " + name + " failed: " + Throwables.getStackTraceAsString(e));
        return;
      }
    } while (!sleep(delay.toMillis()));
  }

  @Override
  public void close() {
    stopSignal.countDown();
    threads.forEach(Uninterruptibles::joinUninterruptibly);
  }
}
