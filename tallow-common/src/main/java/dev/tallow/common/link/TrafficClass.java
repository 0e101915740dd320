package dev.tallow.common.link;

/** What a transfer carries, in descending priority. */
public enum TrafficClass {
  /** Small requests, which wait for no other traffic. */
  CONTROL,
  /** Log of a caught-up tenant, within its fair share. */
  LIVE_LOG,
  /** Backlogged log, smallest backlog first. */
  BACKLOG,
  /** A first baseline or a re-baseline. */
  BASELINE,
  /** The superseded history of a backlog whose net changes have crossed. */
  BACKFILL,
  /** Any other full. */
  FULL;

  public Lane getLane() {
    return this == BASELINE || this == BACKFILL || this == FULL ? Lane.FULL : Lane.LOG;
  }
}
