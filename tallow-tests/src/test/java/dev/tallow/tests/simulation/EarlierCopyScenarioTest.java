package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** An emptied repository lacks the id of a standby's copy, and the name gets a new id. */
@ExtendWith(SimulationLogging.class)
class EarlierCopyScenarioTest {
  private static final String TENANT = "n1";

  @Test
  void recreatedNamespaceRecoversAfterARelease() {
    Map<String, Long> counts =
        Simulation.run(
            Scenario.createFaultFree(1, 0, false)
                .withTotalTicks(80)
                .withFeatures(Scenario.Feature.OPERATOR),
            simulation -> simulation.scheduler.schedule(15_000, () -> replaceId(simulation)));

    assertThat(counts).containsKeys("hold release", "fresh recovery point");
  }

  private static void replaceId(Simulation simulation) {
    SimulatedStandby.Copy copy = simulation.standbyCopies.get(TENANT);
    simulation.cluster.dropNamespace(TENANT);
    simulation.scheduler.schedule(
        7_000,
        () -> {
          // The source has released the drop, and the standby has not applied it.
          copy.hasTable = true;
          simulation.standbyCopies.put(TENANT, copy);
          simulation.repositorySwap.swapStore(simulation::reopenRepository);
          simulation.cluster.createNamespace(TENANT);
        });
  }
}
