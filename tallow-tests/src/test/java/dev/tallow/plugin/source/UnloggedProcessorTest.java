package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The losses that {@code processRowsWithLocks} causes. */
@SuppressWarnings("deprecation")
class UnloggedProcessorTest extends LoggedRegionFixture {
  @Test
  void writeWithoutAWalEditIsALoss() throws IOException {
    openRegion(1);

    runProcessor(/* putsCell= */ true, /* logsCell= */ false);

    await().atMost(Duration.ofMinutes(2)).until(() -> !control.listLosses("").isEmpty());
  }

  @Test
  void loggedWriteAndProcessorWithoutMutationsAreNoLoss() throws IOException {
    openRegion(1);

    runProcessor(/* putsCell= */ true, /* logsCell= */ true);
    runProcessor(/* putsCell= */ false, /* logsCell= */ false);
    writePut(KEY, 1, NO_TTL);

    assertNoLoss();
    assertThat(region.getWriteRequestsCount()).isEqualTo(2);
  }

  private void runProcessor(boolean putsCell, boolean logsCell) throws IOException {
    region.processRowsWithLocks(
        RowProcessorFenceTest.createProcessor(putsCell, logsCell), -1, 0, 0);
  }
}
