package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The body of a coprocessor hook. HBase aborts the server if a hook throws. */
interface Hook {
  void run() throws Exception;

  /** Runs {@code hook} and passes any failure to {@code lossRecorder}. It never throws. */
  static void runGuarded(Hook hook, Consumer<String> lossRecorder) {
    try {
      hook.run();
    } catch (Throwable failure) {
      recordFailure(failure, lossRecorder);
    }
  }

  /**
   * Like the above, but throws a {@code retryable} exception, which HBase returns to the client.
   */
  static <E extends IOException> void runGuarded(
      Hook hook, Class<E> retryable, Consumer<String> lossRecorder) throws E {
    try {
      hook.run();
    } catch (Throwable failure) {
      if (retryable.isInstance(failure)) {
        throw retryable.cast(failure);
      }
      recordFailure(failure, lossRecorder);
    }
  }

  /** Passes the cause of {@code failure} to {@code lossRecorder}. It never throws. */
  static void recordFailure(Throwable failure, Consumer<String> lossRecorder) {
    Logger log = LoggerFactory.getLogger(Hook.class);
    log.error("A Tallow hook failed, and HBase proceeds without it", failure);
    try {
      lossRecorder.accept("a plugin hook failed: %.500s".formatted(failure));
    } catch (Throwable recordFailure) {
      log.error("Tallow cannot record the hook's failure", recordFailure);
    }
    if (failure instanceof InterruptedException) {
      Thread.currentThread().interrupt();
    }
  }
}
