package dev.tallow.source.capture;

import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** Measures the clock that defines commit times against this process's. Not thread-safe. */
final class ReferenceClock {
  private static final String ACTION = "read the clock of";
  private static final String NAME = "the master";

  /** A pass goes on with the last measurement, so that a silent master does not slow capture. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  /** The first call also opens the connection. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** NTP slews a clock by at most 500 ppm, so two clocks diverge by at most 1 ms per second. */
  private static final long MILLIS_PER_DRIFT_MILLI = 1_000;

  private final WalSource source;
  private final ServerCalls calls;
  private final InstantSource localClock;
  private Measurement last;
  private boolean connected;

  private record Measurement(ClockOffset offset, long localTime) {}

  ReferenceClock(WalSource source, ServerCalls calls, InstantSource localClock) {
    this.source = source;
    this.calls = calls;
    this.localClock = localClock;
    this.last = new Measurement(ClockOffset.UNMEASURED, localClock.millis());
  }

  /** Returns how far the reference clock is ahead of the local one. */
  ClockOffset measureOffset() throws InterruptedException {
    // A shard that this process takes over from a silent host must not wait for that host's master.
    if (!connected && !source.hasReachedMaster()) {
      // Otherwise each start of an agent would give its first pass an error of many seconds.
      calls.callEach(ACTION, List.of(NAME), CONNECT_TIMEOUT, name -> source.readReferenceClock());
      connected = true;
    }
    ClockOffset previous = last.offset();
    calls
        .callEach(
            ACTION,
            List.of(NAME),
            READ_TIMEOUT,
            name -> {
              long requestTime = localClock.millis();
              Optional<WalSource.ClockReading> reading = source.readReferenceClock();
              long replyTime = localClock.millis();
              return reading.map(
                  value ->
                      new Measurement(previous.measure(requestTime, value, replyTime), replyTime));
            })
        .getOrDefault(NAME, Optional.empty())
        .ifPresent(measurement -> last = measurement);
    long ageMillis = Math.abs(localClock.millis() - last.localTime());
    ClockOffset offset = last.offset().widenBy(ageMillis / MILLIS_PER_DRIFT_MILLI);
    // The NameNode has confirmed the local clock. Commit times never decrease, so following a
    // master that is hours ahead would outlast the correction of its clock.
    return Math.abs(offset.millis()) > ClockOffset.MAX_SKEW.toMillis()
        ? new ClockOffset(0, offset.minMillis(), offset.maxMillis())
        : offset;
  }
}
