package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Agents that keep their sessions while each of their calls is slow. */
@ExtendWith(SimulationLogging.class)
class SlowAgentSimulationTest {
  private static final long SLOW_MILLIS = 60_000;

  @Test
  void promisesHoldWhileWorkLeavesSlowAgents() {
    Map<String, Long> counts =
        Seeds.runSeeds(
            Seeds.COUNT / 8,
            seed -> {
              Scenario scenario =
                  seed % 2 == 0
                      ? Scenario.createShort(seed, PlantedBug.NONE)
                      : Scenario.createWithSealJobs(seed);
              return Simulation.run(
                  scenario.withFeatures(
                      Scenario.Feature.SLOW_AGENTS, Scenario.Feature.SPARSE_FAULTS));
            });
    if (Seeds.SELECTED_SEED == null) {
      assertThat(counts).containsKeys("slowdown", "end of a slowdown", "unreachable holder");
    }
  }

  /** Runs {@code fault} after 20 s, and requires that every agent owns work at the end. */
  private static Map<String, Long> runWithFault(long seed, Consumer<Simulation> fault) {
    return Simulation.run(
        Scenario.createFaultFree(seed, 0, false)
            .withTotalTicks(120)
            .withFeatures(Scenario.Feature.SLOW_AGENTS),
        simulation -> {
          // The scenario's own cap holds only 20 s of log, less than two slow agents fall behind.
          Map<String, String> values = new HashMap<>(simulation.settings.getTexts());
          values.put("log.cap", "1GB");
          simulation.settings = new Settings(values);
          simulation.scheduler.schedule(20_000, () -> fault.accept(simulation));
          simulation.scheduler.schedule(
              119_000,
              () -> {
                assertThat(simulation.listAgents())
                    .allSatisfy(agent -> assertThat(agent.getMembers()).hasSize(2));
                assertAllCurrent(simulation);
              });
        });
  }

  private static void assertAllCurrent(Simulation simulation) {
    List.of("n0", "n1", "n2", "n3")
        .forEach(tenant -> CaptureScenarioTest.assertCurrent(simulation, tenant));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void tenantsStayCurrentWhileOneAgentIsSlow(int seed) {
    Map<String, Long> counts =
        runWithFault(
            seed,
            simulation -> {
              simulation.listAgents().get(seed % 2).heartbeats.slowDown(SLOW_MILLIS, 0.33, 400);
              for (long millis = 0; millis < SLOW_MILLIS + 30_000; millis += 1_000) {
                simulation.scheduler.schedule(millis, () -> assertAllCurrent(simulation));
              }
            });
    assertThat(counts).containsEntry("slowdown", 1L).doesNotContainKey("gap CAPTURE_LOSS");
  }

  @Test
  void noWorkMovesWhileAllAgentsAreSlow() {
    assertThat(
            runWithFault(
                1,
                simulation ->
                    simulation
                        .listAgents()
                        .forEach(agent -> agent.heartbeats.slowDown(SLOW_MILLIS, 0.33, 100))))
        .doesNotContainKey("slowdown");
  }

  @Test
  void noWorkMovesFromAFastAgentWhoseCallsAreSlow() {
    assertThat(
            runWithFault(
                1,
                simulation -> simulation.listAgents().get(0).heartbeats.slowDown(15_000, 1, 400)))
        .doesNotContainKey("slowdown");
  }
}
