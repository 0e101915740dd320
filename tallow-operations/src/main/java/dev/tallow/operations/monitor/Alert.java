package dev.tallow.operations.monitor;

import java.time.Instant;
import java.util.List;

/**
 * The body of a webhook request.
 *
 * @param alert the name of a condition, or the type of the events
 * @param tenants those that the events concern; empty for a condition of the whole site
 */
public record Alert(
    Instant time, String site, String alert, State state, List<String> tenants, String text) {
  /** A condition is FIRING and later RESOLVED. A loss is only FIRING. */
  public enum State {
    FIRING,
    RESOLVED
  }
}
