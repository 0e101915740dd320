package dev.tallow.source.capture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.work.Stalls;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReferenceClockTest {
  private long localTime = 1_000_000;
  private long masterLeadMillis;
  private long requestMillis = 1;
  private boolean masterSilent;
  private boolean hasReachedMaster;
  private int requestCount;
  private final InstantSource localClock = () -> Instant.ofEpochMilli(localTime);
  private final ReferenceClock clock =
      new ReferenceClock(
          Reflection.newProxy(
              WalSource.class,
              (proxy, method, arguments) ->
                  method.getName().equals("hasReachedMaster")
                      ? hasReachedMaster
                      : readMasterClock()),
          new ServerCalls(Runnable::run, new Stalls(localClock)),
          localClock);

  @Test
  void equalClocksAreNotCorrectedAfterASlowRequest() throws InterruptedException {
    requestMillis = 400;

    assertThat(clock.measureOffset()).isEqualTo(new ClockOffset(0, -1, 400));
  }

  @Test
  void slowRequestKeepsTheCorrectionAndWidensItsBounds() throws InterruptedException {
    masterLeadMillis = -900;
    assertThat(clock.measureOffset()).isEqualTo(new ClockOffset(-899, -901, -899));

    requestMillis = 400;

    assertThat(clock.measureOffset()).isEqualTo(new ClockOffset(-899, -901, -500));
  }

  @Test
  void boundsWidenWhileTheMasterIsSilent() throws InterruptedException {
    masterLeadMillis = 900;
    clock.measureOffset();

    masterSilent = true;
    localTime += 60_000;

    assertThat(clock.measureOffset()).isEqualTo(new ClockOffset(899, 839, 961));
  }

  @Test
  void takeoverOfAShardWaitsForNoSecondConnection() throws InterruptedException {
    hasReachedMaster = true;
    masterSilent = true;
    clock.measureOffset();
    assertThat(requestCount).isOne();
  }

  @Test
  void masterThatIsAnHourAheadIsAnErrorAndNoCorrection() throws InterruptedException {
    masterLeadMillis = 3_600_000;

    ClockOffset offset = clock.measureOffset();

    assertThat(offset.millis()).isZero();
    assertThat(offset.getErrorMillis()).isGreaterThanOrEqualTo(masterLeadMillis);
  }

  @Test
  void historyKeepsOnlyTheErrorsThatNoLaterOneCovers() {
    List<ClockError> history = List.of();
    long time = 0;
    for (long millis : List.of(3L, 900L, 0L, 20L, 0L, 0L)) {
      history = ClockError.createRounded(++time, millis).addTo(history);
    }

    assertThat(history)
        .containsExactly(new ClockError(2, 1024), new ClockError(4, 32), new ClockError(6, 1));
  }

  private Optional<WalSource.ClockReading> readMasterClock() throws IOException {
    requestCount++;
    if (masterSilent) {
      throw new IOException("the master does not answer");
    }
    localTime += requestMillis;
    long masterTime = localTime + masterLeadMillis;
    localTime++;
    return Optional.of(new WalSource.ClockReading(masterTime, masterTime));
  }
}
