package dev.tallow.source.spool;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Deletes parts that crashes left behind, and keeps quotas in line with use and with the caps. */
public final class SpoolCollector {
  private static final int IDLE_PASSES_PER_SCAN = 60;

  private final CappedSpool spool;
  private final Map<String, Integer> idlePassCounts = new ConcurrentHashMap<>();
  private final Map<String, Observation> observations = new ConcurrentHashMap<>();

  /** What one pass saw of a tenant's unreferenced parts. */
  private record Observation(
      Set<String> orphans, Set<String> pending, long sealedTo, long usedBytes) {}

  public SpoolCollector(CappedSpool spool) {
    this.spool = spool;
  }

  /** As {@link #runOnce}, but reads storage only now and then for a tenant that stores nothing. */
  public void runIfDue(String tenant) throws IOException {
    Observation previous = observations.get(tenant);
    if (previous == null
        || previous.usedBytes() > 0
        || spool.open(tenant).getUsedBytes() > 0
        || idlePassCounts.merge(tenant, 1, Integer::sum) % IDLE_PASSES_PER_SCAN
            == Math.floorMod(tenant.hashCode(), IDLE_PASSES_PER_SCAN)) {
      runOnce(tenant);
    }
  }

  public void runOnce(String tenant) throws IOException {
    TenantQueue queue = spool.open(tenant);
    PartFiles files = queue.getFiles();
    Set<String> orphans = files.findOrphans(files.list(), queue.refresh());
    Observation current =
        new Observation(
            orphans, files.listPendingNames(), queue.getState().sealedTo(), queue.getUsedBytes());
    Observation previous = observations.put(tenant, current);
    if (previous != null && hasAbandonedParts(previous, current)) {
      queue.commitAndDeleteOrphans(state -> List.of(new SpoolChange.AdvancePartEpoch()));
    }
    long usedBytes = queue.getUsedBytes();
    spool.getCapEnforcer().maybeLowerQuota(tenant, usedBytes);
    spool.getCapEnforcer().enforceCaps(tenant, usedBytes);
  }

  /** A pending part was abandoned if segments were sealed past it and its writer adds no more. */
  private static boolean hasAbandonedParts(Observation previous, Observation current) {
    return !Sets.intersection(previous.orphans(), current.orphans()).isEmpty()
        || (current.sealedTo() > previous.sealedTo()
            && !current.pending().isEmpty()
            && current.pending().equals(previous.pending()));
  }
}
