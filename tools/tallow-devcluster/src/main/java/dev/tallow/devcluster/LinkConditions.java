package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;

/**
 * The state of the emulated link.
 *
 * @param mbps the rate of each direction, shared by all connections
 * @param lossPercent of the packets in each direction; only a packet link loses any
 */
public record LinkConditions(
    boolean upToRemote, boolean upToSource, double mbps, long rttMs, double lossPercent) {
  public LinkConditions {
    if (!(mbps >= 0.001 && mbps <= 1_000_000)) {
      throw new ConfigException("the link rate is " + mbps + " Mbps; expected 0.001 to 1000000");
    }
    if (!(lossPercent >= 0 && lossPercent <= 100)) {
      throw new ConfigException("the packet loss is " + lossPercent + "%; expected 0 to 100");
    }
    if (rttMs < 0 || rttMs > 60_000) {
      throw new ConfigException("the round-trip time is " + rttMs + " ms; expected 0 to 60000");
    }
  }

  public LinkConditions withUp(boolean toRemote, boolean toSource) {
    return new LinkConditions(toRemote, toSource, mbps, rttMs, lossPercent);
  }

  public LinkConditions withMbps(double newMbps) {
    return new LinkConditions(upToRemote, upToSource, newMbps, rttMs, lossPercent);
  }

  public LinkConditions withRttMs(long newRttMs) {
    return new LinkConditions(upToRemote, upToSource, mbps, newRttMs, lossPercent);
  }

  public LinkConditions withLossPercent(double newLossPercent) {
    return new LinkConditions(upToRemote, upToSource, mbps, rttMs, newLossPercent);
  }
}
