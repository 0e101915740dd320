package dev.tallow.tests.simulation;

import dev.tallow.common.config.PolicySettings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.NetSegments;
import dev.tallow.remote.catalog.Window;
import dev.tallow.remote.standby.StandbyStatus;
import dev.tallow.source.capture.CaptureView;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.time.InstantSource;

/**
 * P5: once faults and outages have been over for the recovery time, every tenant's newest
 * restorable point is within its target.
 */
final class FreshRecoveryPoint extends Invariant {

  FreshRecoveryPoint(Simulation simulation) {
    super("P5", simulation);
  }

  @Override
  void checkSite() throws IOException {
    Scenario scenario = scheduler.scenario;
    long now = scheduler.getTime();
    if (!simulation.hasRecovered()) {
      return;
    }
    long target = simulation.settings.get(PolicySettings.TARGET).toMillis();
    for (String name : simulation.cluster.listTenants()) {
      if (simulation.mayFallBehind(name)) {
        continue;
      }
      TenantId tenant = simulation.repository.findTenant(name).orElse(null);
      require(tenant != null, "namespace %s is not protected", name);
      CatalogState state = simulation.peekCatalog(tenant);
      long age = now - Chains.findNewestWindow(state).map(Window::to).orElse(0L);
      if (age > target + scenario.getUncertaintyMillis()) {
        require(
            false,
            "the recovery point of %s is %d ms old, and its log ends at %d; source: %s; running full: %s; events: %s",
            tenant,
            age,
            state.logEnd(),
            describeSource(name),
            state.findRunningFull(),
            state.events());
      }
      // The standby's lag counts from the first cut that it can be baselined at.
      long syncPoint =
          Math.max(
              StandbyStatus.compute(state).syncPoint(),
              Chains.findNewestWindow(state).orElseThrow().from());
      double applyMillis = simulation.getMaintenanceTicks() * scenario.tickMillis();
      require(
          state.logEnd() - syncPoint <= target + applyMillis,
          "the standby of %s is at %s, and its log ends at %d",
          tenant,
          state.standby(),
          state.logEnd());
      require(
          NetSegments.listPendingCuts(state).isEmpty(),
          "%s still awaits the backfill of %s",
          tenant,
          NetSegments.listPendingCuts(state));
      scheduler.count("fresh recovery point");
    }
  }

  private String describeSource(String name) throws IOException {
    Storage storage = Storages.open(simulation.spoolDisk);
    CaptureView view = Shards.open(storage, () -> simulation.settings).refresh();
    SpoolState queue =
        new CappedSpool(storage, () -> simulation.settings, InstantSource.system())
            .open(name)
            .refresh();
    return "%s, %s, %s sealed to %d and released to %d"
        .formatted(
            view.getStatus(),
            view.getProgress(name),
            queue.tenant(),
            queue.sealedTo(),
            queue.releasedTo());
  }
}
