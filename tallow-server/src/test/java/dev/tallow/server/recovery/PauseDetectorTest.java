package dev.tallow.server.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  @Test
  void onlyARequestThatAPauseHasDelayedIsRefused() {
    AtomicLong nanos = new AtomicLong();
    PauseDetector pauses = new PauseDetector(nanos::get);
    long beforePause = nanos.incrementAndGet();
    long afterPause = nanos.addAndGet(Duration.ofSeconds(4).toNanos());
    assertThatThrownBy(() -> pauses.requireRecent(beforePause)).hasMessageContaining("repeat it");
    assertThatThrownBy(() -> pauses.requireRecent(afterPause)).hasMessageContaining("repeat it");

    for (int tick = 0; tick < 100; tick++) {
      nanos.addAndGet(PauseDetector.TICK_INTERVAL.toNanos());
      pauses.recordTick();
    }
    long slowRequest = nanos.get() - Duration.ofSeconds(10).toNanos();
    assertThatCode(() -> pauses.requireRecent(slowRequest)).doesNotThrowAnyException();
  }

  @Test
  void onlyARequestThatIsReadSoonAfterAPauseDatesFromItsStart() {
    AtomicLong nanos = new AtomicLong();
    PauseDetector pauses = new PauseDetector(nanos::get);

    assertThat(pauses.getMaxAge(nanos.addAndGet(Duration.ofSeconds(15).toNanos()))).hasSeconds(15);

    for (int tick = 0; tick < 20; tick++) {
      nanos.addAndGet(PauseDetector.TICK_INTERVAL.toNanos());
      pauses.recordTick();
    }
    assertThat(pauses.getMaxAge(nanos.get() - 7)).hasNanos(7);
  }
}
