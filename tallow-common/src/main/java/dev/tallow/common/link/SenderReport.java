package dev.tallow.common.link;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What an agent tells the {@link LinkArbiter}.
 *
 * @param bandwidth the configured budget of all agents, in bytes per second
 * @param deliveredBytes bytes that any server acknowledged since the last report
 * @param unscheduledBytes bytes sent without credit since the last report: control requests and
 *     framing
 * @param inFlightBytes bytes sent and not yet acknowledged
 * @param roundTripMillis of a connection that carries no bulk data
 */
public record SenderReport(
    long bandwidth,
    long deliveredBytes,
    long unscheduledBytes,
    long inFlightBytes,
    long roundTripMillis,
    Map<Lane, LaneReport> lanes) {
  /** A round trip that stays this far above its minimum shows a queue in the network. */
  public static final long STANDING_QUEUE_MILLIS = 10;

  static final SenderReport INITIAL =
      new SenderReport(
          0,
          0,
          0,
          0,
          0,
          Map.of(Lane.LOG, new LaneReport(0, List.of()), Lane.FULL, new LaneReport(0, List.of())));

  /**
   * One lane of the agent.
   *
   * @param consumedBytes credit that was spent or given up, since the connection's start
   * @param demands unsent bytes in ascending order of rank; a last demand of zero bytes says that
   *     more bytes have long been waiting for connections
   */
  public record LaneReport(long consumedBytes, List<Demand> demands) {
    boolean isBlocked() {
      return !demands.isEmpty() && demands.get(demands.size() - 1).byteCount() == 0;
    }
  }

  /** Bytes that wait at a rank of {@link Priorities}. */
  public record Demand(long rank, long byteCount) {}

  public LaneReport getLane(Lane lane) {
    return Objects.requireNonNull(lanes.get(lane), "a report covers every lane");
  }
}
