package dev.tallow.common.link;

import com.fasterxml.jackson.annotation.JsonIgnore;

/**
 * What all agents together sent while requests waited for the link. Rates are in bytes per second.
 *
 * @param bandwidth the value of {@code link.bandwidth} at {@code measuredAt}
 * @param current whether requests still wait
 */
public record LinkCapacity(long rate, long bandwidth, long measuredAt, boolean current) {
  /** Leaves room for TCP and IP headers, which {@code link.bandwidth} does not count. */
  private static final double SATURATED_FRACTION = 0.9;

  /** Whether the link itself, and not {@code link.bandwidth}, limited the rate. */
  @JsonIgnore
  public boolean isBelowBandwidth() {
    return rate < bandwidth * SATURATED_FRACTION;
  }
}
