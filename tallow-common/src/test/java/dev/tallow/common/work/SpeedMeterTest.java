package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SpeedMeterTest {
  private long nanos;
  private long cpuNanosPerCore;
  private final SpeedMeter meter = new SpeedMeter(() -> nanos, () -> cpuNanosPerCore);

  private double runTicks(int delayFactor, double utilization) {
    long tickNanos = delayFactor * SpeedMeter.TICK_INTERVAL.toNanos();
    for (int tick = 0; tick < 20_000; tick++) {
      nanos += tickNanos;
      cpuNanosPerCore += (long) (tickNanos * utilization);
      meter.recordTick();
    }
    return meter.measureSpeed(Map.of()).speed();
  }

  @Test
  void speedIsTheFractionOfTicksThatRan() {
    assertThat(runTicks(1, 0.1)).isCloseTo(1, within(0.01));
    assertThat(runTicks(3, 0.1)).isCloseTo(0.33, within(0.01));
  }

  @Test
  void processThatUsesItsCoresItselfIsNotSlow() {
    assertThat(runTicks(3, 0.9)).isCloseTo(0.9, within(0.01));
  }

  @Test
  void pauseIsReportedBeforeTheTickThatEndsIt() {
    nanos += Duration.ofSeconds(3).toNanos();
    SpeedMeter.Measurement measurement = meter.measureSpeed(Map.of());
    assertThat(measurement.durationsMillis()).containsEntry(SpeedMeter.PAUSE, 3_000L);
    assertThat(measurement.speed()).isLessThan(0.5);
  }

  @Test
  void passIsTimedFromItsWakeUpAndOnceAfterItsEnd() throws Exception {
    OperationTimer timer = new OperationTimer(() -> nanos);
    try (TaskRunner tasks = new TaskRunner()) {
      Semaphore permits = new Semaphore(0);
      Semaphore startedPasses = new Semaphore(0);
      KeyedJob<String> job =
          tasks.newKeyedJob(
              "job",
              1,
              key -> {
                startedPasses.release();
                permits.acquire();
              });
      job.timePasses(timer, "pass");
      job.wake("first");
      nanos += Duration.ofSeconds(1).toNanos();
      job.wake("queued");
      nanos += Duration.ofSeconds(1).toNanos();
      permits.release();
      startedPasses.acquire(2);
      nanos += Duration.ofMillis(500).toNanos();

      assertThat(timer.pollDurationsMillis()).isEqualTo(Map.of("pass", 2_000L));
      assertThat(timer.pollDurationsMillis()).isEqualTo(Map.of("pass", 1_500L));
    }
  }
}
