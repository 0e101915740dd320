package dev.tallow.devcluster;

import java.util.Locale;

/** One of the two sites. Each has 100 ports. */
public enum Site {
  SOURCE,
  REMOTE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
