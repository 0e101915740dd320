package dev.tallow.devcluster;

import dev.tallow.common.config.ConfigException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code dev link}. */
final class LinkOptions {
  @Option(names = "--down", description = "Stop all traffic.")
  boolean down;

  @Option(
      names = "--down-to",
      paramLabel = "SITE",
      description = "Stop only the traffic to source or to remote.")
  @Nullable Site unreachableSite;

  @Option(names = "--up", description = "End an outage.")
  boolean up;

  @Option(names = "--mbps", paramLabel = "M", description = "Set the rate of each direction.")
  @Nullable Double mbps;

  @Option(names = "--rtt-ms", paramLabel = "N", description = "Set the round-trip time.")
  @Nullable Long rttMs;

  @Option(
      names = "--loss-percent",
      paramLabel = "P",
      description = "Set the packet loss of each direction.")
  @Nullable Double lossPercent;

  LinkConditions applyTo(LinkConditions current) {
    long stateOptionCount =
        Stream.of(down, up, unreachableSite != null).filter(given -> given).count();
    if (stateOptionCount > 1
        || (stateOptionCount == 0 && mbps == null && rttMs == null && lossPercent == null)) {
      throw new ConfigException(
          "expected one of --down, --down-to and --up, or --mbps, --rtt-ms or --loss-percent");
    }
    LinkConditions conditions =
        current
            .withMbps(Objects.requireNonNullElse(mbps, current.mbps()))
            .withLossPercent(Objects.requireNonNullElse(lossPercent, current.lossPercent()))
            .withRttMs(Objects.requireNonNullElse(rttMs, current.rttMs()));
    return stateOptionCount == 0
        ? conditions
        : conditions.withUp(
            !down && unreachableSite != Site.REMOTE, !down && unreachableSite != Site.SOURCE);
  }
}
