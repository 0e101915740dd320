package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Servers that go on running and receiving frames after their work has moved to the others. */
@ExtendWith(SimulationLogging.class)
class SlowServerSimulationTest {
  @Test
  void promisesHoldWhileWorkLeavesSlowServers() {
    Map<String, Long> counts =
        Seeds.runSeeds(
            Seeds.COUNT / 20,
            seed ->
                Simulation.run(
                    Scenario.createShort(seed, PlantedBug.NONE)
                        .withFeatures(
                            Scenario.Feature.SLOW_SERVERS,
                            Scenario.Feature.SPARSE_FAULTS,
                            Scenario.Feature.OPERATOR)));

    if (Seeds.SELECTED_SEED == null) {
      assertThat(counts).containsKeys("slowdown", "end of a slowdown", "exact standby");
    }
  }
}
