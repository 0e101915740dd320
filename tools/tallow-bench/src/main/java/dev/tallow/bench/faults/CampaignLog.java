package dev.tallow.bench.faults;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** The faults, counters and findings of one campaign. Thread-safe. */
final class CampaignLog {
  private final List<Fault> faults = new CopyOnWriteArrayList<>();
  private final Map<String, Long> counters = new ConcurrentHashMap<>();
  private final List<String> findings = new CopyOnWriteArrayList<>();

  /**
   * One injected fault.
   *
   * @param category the site and role, or empty
   * @param target a node, a table or a tenant
   * @param endTime {@link Long#MAX_VALUE} until the fault is healed
   */
  record Fault(FaultKind kind, String category, String target, long startTime, AtomicLong endTime) {
    void markHealed() {
      endTime.set(System.currentTimeMillis());
    }

    boolean overlaps(long from, long to) {
      return startTime <= to && from <= endTime.get();
    }
  }

  Fault addFault(FaultKind kind, String category, String target) {
    Fault fault =
        new Fault(
            kind, category, target, System.currentTimeMillis(), new AtomicLong(Long.MAX_VALUE));
    faults.add(fault);
    print("fault " + faults.size() + ": " + kind + " " + target);
    return fault;
  }

  List<Fault> listFaults() {
    return faults;
  }

  Map<String, Long> countFaults() {
    return faults.stream()
        .collect(
            Collectors.groupingBy(
                fault -> (fault.category() + " " + fault.kind()).strip(),
                TreeMap::new,
                Collectors.counting()));
  }

  void increment(String counter) {
    add(counter, 1);
  }

  void add(String counter, long amount) {
    counters.merge(counter, amount, Long::sum);
  }

  void recordMaximum(String counter, long value) {
    counters.merge(counter, value, Math::max);
  }

  Map<String, Long> getCounters() {
    return new TreeMap<>(counters);
  }

  void addFinding(String message) {
    findings.add(message);
    print("FINDING: " + message);
  }

  List<String> listFindings() {
    return List.copyOf(findings);
  }

  void print(String message) {
    System.err.println(Instant.ofEpochMilli(System.currentTimeMillis()) + " " + message);
  }
}
