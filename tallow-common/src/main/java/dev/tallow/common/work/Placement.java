package dev.tallow.common.work;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The keys that load balancing has moved from the member that they hash to.
 *
 * @param owners by key; an entry whose member is not live has no effect
 */
public record Placement(Map<String, String> owners) {
  public static final Placement NONE = new Placement(Map.of());

  /** A move interrupts a tenant's work, so a smaller excess over the mean is left alone. */
  private static final double MAX_LOAD_RATIO = 1.2;

  private static final long MIN_EXCESS_BYTES_PER_SECOND = 2_000_000;
  private static final int MAX_MOVES_PER_MEMBER = 4;

  /**
   * What one member processes, in raw bytes per second.
   *
   * @param fixedLoad work that does not move with a key
   */
  public record Load(long fixedLoad, Map<String, Long> byKey) {}

  public String selectOwner(Collection<String> members, String key) {
    String owner = owners.get(key);
    return owner != null && members.contains(owner) ? owner : Ownership.selectOwner(members, key);
  }

  /** Returns the placement after a few moves, given the load of every live member by its name. */
  public Placement balanceLoads(Map<String, Load> loads) {
    Set<String> members = new TreeSet<>(loads.keySet());
    Map<String, Long> keyLoads = new TreeMap<>();
    // After a move, the rate decays at the old owner as it rises at the new one.
    loads
        .values()
        .forEach(load -> load.byKey().forEach((key, rate) -> keyLoads.merge(key, rate, Long::sum)));
    Map<String, String> assigned = new TreeMap<>(Maps.filterValues(owners, members::contains));
    Map<String, Long> totals = new TreeMap<>(Maps.transformValues(loads, Load::fixedLoad));
    keyLoads.forEach(
        (key, rate) -> {
          assigned.put(key, selectOwner(members, key));
          totals.merge(selectOwner(members, key), rate, Long::sum);
        });
    double mean = totals.values().stream().mapToLong(Long::longValue).average().orElse(0);
    double limit = Math.max(mean * MAX_LOAD_RATIO, mean + MIN_EXCESS_BYTES_PER_SECOND);
    for (String member : members) {
      for (int move = 0;
          move < MAX_MOVES_PER_MEMBER && totals.getOrDefault(member, 0L) > limit;
          move++) {
        Map.Entry<String, Long> idlest =
            Collections.min(totals.entrySet(), Map.Entry.comparingByValue());
        long difference = totals.getOrDefault(member, 0L) - idlest.getValue();
        selectKeyToMove(
                Maps.filterKeys(keyLoads, key -> member.equals(assigned.get(key))),
                Maps.filterKeys(keyLoads, key -> idlest.getKey().equals(assigned.get(key))),
                difference)
            .ifPresent(
                entry -> {
                  assigned.put(entry.getKey(), idlest.getKey());
                  totals.merge(member, -entry.getValue(), Long::sum);
                  totals.merge(idlest.getKey(), entry.getValue(), Long::sum);
                });
      }
    }
    assigned
        .entrySet()
        .removeIf(entry -> Ownership.selectOwner(members, entry.getKey()).equals(entry.getValue()));
    return new Placement(assigned);
  }

  /**
   * Selects the key of {@code source} that best halves {@code loadDifference}. A key that is too
   * large for that may still leave a larger one, and {@code target} then passes on its small keys.
   */
  private static Optional<Map.Entry<String, Long>> selectKeyToMove(
      Map<String, Long> source, Map<String, Long> target, long loadDifference) {
    long sourceMaximum = source.values().stream().reduce(0L, Math::max);
    long targetMaximum = target.values().stream().reduce(0L, Math::max);
    long loadLimit =
        Math.max(loadDifference * 3 / 4, targetMaximum < sourceMaximum / 2 ? sourceMaximum : 0);
    return source.entrySet().stream()
        .filter(entry -> entry.getValue() > loadDifference / 200 && entry.getValue() < loadLimit)
        .min(Comparator.comparingLong(entry -> Math.abs(entry.getValue() - loadDifference / 2)));
  }
}
