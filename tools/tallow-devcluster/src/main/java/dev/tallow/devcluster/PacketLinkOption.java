package dev.tallow.devcluster;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that gives a new cluster a link of packets. */
final class PacketLinkOption {
  @Option(
      names = "--loss-percent",
      paramLabel = "P",
      description =
          "Use real TCP between the sites, with this packet loss and a round trip of 60 ms.")
  @Nullable Double lossPercent;

  ClusterSpec applyTo(ClusterSpec spec) {
    return lossPercent == null ? spec : spec.withPacketLink(lossPercent);
  }
}
