package dev.tallow.devcluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of {@code tallow dev status}. */
public record ClusterStatus(List<NodeStatus> nodes, LinkStatus link) {
  /** One node. {@code pid} is null unless it is running; a paused node is running. */
  public record NodeStatus(
      String name, String role, String site, @Nullable Long pid, boolean running) {}

  /** The link. The counters hold TCP payload since the emulator started. */
  public record LinkStatus(
      boolean up, double mbps, long rttMs, long bytesToRemote, long bytesToSource) {}
}
