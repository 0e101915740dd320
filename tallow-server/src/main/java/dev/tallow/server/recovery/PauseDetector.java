package dev.tallow.server.recovery;

import dev.tallow.common.work.TaskRunner;
import dev.tallow.rpc.api.ApiException;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Detects pauses of this process, during which requests wait unread in its sockets. */
public final class PauseDetector {
  static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A request that is read this soon after a pause may have arrived at its start. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(3).toNanos();

  private static final Duration MAX_REQUEST_DELAY = Duration.ofSeconds(3);

  private final LongSupplier nanoTime;
  private long lastTick;
  private long pauseStart;
  private long backlogEnd;

  PauseDetector(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    this.lastTick = nanoTime.getAsLong();
    this.pauseStart = lastTick;
    this.backlogEnd = lastTick;
  }

  public static PauseDetector startDetector(TaskRunner tasks) {
    PauseDetector pauses = new PauseDetector(System::nanoTime);
    tasks.repeat("pause-detector", () -> TICK_INTERVAL, pauses::recordTick);
    return pauses;
  }

  /**
   * Refuses a request that a pause has delayed. Its client may have timed out, and sent the
   * opposite request to another server. One that still waits repeats the request.
   */
  public synchronized void requireRecent(long receivedNanos) {
    Duration age = getMaxAge(receivedNanos);
    if (receivedNanos - backlogEnd < 0 && age.compareTo(MAX_REQUEST_DELAY) > 0) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "a pause of this server delayed the request by up to %d s, so it changed nothing; repeat it"
              .formatted(age.toSeconds()));
    }
  }

  /** Must run every {@link #TICK_INTERVAL}. */
  synchronized void recordTick() {
    long now = nanoTime.getAsLong();
    if (now - lastTick >= MIN_PAUSE_NANOS) {
      pauseStart = lastTick - backlogEnd < 0 ? pauseStart : lastTick;
      backlogEnd = now + BACKLOG_NANOS;
    }
    lastTick = now;
  }

  /** Returns how long ago a request that was read at {@code receivedNanos} can have arrived. */
  synchronized Duration getMaxAge(long receivedNanos) {
    recordTick();
    long ageNanos = lastTick - receivedNanos;
    return Duration.ofNanos(
        receivedNanos - backlogEnd < 0 ? Math.max(ageNanos, lastTick - pauseStart) : ageNanos);
  }
}
