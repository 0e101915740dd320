package dev.tallow.server.primary;

import com.google.common.base.Stopwatch;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Failures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs all tenants' reads of one site. HBase's client waits half a minute for a lost site, and a
 * promotion must not. Thread-safe.
 */
final class RecordReads {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration SILENT_TIMEOUT = Duration.ofMillis(200);

  private final ExecutorService executor;

  /** Whether a read has timed out, and none has succeeded since, even late. */
  private volatile boolean isSilent;

  /** Runs from the start of the first read that has failed since one succeeded. */
  private volatile @Nullable Stopwatch failures;

  /** {@code executor} must serve only this site, because a lost one occupies all threads. */
  RecordReads(ExecutorService executor) {
    this.executor = executor;
  }

  /** Once a read has timed out, the next ones wait only briefly, until the site answers one. */
  <T> T runRead(Callable<T> read) throws IOException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      return waitForRead(read);
    } catch (IOException e) {
      if (failures == null) {
        failures = stopwatch;
      }
      throw e;
    }
  }

  Duration getFailureDuration() {
    Stopwatch stopwatch = failures;
    return stopwatch == null ? Duration.ZERO : stopwatch.elapsed();
  }

  private <T> T waitForRead(Callable<T> read) throws IOException {
    Future<T> result =
        executor.submit(
            () -> {
              T value = read.call();
              isSilent = false;
              failures = null;
              return value;
            });
    boolean wasSilent = isSilent;
    try {
      return result.get((wasSilent ? SILENT_TIMEOUT : TIMEOUT).toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(Failures.describeFailure(IoFutures.unwrap(e)), e);
    } catch (TimeoutException e) {
      // An interrupt could keep a slow first connection from ever completing.
      result.cancel(false);
      if (!wasSilent) {
        isSilent = true;
      }
      throw new IOException("no reply within " + TIMEOUT.toSeconds() + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a site's record");
    }
  }
}
