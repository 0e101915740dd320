package dev.tallow.source.capture;

import java.io.IOException;
import java.util.OptionalLong;

/** Relates events at the source to commit times, whatever the skew between clocks. */
public interface CaptureClock {
  /**
   * Returns a time such that every change of the tenant with a commit time up to it was durable
   * before this call and has been captured; empty if there is no such time yet.
   */
  OptionalLong getResolvedTime(String tenant) throws IOException;

  /** Starts a barrier for the changes of the tenant that were durable before this call. */
  Barrier startBarrier(String tenant) throws IOException;

  /** An upper bound on commit times that becomes known once capture has passed its start. */
  interface Barrier {
    /** Returns a time at or above the commit time of every such change; empty until it is known. */
    OptionalLong poll() throws IOException;
  }
}
