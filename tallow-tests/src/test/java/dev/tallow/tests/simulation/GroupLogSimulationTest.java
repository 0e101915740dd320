package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hazards L1, L2 and L4 to L6 of docs/development/testing.md, against the group log. */
@ExtendWith(SimulationLogging.class)
class GroupLogSimulationTest {
  private static final int SEED_COUNT = Seeds.COUNT / 10;

  private static Map<String, Long> runSeed(long seed, GroupBug bug) {
    return GroupLogSimulation.run(Scenario.createShort(seed, PlantedBug.NONE), bug);
  }

  @Test
  void confirmedFramesSurviveMovesFoldsAndDecisions() {
    Map<String, Long> counts = Seeds.runSeeds(SEED_COUNT, seed -> runSeed(seed, GroupBug.NONE));

    if (Seeds.SELECTED_SEED == null) {
      assertThat(counts)
          .containsKeys(
              "crash",
              "pause",
              "unknown outcome",
              "move",
              "fenced writer",
              "lost race",
              "overtaking commit",
              "receipt WRONG_TERM",
              "gap OPERATOR",
              "erasure",
              "relocated pack",
              "damaged frame",
              "gap CORRUPTION",
              "overtaken reader",
              "read with frames",
              "suffix read",
              "fresh log");
    }
  }

  @Test
  void logStaysExactWhenACopyReplacesTheStore() {
    Map<String, Long> counts =
        Seeds.runSeeds(
            SEED_COUNT / 2,
            seed -> {
              Scenario scenario =
                  Scenario.createShort(seed, PlantedBug.NONE)
                      .withFeatures(Scenario.Feature.REPOSITORY_SWAP);
              return GroupLogSimulation.run(
                  seed % 2 == 0 ? scenario.withFeatures(Scenario.Feature.LATE_CREATES) : scenario,
                  GroupBug.NONE);
            });

    if (Seeds.SELECTED_SEED == null) {
      assertThat(counts)
          .containsKeys(
              "old repository",
              "empty repository",
              "late commit",
              "receipt DISCONTIGUOUS",
              "gap REPOSITORY_LOSS");
    }
  }

  @Test
  void aSeedRepeatsItsRun() {
    for (long seed = 0; seed < 4; seed++) {
      assertThat(runSeed(seed, GroupBug.NONE)).isEqualTo(runSeed(seed, GroupBug.NONE));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MOVE_WITHOUT_CLOSE, ConfirmedLogIsReadable",
    "DECIDE_WITHOUT_DETACH, DecisionsFollowFrames",
    "NO_RELOCATION, PacksAreDeleted",
    "LOSS_AS_IDLE, LogIsExact",
    "READER_IGNORES_FOLD, ConfirmedLogIsReadable",
    "NO_RELEASE, PacksAreDeleted"
  })
  void aPlantedBugViolatesAnInvariant(GroupBug bug, String invariant) {
    assertThat(Seeds.findViolation(200, seed -> runSeed(seed, bug), invariant + " is violated"))
        .isPresent();
  }
}
