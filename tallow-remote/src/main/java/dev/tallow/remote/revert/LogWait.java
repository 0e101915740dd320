package dev.tallow.remote.revert;

import dev.tallow.common.config.CaptureSettings;
import dev.tallow.remote.catalog.CatalogState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Instant;
import java.util.function.Consumer;

/**
 * Waits for the log that a revert needs.
 *
 * @param sealRequester asks the source to ship a tenant's newest log early
 */
record LogWait(RevertContext context, Consumer<String> sealRequester) {
  private static final long POLL_MILLIS = 100;
  private static final long MIN_TIMEOUT_MILLIS = 40_000;

  /**
   * Whether the log of {@code state} reaches {@code requiredEnd}, or ends with the namespace's
   * drop. Throws if it is overdue.
   */
  boolean hasLog(RevertSpec spec, CatalogState state, long requiredEnd) throws IOException {
    if (state.dropped()) {
      return true;
    }
    RevertRange.requireSourceTenant(spec.tenant(), state);
    if (state.logEnd() >= requiredEnd) {
      return true;
    }
    sealRequester.accept(spec.tenant().name());
    long timeoutMillis =
        Math.max(
            MIN_TIMEOUT_MILLIS,
            2 * context.settings().get().get(CaptureSettings.SEAL_INTERVAL).toMillis());
    if (context.clock().millis() - requiredEnd > timeoutMillis) {
      throw new IOException(
          "the log of tenant %s ends at %s and has not reached %s; run 'tallow explain %1$s'"
              .formatted(
                  spec.tenant().name(),
                  Instant.ofEpochMilli(state.logEnd()),
                  Instant.ofEpochMilli(requiredEnd)));
    }
    return false;
  }

  /** Returns a state whose log has every write that preceded this call. */
  CatalogState waitForCurrentLog(RevertSpec spec) throws IOException {
    long requiredEnd = context.clock().millis();
    while (true) {
      CatalogState state = context.catalog().open(spec.tenant()).refresh();
      if (hasLog(spec, state, requiredEnd)) {
        return state;
      }
      try {
        Thread.sleep(POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(
            "interrupted while revert " + spec.id() + " waits for log");
      }
    }
  }
}
