package dev.tallow.plugin.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.time.Duration;
import org.apache.hadoop.hbase.regionserver.RowProcessor;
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

  @Test
  @SuppressWarnings("deprecation")
  void processorThatRefusesItsWriteIsNoLoss() throws IOException {
    openRegion(1);
    RowProcessor<?, ?> processor = RowProcessorFenceTest.createProcessor(true, true);
    RowProcessor<?, ?> refusing =
        Reflection.newProxy(
            RowProcessor.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("preBatchMutate")) {
                throw new IOException("refused");
              }
              return method.invoke(processor, arguments);
            });

    assertThatThrownBy(() -> region.processRowsWithLocks(refusing, -1, 0, 0)).hasMessage("refused");

    assertNoLoss();
  }

  private void runProcessor(boolean putsCell, boolean logsCell) throws IOException {
    region.processRowsWithLocks(
        RowProcessorFenceTest.createProcessor(putsCell, logsCell), -1, 0, 0);
  }
}
