package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;

/**
 * The state of the emulated link.
 *
 * @param mbps the rate of each direction, shared by all connections
 */
public record LinkConditions(boolean upToRemote, boolean upToSource, double mbps, long rttMs) {
  public LinkConditions {
    if (!(mbps >= 0.001 && mbps <= 1_000_000)) {
      throw new ConfigException("the link rate is " + mbps + " Mbps; expected 0.001 to 1000000");
    }
    if (rttMs < 0 || rttMs > 60_000) {
      throw new ConfigException("the round-trip time is " + rttMs + " ms; expected 0 to 60000");
    }
  }

  public LinkConditions withUp(boolean toRemote, boolean toSource) {
    return new LinkConditions(toRemote, toSource, mbps, rttMs);
  }

  public LinkConditions withMbps(double newMbps) {
    return new LinkConditions(upToRemote, upToSource, newMbps, rttMs);
  }

  public LinkConditions withRttMs(long newRttMs) {
    return new LinkConditions(upToRemote, upToSource, mbps, newRttMs);
  }
}
