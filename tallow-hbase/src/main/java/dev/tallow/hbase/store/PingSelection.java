package dev.tallow.hbase.store;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Selects the DataNodes of each round of pings, by address. A ping costs a connection and three
 * threads, and in an overloaded process all calls are slow, so a round has a fixed size.
 * Thread-safe.
 */
final class PingSelection {
  static final int MAX_REPORTED_COUNT = 6;

  /** For this long after an answer, the other replicas of slow calls come first. */
  private static final long ANSWER_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

  private final long startNanos = System.nanoTime() - ANSWER_LIFETIME_NANOS;
  private final Multiset<String> reports = HashMultiset.create();
  private final Map<String, Long> pingTimes = new HashMap<>();
  private final Map<String, Long> answerTimes = new HashMap<>();

  /** Reports that a slow call may be waiting for the DataNode. */
  synchronized void reportSlowCall(String address) {
    reports.add(address);
  }

  synchronized void recordAnswer(String address) {
    answerTimes.put(address, System.nanoTime() - startNanos);
  }

  /**
   * Returns those of {@code candidates} that the most slow calls have reported since the last
   * round, and two others, whose answers show that this process and its network work.
   */
  synchronized Set<String> selectRound(Set<String> candidates) {
    long now = System.nanoTime() - startNanos;
    Comparator<String> byPingTime =
        Comparator.comparingLong(address -> pingTimes.getOrDefault(address, 0L));
    Set<String> round = new LinkedHashSet<>();
    candidates.stream()
        .filter(reports::contains)
        .sorted(
            Comparator.comparing(
                    (String address) -> now - getAnswerTime(address) < ANSWER_LIFETIME_NANOS)
                .thenComparingInt(address -> -reports.count(address))
                .thenComparing(byPingTime))
        .limit(MAX_REPORTED_COUNT)
        .forEach(round::add);
    candidates.stream()
        .filter(address -> !round.contains(address))
        .max(Comparator.comparingLong(this::getAnswerTime))
        .ifPresent(round::add);
    candidates.stream()
        .filter(address -> !round.contains(address))
        .min(byPingTime)
        .ifPresent(round::add);
    round.forEach(address -> pingTimes.put(address, now));
    reports.clear();
    return round;
  }

  private long getAnswerTime(String address) {
    return answerTimes.getOrDefault(address, 0L);
  }
}
