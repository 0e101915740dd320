package dev.tallow.bench;

import java.util.Locale;

/** The phases of a run, in order. */
public enum Phase {
  /** Preloading, first backups, and waits with the traffic stopped. Not reported. */
  SETUP,
  /** Only log crosses the link. */
  STEADY,
  /** A full shares the link with the log. */
  FULL,
  /** The same through the faults of {@link PeakFaults}. */
  FAULTS,
  OUTAGE,
  CATCH_UP,
  /** The backups have caught up, and a standby has not. */
  STANDBY_CATCH_UP;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
