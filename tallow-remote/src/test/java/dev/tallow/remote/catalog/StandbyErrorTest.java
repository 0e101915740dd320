package dev.tallow.remote.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StepQueue;
import org.junit.jupiter.api.Test;

/** The error that the status reports while an applier keeps failing. */
class StandbyErrorTest extends StandbyProtectionTestBase {
  @Test
  void errorFollowsTheCauseOfTheLatestFailures() throws Exception {
    fixture.appendRow();
    try (StandbyApplier applier =
        new StandbyApplier(new JobWorker(createContext(fixture.catalog)), StepQueue.NONE)) {
      failForTwoMinutes(applier, "host1 timed out");
      assertThat(getStandby().error()).contains("host1 timed out");

      failForTwoMinutes(applier, "the table is disabled");

      assertThat(getStandby().error()).contains("the table is disabled");
    }
  }

  private void failForTwoMinutes(StandbyApplier applier, String cause) {
    clusterFailure = cause;
    for (int attempt = 0; attempt < 6; attempt++) {
      fixture.time.addAndGet(20_000);
      assertThatThrownBy(applier::runOnce).hasMessage(cause);
    }
  }
}
