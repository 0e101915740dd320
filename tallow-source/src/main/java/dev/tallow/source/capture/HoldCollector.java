package dev.tallow.source.capture;

import com.google.common.collect.Sets;
import dev.tallow.common.store.CachedValue;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Releases the held files whose WAL marker was lost. A marker is lost once capture has passed a
 * barrier that follows the hold, and no slice names the file. A running load delays that barrier.
 * Not thread-safe.
 */
public final class HoldCollector {
  /** The marker of a store that opens follows the hold of its files, and delays no barrier. */
  private static final Duration BARRIER_DELAY = Duration.ofSeconds(20);

  private final FileHolds holds;
  private final CachedValue.Loader<List<Slice>> slices;
  private final CaptureClock captureClock;
  private final InstantSource clock;
  private final Map<String, Candidate> candidates = new HashMap<>();

  /** A held file that no slice has named since {@code firstSeenTime}. */
  private record Candidate(long firstSeenTime, CaptureClock.@Nullable Barrier barrier) {}

  /** {@code slices} reads the current slices of all shards. */
  public HoldCollector(
      FileHolds holds,
      CachedValue.Loader<List<Slice>> slices,
      CaptureClock captureClock,
      InstantSource clock) {
    this.holds = holds;
    this.slices = slices;
    this.captureClock = captureClock;
    this.clock = clock;
  }

  public void runOnce() throws IOException {
    Set<String> unreferenced = new HashSet<>(holds.listHeldFiles());
    candidates.keySet().retainAll(unreferenced);
    if (unreferenced.isEmpty()) {
      return;
    }

    // The slices are read after the barriers, so they have every marker before a passed one.
    Set<String> passed = new HashSet<>();
    for (Map.Entry<String, Candidate> entry : candidates.entrySet()) {
      CaptureClock.Barrier barrier = entry.getValue().barrier();
      if (barrier != null && barrier.poll().isPresent()) {
        passed.add(entry.getKey());
      }
    }
    for (Slice slice : slices.load()) {
      for (Slice.Marker marker : slice.markers()) {
        if (marker.bulkLoad() != null) {
          holds.listReferencedFiles(marker.bulkLoad()).forEach(unreferenced::remove);
        }
      }
    }

    candidates.keySet().retainAll(unreferenced);
    for (String file : Sets.intersection(unreferenced, passed)) {
      holds.releaseFile(file);
      candidates.remove(file);
    }
    startBarriers(Sets.difference(unreferenced, passed));
  }

  private void startBarriers(Set<String> files) throws IOException {
    long now = clock.millis();
    Map<String, CaptureClock.Barrier> barriers = new HashMap<>();
    for (String file : files) {
      Candidate candidate = candidates.computeIfAbsent(file, name -> new Candidate(now, null));
      boolean isDue =
          candidate.barrier() == null
              && now - candidate.firstSeenTime() >= BARRIER_DELAY.toMillis();
      String tenant = isDue ? holds.findTenant(file).orElse(null) : null;
      if (tenant != null) {
        if (!barriers.containsKey(tenant)) {
          barriers.put(tenant, captureClock.startBarrier(tenant));
        }
        candidates.put(file, new Candidate(candidate.firstSeenTime(), barriers.get(tenant)));
      }
    }
  }
}
