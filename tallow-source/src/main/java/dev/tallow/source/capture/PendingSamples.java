package dev.tallow.source.capture;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The samples of earlier passes that backlogged servers have not been read up to. A stream that
 * stays a few passes behind never reaches its newest sample, so barriers and holds end on these.
 * Losing them only delays that. Not thread-safe.
 */
final class PendingSamples {
  private static final int MAX_SAMPLE_COUNT = 256;
  private static final long NO_PASS = -1;

  private final Map<String, Deque<Entry>> entriesByServer = new HashMap<>();
  private long committedPass = NO_PASS;

  private record Entry(long pass, Map<String, WalPosition> ends, Set<String> heldTenants) {}

  /** The newest captured sample's pass, and the tenants held in it or in any later sample. */
  record Captured(long pass, Set<String> heldTenants) {}

  /** Forgets all samples after a failed or foreign pass, whose holds are unknown. */
  void startPass(long basePass, Collection<String> servers) {
    entriesByServer.keySet().retainAll(basePass == committedPass ? servers : Set.of());
    committedPass = NO_PASS;
  }

  void recordCommit(long pass) {
    committedPass = pass;
  }

  /** Adds {@code sample}, and removes the oldest samples whose ends satisfy {@code isCaptured}. */
  Optional<Captured> advanceServer(
      String server,
      long pass,
      WalSource.Sample sample,
      Predicate<Map<String, WalPosition>> isCaptured) {
    Deque<Entry> entries = entriesByServer.computeIfAbsent(server, name -> new ArrayDeque<>());
    Entry newest = new Entry(pass, sample.ends(), new TreeSet<>(sample.heldTenants()));
    if (entries.size() == MAX_SAMPLE_COUNT) {
      newest.heldTenants().addAll(entries.removeLast().heldTenants());
    }
    entries.addLast(newest);

    Entry captured = null;
    while (!entries.isEmpty() && isCaptured.test(entries.getFirst().ends())) {
      captured = entries.removeFirst();
    }
    if (captured == null) {
      return Optional.empty();
    }
    Set<String> heldTenants = captured.heldTenants();
    entries.forEach(entry -> heldTenants.addAll(entry.heldTenants()));
    return Optional.of(new Captured(captured.pass(), heldTenants));
  }
}
