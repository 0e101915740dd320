package dev.tallow.tests.simulation;

import dev.tallow.common.config.SpoolSettings;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.Gap;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.source.spool.CapBudget;
import java.io.IOException;

/**
 * P3: batches and segments stay within their shares of the cap after every write, and log is lost
 * only for a cause that the scenario has, with an event that reports it.
 */
final class BoundedRetention extends Invariant {

  private long batchBytes;
  private long segmentBytes;

  BoundedRetention(Simulation simulation) {
    super("P3", simulation);

    simulation.spoolDisk.setSizeListener(this::checkSize);
  }

  private void checkSize(String name, long difference) {
    CapBudget budget = new CapBudget(simulation.settings.get(SpoolSettings.CAP));
    if (name.contains("/batches/")) {
      batchBytes += difference;
      require(
          batchBytes <= budget.getBatchBytes(), "batches hold %d bytes of %s", batchBytes, budget);
    } else if (name.contains("/parts/")) {
      segmentBytes += difference;
      require(
          segmentBytes <= budget.getSegmentBytes(),
          "parts hold %d bytes of %s",
          segmentBytes,
          budget);
    }
  }

  @Override
  void check(TenantId tenant, CatalogState state) throws IOException {
    for (Segment segment : state.log()) {
      Gap gap = segment.isNet() ? segment.superseded().loss() : segment.gap();
      if (gap != null) {
        scheduler.count("gap " + gap.cause());
        boolean justified =
            switch (gap.cause()) {
              case CAP_BREACH -> scheduler.scenario.tightCap();
              case CAPTURE_LOSS ->
                  scheduler.scenario.losesWals()
                      || scheduler.scenario.hasFeature(Scenario.Feature.DROPPED_TAILS)
                      || scheduler.scenario.hasFeature(Scenario.Feature.KILL_SWITCH)
                      || simulation.spoolSwap.isDone();
              case REPOSITORY_LOSS -> simulation.repositorySwap.isDone();
              // An older spool may list a part that was released since.
              case CORRUPTION ->
                  simulation.spoolSwap.isDone()
                      && gap.message().contains("in the spool is missing");
              case OPERATOR, TENANT_REMOVED -> simulation.onceExcluded.contains(tenant.name());
              default -> false;
            };
        require(justified, "%s lost %s without cause", tenant, segment);
        require(
            state.events().stream().anyMatch(event -> reportsGap(event, segment)),
            "no event of %s reports %s",
            tenant,
            segment);
      }
    }
  }

  private static boolean reportsGap(Event event, Segment gap) {
    return event.gapTo() != null && event.gapFrom() < gap.to() && event.gapTo() > gap.from();
  }
}
