package dev.tallow.core.standby;

import dev.tallow.core.catalog.CatalogState;
import dev.tallow.core.catalog.StandbyState;
import dev.tallow.core.model.Segment;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog says about a tenant's standby.
 *
 * @param state healthy, baselining, catching_up, stalled, needs_rebaseline, disabled, promoted or
 *     dropped
 * @param syncPoint the standby holds every write acknowledged up to this time; null without a copy
 * @param retainedBytes stored bytes of the log that the repository keeps for the standby
 * @param error why the standby is stalled
 */
public record StandbyStatus(
    String state, @Nullable Long syncPoint, long retainedBytes, @Nullable String error) {
  /** The lag behind the repository from which a standby counts as catching up. */
  private static final long CATCH_UP_LAG_MS = 60_000;

  public static StandbyStatus compute(CatalogState catalog) {
    StandbyState standby = catalog.standby();
    long syncPoint = computeSyncPoint(catalog);
    String state =
        switch (standby.phase()) {
          case NEEDS_BASELINE -> syncPoint == 0 ? "baselining" : "needs_rebaseline";
          case FOLLOWING ->
              catalog.logEnd() - syncPoint > CATCH_UP_LAG_MS ? "catching_up" : "healthy";
          default -> standby.phase().name().toLowerCase(Locale.ROOT);
        };
    boolean stalled = standby.error() != null && !state.equals("needs_rebaseline");
    return new StandbyStatus(
        stalled ? "stalled" : state,
        syncPoint == 0 ? null : syncPoint,
        catalog.listSegments(standby.getRetainedFrom(), Long.MAX_VALUE).stream()
            .mapToLong(Segment::getStoredBytes)
            .sum(),
        standby.error());
  }

  /** Returns the watermark extended over the idle log that follows it, or zero. */
  static long computeSyncPoint(CatalogState catalog) {
    long syncPoint = catalog.standby().watermark();
    if (catalog.standby().phase() == StandbyState.Phase.FOLLOWING) {
      for (Segment segment : catalog.listSegments(syncPoint, Long.MAX_VALUE)) {
        if (segment.from() > syncPoint || !segment.isIdle()) {
          break;
        }
        syncPoint = segment.to();
      }
    }
    return syncPoint;
  }
}
