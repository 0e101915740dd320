package dev.tallow.rpc.link;

/** What an agent's sessions add to its next report to the arbiter. Not thread-safe. */
final class SendCounters {
  long deliveredBytes;

  /** Bytes sent without credit, less the credit that was given up. */
  long unscheduledBytes;

  long roundTripMillis;

  /** Request bytes that data connections delivered since the start, each counted once. */
  long totalSliceBytes;

  boolean isRoundTripReported = true;

  /** A report has the least of its samples, because a lost packet or a slow server delays some. */
  void recordRoundTrip(long millis) {
    roundTripMillis = isRoundTripReported ? millis : Math.min(roundTripMillis, millis);
    isRoundTripReported = false;
  }
}
