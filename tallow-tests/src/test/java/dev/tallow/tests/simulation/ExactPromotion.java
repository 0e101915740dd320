package dev.tallow.tests.simulation;

import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.util.List;

/**
 * P4: destroys the source while a tenant awaits backfill, and requires that a promotion then yields
 * exactly the tenant's recovery point or a later cut.
 */
final class ExactPromotion extends Invariant {
  private TenantId promotedTenant;
  private long recoveryPoint;
  private long logEnd;

  ExactPromotion(Simulation simulation) {
    super("P4", simulation);
  }

  @Override
  void check(TenantId tenant, CatalogState state) throws IOException {
    if (tenant.equals(promotedTenant)) {
      checkPromotion(state);
    } else if (promotedTenant == null
        && scheduler.scenario.hasFeature(Scenario.Feature.SOURCE_LOSS)
        && scheduler.injectsFaults()
        && Chains.findLiveChain(state)
            .filter(chain -> chain.netSegments().stream().anyMatch(Segment::isPending))
            .isPresent()
        && !state.dropped()) {
      promotedTenant = tenant;
      logEnd = state.logEnd();
      recoveryPoint =
          Chains.findLiveChain(state).orElseThrow().lacksProof()
              ? Chains.findNewestWindow(state).orElseThrow().to()
              : logEnd;
      simulation.loseSource();
      StandbyControl.requestPromotion(simulation.repository.open(tenant));
    }
  }

  private void checkPromotion(CatalogState state) {
    StandbyState standby = state.standby();
    if (standby.phase() != StandbyState.Phase.PROMOTED) {
      require(
          state.dropped()
              || scheduler.getTime() < scheduler.getTimeOfTick(scheduler.scenario.totalTicks()),
          "%s is not promoted: %s",
          promotedTenant,
          standby);
      return;
    }
    SimulatedStandby.Copy copy = simulation.standbyCopies.get(promotedTenant.name());
    require(
        standby.watermark() >= recoveryPoint,
        "%s was promoted before its recovery point %d",
        standby,
        recoveryPoint);
    requireCut(
        promotedTenant, standby.watermark(), copy.settings, List.copyOf(copy.cells.values()));
    scheduler.count(
        standby.watermark() >= logEnd
            ? "promotion without backfill"
            : "promotion before an unproven net cut");
  }
}
