package dev.tallow.cli;

import dev.tallow.operations.status.Times;
import dev.tallow.rpc.api.ApiException;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a read until it yields a result, and retries while its site is unreachable. */
final class Poller {
  private static final Duration MAX_OUTAGE = Duration.ofMinutes(5);
  private static final long MAX_DELAY_MILLIS = 1_000;

  private final long startNanos = System.nanoTime();
  private final @Nullable Duration timeout;

  /** One read; empty while the condition does not hold. */
  @FunctionalInterface
  interface Attempt<T> {
    Optional<T> run() throws IOException, InterruptedException;
  }

  /** All calls of {@link #poll} share {@code timeout}; null means no limit. */
  Poller(@Nullable Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns the first result, or throws with {@code timeoutMessage} or the last failure. */
  <T> T poll(Attempt<T> attempt, Supplier<String> timeoutMessage)
      throws IOException, InterruptedException {
    try (ProgressLine outage = new ProgressLine()) {
      return pollReporting(attempt, timeoutMessage, outage);
    }
  }

  private <T> T pollReporting(
      Attempt<T> attempt, Supplier<String> timeoutMessage, ProgressLine outage)
      throws IOException, InterruptedException {
    long answeredNanos = System.nanoTime();
    while (true) {
      String failure = "";
      try {
        Optional<T> result = attempt.run();
        if (result.isPresent()) {
          return result.get();
        }
        answeredNanos = System.nanoTime();
      } catch (IOException | ApiException e) {
        if ((e instanceof ApiException api && api.getStatusCode() != ApiException.UNAVAILABLE)
            || (timeout == null && getElapsed(answeredNanos).compareTo(MAX_OUTAGE) > 0)) {
          throw e;
        }
        failure = "; " + e.getMessage();
        outage.update("retrying" + failure);
      }
      Duration elapsed = getElapsed(startNanos);
      if (timeout != null && elapsed.compareTo(timeout) >= 0) {
        throw new IOException(
            "timed out after "
                + Times.formatDuration(timeout.toMillis() / 1000.0)
                + ": "
                + timeoutMessage.get()
                + failure);
      }
      Thread.sleep(Math.min(MAX_DELAY_MILLIS, 100 + elapsed.toMillis() / 50));
    }
  }

  private static Duration getElapsed(long nanos) {
    return Duration.ofNanos(System.nanoTime() - nanos);
  }
}
