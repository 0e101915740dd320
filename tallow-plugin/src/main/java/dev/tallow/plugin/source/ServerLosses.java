package dev.tallow.plugin.source;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The losses that a RegionServer reports in each sample. The list has a limit for each tenant, so
 * that one tenant's losses never become another's. Not thread-safe.
 */
final class ServerLosses {
  static final int MAX_COUNT_PER_TENANT = 1_000;

  private final Map<Set<String>, List<LossRecord>> lossesByTenants = new HashMap<>();

  /**
   * Adds {@code loss}, and returns what was added: a loss of the whole tenant if it has no room.
   */
  LossRecord addLoss(LossRecord loss) {
    List<LossRecord> losses =
        lossesByTenants.computeIfAbsent(loss.tenants(), tenants -> new ArrayList<>());
    losses.add(loss);
    if (losses.size() <= MAX_COUNT_PER_TENANT || removeOldestRepetition(losses)) {
      return loss;
    }
    LossRecord widened =
        new LossRecord(
            loss.id().replaceFirst("@.*", ""),
            loss.server(),
            loss.tenants(),
            false,
            loss.fromTime(),
            loss.time(),
            loss.message());
    losses.clear();
    losses.add(widened);
    return widened;
  }

  List<LossRecord> listLosses() {
    return lossesByTenants.values().stream().flatMap(List::stream).toList();
  }

  /** A gap begins where capture stands, so a later loss of the same scope covers an earlier one. */
  private static boolean removeOldestRepetition(List<LossRecord> losses) {
    Map<Scope, Integer> counts = new HashMap<>();
    losses.forEach(loss -> counts.merge(Scope.create(loss), 1, Integer::sum));
    return losses.stream()
        .filter(loss -> counts.getOrDefault(Scope.create(loss), 0) > 1)
        .findFirst()
        .map(losses::remove)
        .isPresent();
  }

  private record Scope(Optional<String> table, boolean inclusion) {
    static Scope create(LossRecord loss) {
      return new Scope(loss.findTable(), loss.isInclusion());
    }
  }
}
