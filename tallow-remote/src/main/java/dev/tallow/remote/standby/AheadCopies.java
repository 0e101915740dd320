package dev.tallow.remote.standby;

import dev.tallow.common.model.Event;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.CopyConflict;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.StandbyState.Phase;
import dev.tallow.remote.catalog.Window;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** Describes a copy that is ahead of its catalog in that catalog, so that it can be promoted. */
final class AheadCopies {
  private AheadCopies() {}

  /** Stops the copy and records its conflict, unless the epoch or phase has changed meanwhile. */
  static void recordCopy(
      StandbyContext context, CatalogState state, StandbyCluster.Holder holder, String cause)
      throws IOException {
    StandbyControl.recordEvent(
        context.catalog(),
        context.clock().millis(),
        Event.Type.STANDBY_REBASELINE,
        "the standby will be re-baselined from the repository: %s; %s"
            .formatted(cause, ReloadGuard.describeKeptCopy(holder.target().time())));
    // A copy that this catalog never had was loaded from its recovery point or a later one.
    long firstCut =
        Math.min(
            ReloadGuard.getAppliedTime(holder),
            Chains.findNewestWindow(state)
                .map(Window::to)
                .orElse(context.catalog().getTenant().incarnation()));
    context
        .catalog()
        .updateStandby(
            current ->
                current.epoch() == state.standby().epoch()
                        && current.phase() == state.standby().phase()
                    ? describeCopy(current, holder, firstCut)
                    : current);
  }

  /**
   * The sync point does not advance to the holder's mark, because a table may have been invalidated
   * in between. The later writes count as a pending step.
   */
  private static StandbyState describeCopy(
      StandbyState standby, StandbyCluster.Holder holder, long firstCut) {
    long copyTime = holder.target().time();
    StandbyState.Replica known = standby.replica();
    Map<String, Boolean> tables = new TreeMap<>();
    for (String table : holder.tables()) {
      if (!StagingTables.isStaging(table, known)) {
        tables.put(table, known.tables().getOrDefault(table, true));
      }
    }
    Map<String, Long> staleTables = new TreeMap<>(known.staleTables());
    staleTables.keySet().retainAll(tables.keySet());
    // The lost steps may have written tombstones, and made any of them stale.
    StandbyState.Tombstones tombstones =
        known.tombstones().merge(new StandbyState.Tombstones(copyTime, copyTime)).markStale();
    StandbyState.Replica content =
        known
            .withTables(tables)
            .withStaleTables(staleTables)
            .withPartialTable(null)
            .withCompletedWrites(tombstones, Math.max(known.mark(), holder.mark()), 0);
    long watermark = standby.watermark() > 0 ? standby.watermark() : firstCut;
    StandbyState stopped =
        standby
            .withPhase(standby.phase() == Phase.DISABLED ? Phase.DISABLED : Phase.NEEDS_BASELINE)
            // An epoch below the fence's is revoked already, and shows that a request is outdated.
            .withEpoch(standby.epoch() < holder.epoch() ? standby.epoch() : standby.epoch() + 1)
            .withProgress(watermark, Math.max(standby.target(), copyTime), content)
            .withError(null);
    return CopyConflict.addEvidence(stopped, copyTime, false);
  }
}
