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
  OUTAGE,
  CATCH_UP;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
