package dev.tallow.common.work;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a member tells the others with each heartbeat.
 *
 * @param roundTripMillis of its recent heartbeats
 * @param slowdown null unless it asks the others to take its work
 */
public record MemberReport(
    SpeedMeter.Measurement measurement, long roundTripMillis, @Nullable Slowdown slowdown) {
  /** The work of one member in this many may move, and always that of one of two. */
  private static final int MEMBERS_PER_SLOW_MEMBER = 3;

  /**
   * Why a member is slow.
   *
   * @param since by that member's clock
   * @param relativeSpeed over the other members' median; it follows only large changes
   */
  public record Slowdown(long since, double relativeSpeed, String cause) {}

  /**
   * Returns those of the live members that own no work: the slowest of those that report a
   * slowdown, and never all. Members that have read the same {@code reports} get the same result.
   *
   * @param reports by name; a live member may have none
   */
  public static List<String> selectSlowMembers(int memberCount, Map<String, MemberReport> reports) {
    return reports.entrySet().stream()
        .filter(entry -> entry.getValue().slowdown() != null)
        .sorted(
            Comparator.<Map.Entry<String, MemberReport>>comparingDouble(
                    entry -> Objects.requireNonNull(entry.getValue().slowdown()).relativeSpeed())
                .thenComparing(Map.Entry::getKey))
        .limit(memberCount < 2 ? 0 : Math.max(1, memberCount / MEMBERS_PER_SLOW_MEMBER))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
