package dev.tallow.remote.standby;

import dev.tallow.common.model.Segment;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.StandbyState;
import java.util.Objects;

/**
 * What the catalog says about a tenant's standby.
 *
 * @param syncPoint the standby holds every write acknowledged up to this time; zero without a copy
 * @param retainedBytes stored bytes of the log that the repository keeps for the standby
 */
public record StandbyStatus(long syncPoint, long retainedBytes) {
  public static StandbyStatus compute(CatalogState catalog) {
    return new StandbyStatus(
        catalog
            .controls()
            .limitToHistory(
                catalog.standby().replica().limitSyncPoint(computeAppliedTime(catalog))),
        catalog.listSegments(catalog.standby().getRetainedFrom(), Long.MAX_VALUE).stream()
            .mapToLong(Segment::getStoredBytes)
            .sum());
  }

  /** Returns the sync point at which a promotion without loads is expected to end. */
  public static long computeKeptSyncPoint(CatalogState catalog) {
    StandbyState standby = catalog.standby();
    long syncPoint = compute(catalog).syncPoint();
    return standby.phase() != StandbyState.Phase.FOLLOWING || catalog.controls().hold() != null
        ? syncPoint
        : Math.max(syncPoint, standby.replica().limitSyncPoint(findPromotionReach(catalog)));
  }

  private static long findPromotionReach(CatalogState catalog) {
    StandbyState standby = catalog.standby();
    long reach = Chains.findReach(catalog, standby.watermark());
    return NetSegments.listNet(catalog, standby.watermark(), reach).stream()
        .filter(net -> !canApplyAsOneStep(standby, net))
        .findFirst()
        .map(Segment::from)
        .orElse(reach);
  }

  /** Whether a promotion can apply {@code net} without its backfill. */
  static boolean canApplyAsOneStep(StandbyState standby, Segment net) {
    return !net.lacksProof()
        && net.listStandbyOperations().stream()
            .allMatch(timed -> Step.changesNoTable(timed.operation()))
        && standby.replica().tombstones().maxTimestamp()
            <= Objects.requireNonNull(net.superseded()).origin();
  }

  /** Returns the watermark extended over the idle log that follows it, or zero. */
  public static long computeAppliedTime(CatalogState catalog) {
    return catalog.computeAppliedTime();
  }
}
