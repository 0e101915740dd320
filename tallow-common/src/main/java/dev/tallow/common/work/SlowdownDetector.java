package dev.tallow.common.work;

import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this member's work should move to the others. That needs both operations that
 * take much longer than theirs, and a cause that the work would leave behind: less CPU time or a
 * slower network than theirs. See journal/speed-slow-agent.md. Not thread-safe.
 */
public final class SlowdownDetector {
  /** The others then do the work faster, although each has up to half as much again. */
  private static final double SLOW_RELATIVE_SPEED = 0.6;

  /**
   * Moving tenants between running servers can delay them by 20 s, which is more than a server at a
   * third of its speed does. See journal/speed-full-size.md.
   */
  private static final double SLOW_SERVER_RELATIVE_SPEED = 0.2;

  private static final double RECOVERED_RELATIVE_SPEED = 0.8;

  /** After a pause of all members, each first compares itself with reports from before it. */
  private static final long RETRACTION_MILLIS = 3_000;

  /** A member that really was slow cannot average this within {@link #RETRACTION_MILLIS}. */
  private static final double RETRACTION_RELATIVE_SPEED = 0.9;

  /** A smaller change keeps a slowdown's rank, so that equally slow members do not alternate. */
  private static final double MIN_RANK_CHANGE = 0.2;

  /** A move delays recovery points by about as much. */
  private static final long MIN_LATE_MILLIS = 1_000;

  /** Below this, half of {@link #MIN_LATE_MILLIS} suffices, since untimed work is late too. */
  private static final double VERY_SLOW_RELATIVE_SPEED = 0.5;

  private static final int MIN_LATE_FACTOR = 2;

  /** One slow RegionServer or DataNode often delays a single operation of any member. */
  private static final int MIN_LATE_REPORT_COUNT = 4;

  private static final int RECENT_REPORT_COUNT = 10;

  /** Added to round trips before they are compared, because short ones vary by large factors. */
  private static final long ROUND_TRIP_MARGIN_MILLIS = 50;

  /** After its share of the work has changed, a member catches up and compiles new code. */
  private static final long SETTLING_MILLIS = 10_000;

  /** A member may be slow only under load, so it returns ever more rarely. */
  private static final Backoff RETURN_DELAY =
      new Backoff(Duration.ofSeconds(10), Duration.ofMinutes(10));

  private final double slowSpeed;
  private final Queue<Boolean> recentLateness = EvictingQueue.create(RECENT_REPORT_COUNT);
  private Set<String> peerNames = Set.of();
  private long peerChangeMillis;
  private MemberReport.@Nullable Slowdown slowdown;
  private int slowdownCount;
  private boolean beganWithPause;
  private long startMillis;
  private long lastSlowMillis;
  private long returnMillis;
  private long retryMillis = Long.MIN_VALUE;

  /** Returns a detector for an agent. */
  public SlowdownDetector() {
    this(SLOW_RELATIVE_SPEED);
  }

  private SlowdownDetector(double slowSpeed) {
    this.slowSpeed = slowSpeed;
  }

  public static SlowdownDetector createForServer() {
    return new SlowdownDetector(SLOW_SERVER_RELATIVE_SPEED);
  }

  /**
   * Returns this member's next report.
   *
   * @param peers the last reports of the other members that own work, by name
   * @param nowMillis a reading of a monotonic clock
   * @param time the time of day
   */
  public MemberReport updateReport(
      SpeedMeter.Measurement own,
      long roundTripMillis,
      Map<String, MemberReport> peers,
      long nowMillis,
      long time) {
    if (!peers.keySet().equals(peerNames)) {
      peerNames = Set.copyOf(peers.keySet());
      peerChangeMillis = nowMillis;
    }
    if (peers.isEmpty()) {
      // No comparison can end the slowdown. It outlasts only a short silence of the peers.
      if (slowdown != null && nowMillis - peerChangeMillis >= SETTLING_MILLIS) {
        returnMillis = nowMillis;
        slowdown = null;
      }
      return new MemberReport(own, roundTripMillis, slowdown);
    }
    double cpuRatio =
        own.speed() / computeMedian(peers.values(), peer -> peer.measurement().speed());
    double peerRoundTripMillis = computeMedian(peers.values(), MemberReport::roundTripMillis);
    double networkRatio =
        (peerRoundTripMillis + ROUND_TRIP_MARGIN_MILLIS)
            / (roundTripMillis + ROUND_TRIP_MARGIN_MILLIS);
    double relativeSpeed = Math.min(cpuRatio, networkRatio);
    Optional<String> lateOperation =
        describeLateOperation(own, peers.values(), relativeSpeed, nowMillis);
    recentLateness.add(lateOperation.isPresent());
    boolean wasPaused = own.durationsMillis().getOrDefault(SpeedMeter.PAUSE, 0L) >= MIN_LATE_MILLIS;
    boolean delaysWork =
        Collections.frequency(recentLateness, true) >= MIN_LATE_REPORT_COUNT || wasPaused;
    if (slowdown != null) {
      updateRecovery(slowdown, relativeSpeed, cpuRatio, nowMillis);
    } else if (delaysWork && relativeSpeed < slowSpeed) {
      String cause =
          cpuRatio < slowSpeed
              ? "it ran at %d%% of the others' speed".formatted(Math.round(100 * cpuRatio))
              : "its calls to ZooKeeper took %d ms, the others' %d ms"
                  .formatted(roundTripMillis, Math.round(peerRoundTripMillis));
      beganWithPause = wasPaused;
      lateOperation
          .map(late -> new MemberReport.Slowdown(time, relativeSpeed, late + ", and " + cause))
          .ifPresent(found -> startSlowdown(found, nowMillis));
    }
    return new MemberReport(own, roundTripMillis, slowdown);
  }

  private void startSlowdown(MemberReport.Slowdown found, long nowMillis) {
    long memoryMillis = SETTLING_MILLIS + 4 * RETURN_DELAY.getDelay(slowdownCount).toMillis();
    boolean isRepeated = slowdownCount > 0 && nowMillis - returnMillis < memoryMillis;
    slowdownCount = isRepeated ? slowdownCount + 1 : 1;
    startMillis = nowMillis;
    lastSlowMillis = nowMillis;
    slowdown = found;
  }

  private void updateRecovery(
      MemberReport.Slowdown current, double relativeSpeed, double cpuRatio, long nowMillis) {
    if (Math.abs(relativeSpeed - current.relativeSpeed()) >= MIN_RANK_CHANGE) {
      slowdown = new MemberReport.Slowdown(current.since(), relativeSpeed, current.cause());
    }
    boolean wasMistaken =
        beganWithPause
            && nowMillis - startMillis <= RETRACTION_MILLIS
            && relativeSpeed >= RETRACTION_RELATIVE_SPEED;
    boolean peersAreSlow = cpuRatio * SLOW_RELATIVE_SPEED > 1;
    if (relativeSpeed < RECOVERED_RELATIVE_SPEED) {
      lastSlowMillis = nowMillis;
    } else if (wasMistaken
        || peersAreSlow
        || nowMillis - lastSlowMillis >= RETURN_DELAY.getDelay(slowdownCount).toMillis()) {
      returnMillis = nowMillis;
      if (peersAreSlow) {
        // This member's work may have made them slow, so it is not passed back and forth.
        retryMillis = nowMillis + 2 * RETURN_DELAY.getDelay(slowdownCount).toMillis();
      }
      slowdown = null;
    }
  }

  private Optional<String> describeLateOperation(
      SpeedMeter.Measurement own,
      Collection<MemberReport> peers,
      double relativeSpeed,
      long nowMillis) {
    long minMillis = MIN_LATE_MILLIS / (relativeSpeed < VERY_SLOW_RELATIVE_SPEED ? 2 : 1);
    boolean isSettled = nowMillis - peerChangeMillis >= SETTLING_MILLIS && nowMillis >= retryMillis;
    return new TreeMap<>(own.durationsMillis())
        .entrySet().stream()
            .filter(entry -> isSettled || entry.getKey().equals(SpeedMeter.PAUSE))
            .filter(
                entry ->
                    entry.getValue() >= minMillis
                        && isLate(entry.getKey(), entry.getValue(), peers))
            .max(Map.Entry.comparingByValue())
            .map(entry -> "a %s took %d ms".formatted(entry.getKey(), entry.getValue()));
  }

  private static boolean isLate(String operation, long millis, Collection<MemberReport> peers) {
    List<Long> peerMillis =
        peers.stream()
            .map(peer -> peer.measurement().durationsMillis())
            .filter(durations -> durations.containsKey(operation))
            .map(durations -> durations.getOrDefault(operation, 0L))
            .toList();
    return peerMillis.isEmpty()
        || millis >= MIN_LATE_FACTOR * Quantiles.median().compute(peerMillis);
  }

  private static double computeMedian(
      Collection<MemberReport> peers, ToDoubleFunction<MemberReport> metric) {
    return Quantiles.median().compute(peers.stream().mapToDouble(metric).toArray());
  }
}
