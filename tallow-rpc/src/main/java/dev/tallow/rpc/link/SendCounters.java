package dev.tallow.rpc.link;

/** What an agent's sessions add to its next report to the arbiter. Not thread-safe. */
final class SendCounters {
  long deliveredBytes;

  /** Bytes sent without credit, less the credit that was given up. */
  long unscheduledBytes;

  long roundTripMillis;

  /** Request bytes that data connections delivered since the start, each counted once. */
  long totalSliceBytes;
}
