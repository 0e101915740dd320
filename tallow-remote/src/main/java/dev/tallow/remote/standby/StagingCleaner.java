package dev.tallow.remote.standby;

import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/** Drops the staging tables of a standby that was disabled during a load. Not thread-safe. */
final class StagingCleaner {
  private final StandbyContext context;
  private final FencedCopy copy;
  private long cleanEpoch;
  private long retryTime;

  StagingCleaner(StandbyContext context, FencedCopy copy) {
    this.context = context;
    this.copy = copy;
  }

  /** Only logs an I/O failure, because a standby may be disabled for being unreachable. */
  void dropTablesIfDisabled(CatalogState state) throws IOException, InterruptedException {
    if (!isDisabledCopy(state)
        || state.standby().epoch() == cleanEpoch
        || context.clock().millis() < retryTime) {
      return;
    }
    try {
      if (hasStagingTables(state.standby().replica())) {
        dropTables();
      } else {
        cleanEpoch = state.standby().epoch();
      }
    } catch (IOException e) {
      retryTime =
          context.clock().millis()
              + context.settings().get().get(StandbySettings.CHECK_INTERVAL).toMillis();
      LoggerFactory.getLogger(StagingCleaner.class)
          .warn(
              "cannot drop the staging tables of the disabled standby of {}: {}",
              context.catalog().getTenant(),
              e.toString());
    } finally {
      copy.close();
    }
  }

  private static boolean isDisabledCopy(CatalogState state) {
    StandbyState standby = state.standby();
    return standby.phase() == StandbyState.Phase.DISABLED
        && standby.replica().fencedEpoch() > 0
        && !standby.promotionRequested()
        && state.controls().hold() == null;
  }

  private boolean hasStagingTables(StandbyState.Replica content) throws IOException {
    TenantId tenant = context.catalog().getTenant();
    return context.cluster().inspect(tenant.name()).stream()
        .filter(holder -> holder.incarnation() == tenant.incarnation() && !holder.promoted())
        .flatMap(holder -> holder.tables().stream())
        .anyMatch(table -> StagingTables.isStaging(table, content));
  }

  private void dropTables() throws IOException, InterruptedException {
    copy.close();
    copy.claimEpoch();
    CatalogState claimed = context.catalog().refresh();
    StandbyState standby = claimed.standby();
    if (standby.epoch() == copy.getEpoch() && isDisabledCopy(claimed)) {
      StandbyState.Replica content = standby.replica().withPartialTable(null);
      copy.commitProgress(standby.phase(), standby.watermark(), standby.target(), content);
      StagingTables.dropUnused(copy.getReplica(), content);
    }
  }
}
