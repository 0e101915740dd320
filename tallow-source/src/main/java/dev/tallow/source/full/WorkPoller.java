package dev.tallow.source.full;

import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.FullRemote.Assignments;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stall;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps an agent's view of the work that the reachable servers have for it. Thread-safe. */
public final class WorkPoller {
  private final FullAgentContext context;
  private final SnapshotTaker taker;
  private volatile Map<Long, Assignments> assignments = Map.of();
  private volatile Set<String> heldTenants = Set.of();

  public WorkPoller(FullAgentContext context, SnapshotTaker taker) {
    this.taker = taker;
    this.context = context;
  }

  public void runOnce() throws IOException, InterruptedException {
    Ownership ownership = context.ownership();
    Map<Long, Assignments> known = assignments;
    FullRemote.Poll poll =
        new FullRemote.Poll(
            ownership.getSelf(),
            ownership.getMembers(),
            heldTenants,
            Stream.concat(
                    taker.listStalls().stream().map(Stall::tenant),
                    taker.listTenantsAwaitingCapture().stream())
                .collect(Collectors.toCollection(TreeSet::new)),
            Set.copyOf(known.keySet()));
    Map<Long, Assignments> current = new LinkedHashMap<>();
    for (FullRemote.Work work : context.remote().poll(poll)) {
      current.put(
          work.checksum(),
          work.assignments() != null
              ? work.assignments()
              : Objects.requireNonNull(known.get(work.checksum())));
    }
    assignments = current;
    heldTenants = listHeldTenants();
  }

  public List<FullRemote.FullId> listUnmeasuredFulls() {
    return collect(Assignments::unmeasured);
  }

  public List<FullRemote.SnapshotRequest> listSnapshotRequests() {
    return collect(Assignments::snapshots);
  }

  List<FullRemote.RangeTask> listRangeTasks() {
    Set<String> held = heldTenants;
    return collect(Assignments::ranges).stream()
        .filter(task -> !held.contains(task.id().full().tenant().name()))
        .toList();
  }

  private <T> List<T> collect(Function<Assignments, List<T>> selector) {
    return assignments.values().stream().map(selector).flatMap(List::stream).toList();
  }

  /** Checks only the tenants with work, so that the cost does not grow with the queue. */
  private Set<String> listHeldTenants() throws IOException {
    Set<String> tenants = new TreeSet<>(heldTenants);
    listSnapshotRequests().forEach(request -> tenants.add(request.full().tenant().name()));
    collect(Assignments::ranges).forEach(task -> tenants.add(task.id().full().tenant().name()));
    Set<String> held = new TreeSet<>();
    for (String tenant : tenants) {
      if (context.spool().open(tenant).getRecent().mode() != SpoolState.Mode.ACTIVE) {
        held.add(tenant);
      }
    }
    return held;
  }
}
