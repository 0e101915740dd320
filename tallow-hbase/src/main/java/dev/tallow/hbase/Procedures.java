package dev.tallow.hbase;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hbase.client.Admin;
import org.apache.hadoop.hbase.exceptions.TimeoutIOException;
import org.apache.hadoop.hbase.util.FutureUtils;

/**
 * Waits for the master's procedures. HBase's client backs off to 10 s between its polls, so it
 * notices a procedure of 9 s after 18 s. Each short wait here restarts that backoff.
 */
public final class Procedures {
  private static final long WAIT_MILLIS = 500;

  private Procedures() {}

  /** Waits as long as the synchronous method of {@code admin} does, and throws as it does. */
  public static void waitForProcedure(Admin admin, Future<Void> procedure) throws IOException {
    if (!tryWaitForProcedure(procedure, Duration.ofMillis(admin.getSyncWaitTimeout()))) {
      throw new TimeoutIOException(
          "a procedure of the HBase master is still running after hbase.client.sync.wait.timeout.msec="
              + admin.getSyncWaitTimeout());
    }
  }

  /** Returns whether the procedure has completed within {@code timeout}, or throws its failure. */
  public static boolean tryWaitForProcedure(Future<Void> procedure, Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    do {
      try {
        FutureUtils.get(
            procedure, Math.min(WAIT_MILLIS, timeout.toMillis()), TimeUnit.MILLISECONDS);
        return true;
      } catch (InterruptedIOException e) {
        if (e.getCause() instanceof InterruptedException) {
          Thread.currentThread().interrupt();
        }
        throw e;
      } catch (TimeoutIOException e) {
        if (procedure.isDone()) {
          throw e;
        }
      }
    } while (System.nanoTime() - startNanos < timeout.toNanos());
    return false;
  }
}
