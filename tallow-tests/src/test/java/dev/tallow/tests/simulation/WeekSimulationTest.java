package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The longest single run. As a class of its own, it runs beside {@link SimulationTest}. */
@ExtendWith(SimulationLogging.class)
class WeekSimulationTest {
  @Test
  void promisesHoldFor400TenantsThroughAWeek() {
    Map<String, Long> counts = Simulation.run(Scenario.createWeek(1));
    System.out.println(counts);

    assertThat(counts).containsKeys("28 h full", "incremental within a full", "expired backup");
    assertThat(counts.get("restored full")).isGreaterThan(800);
    assertThat(counts.get("fresh recovery point")).isGreaterThan(400 * 20);
  }
}
