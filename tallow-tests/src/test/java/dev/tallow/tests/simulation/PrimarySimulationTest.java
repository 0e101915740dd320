package dev.tallow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.tests.simulation.PrimarySimulation.Fault;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hazards R1 to R11 of journal/either-site-plan.md. */
@ExtendWith(SimulationLogging.class)
class PrimarySimulationTest {
  private static final int SEED_COUNT = Seeds.COUNT / 20;

  private static Map<String, Long> runSeed(long seed, String faults, PrimaryBug bug) {
    Set<Fault> parsed =
        Arrays.stream(faults.split(" "))
            .filter(name -> !name.isEmpty())
            .map(Fault::valueOf)
            .collect(Collectors.toSet());
    return PrimarySimulation.run(seed, parsed, bug);
  }

  /** Each of {@code occurrences} that ends with a space must occur with every phase. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          '', 'pause in ;pause of source in ;pause of remote in ;activation timeout;SWITCHOVER at remote;SWITCHOVER at source;CANCELLATION at source;CANCELLATION at remote;crash;refused record;late record'
          PROMOTIONS, 'pause in ;PROMOTION at remote;PROMOTION at source;refused log'
          REPOSITORY_ROLLBACK, 'rollback of repository in ;rollback of repository to ;RECOVERY at remote;RECOVERY at source;standby ahead'
          SOURCE_ROLLBACK, 'rollback of source in ;needs operator'
          REMOTE_ROLLBACK, 'rollback of remote in ;needs operator'
          ACTIVATION_ROLLBACK, 'repeated activation'
          ACTIVATION_ROLLBACK REPOSITORY_ROLLBACK, 'repeated activation'
          REMOTE_ROLLBACK REPOSITORY_ROLLBACK, 'rollback of repository to ;needs operator'
          SOURCE_ROLLBACK REPOSITORY_ROLLBACK PROMOTIONS, 'rollback of source in '
          REPOSITORY_ROLLBACK PROMOTIONS, 'rollback of repository to '
          OFFLINE_PROMOTION, 'offline promotion'
          COMPROMISED_SOURCE REPOSITORY_ROLLBACK, 'promotion against the source'
          """)
  void invariantsHoldUnderFaults(String faults, String occurrences) {
    Map<String, Long> counts =
        Seeds.runSeeds(SEED_COUNT, seed -> runSeed(seed, faults, PrimaryBug.NONE));

    List<String> expected = new ArrayList<>();
    for (String occurrence : occurrences.split(";", -1)) {
      if (occurrence.endsWith(" ")) {
        Arrays.stream(PrimaryRecord.Phase.values())
            .forEach(phase -> expected.add(occurrence + phase));
        expected.add(occurrence + PrimarySimulation.TENTATIVE_PHASE);
      } else {
        expected.add(occurrence);
      }
    }
    if (Seeds.SELECTED_SEED == null) {
      assertThat(counts.keySet()).containsAll(expected);
    }
  }

  @Test
  void aSeedRepeatsItsRun() {
    for (long seed = 0; seed < 4; seed++) {
      String faults = "REPOSITORY_ROLLBACK PROMOTIONS";
      assertThat(runSeed(seed, faults, PrimaryBug.NONE))
          .isEqualTo(runSeed(seed, faults, PrimaryBug.NONE));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "NO_SEQUENCE_ID_FLOOR, '', LogIsExact",
    "IDLE_RANGE_WITHOUT_TERM, PROMOTIONS, LogIsExact",
    "APPLIER_IS_CAPTURED, '', LogIsExact",
    "FENCE_WITHOUT_CLOSE, '', OnePrimary",
    "CLOCK_IS_IGNORED, '', NewPutIsVisible",
    "UNCONDITIONAL_RECORD, '', OnePrimary",
    "RECORD_SURVIVES_ROLLBACK, REMOTE_ROLLBACK, SwitchoverActivatesCompleteSite",
    "REQUEST_OUTLIVES_MASTER, REMOTE_ROLLBACK, SwitchoverActivatesCompleteSite",
    "ROLLBACK_KEEPS_MASTER, ACTIVATION_ROLLBACK, LostActivationIsReported",
    "STANDBY_AHEAD_IS_RELOADED, SOURCE_ROLLBACK REPOSITORY_ROLLBACK, OnlyCopySurvives",
    "SOURCE_HAS_MASTER_KEY, OFFLINE_PROMOTION, OfflineTermNeedsAcceptance",
    "SOURCE_HAS_MASTER_KEY, COMPROMISED_SOURCE, PromotionIgnoresSource",
    "ORDERED_TABLE_IS_IGNORED, '', OrderedTableIsInvalidated",
    "STALE_TOMBSTONES_ARE_KEPT, '', NoWriteIsLost"
  })
  void aPlantedBugViolatesAnInvariant(PrimaryBug bug, String faults, String invariant) {
    assertThat(
            Seeds.findViolation(
                400, seed -> runSeed(seed, faults, bug), invariant + " is violated"))
        .isPresent();
  }
}
