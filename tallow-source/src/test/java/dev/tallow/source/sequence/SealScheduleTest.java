package dev.tallow.source.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class SealScheduleTest {
  private static final long INTERVAL_MILLIS = 12_000;

  /** Returns the seconds of the first minute's seals, given the sealable second at each second. */
  private static List<Long> listSealSeconds(LongUnaryOperator sealableSecond) {
    SealSchedule schedule = new SealSchedule(0);
    List<Long> seconds = new ArrayList<>();
    for (long second = 0; second < 60; second++) {
      long sealableTime = sealableSecond.applyAsLong(second) * 1000;
      if (schedule.isDue(sealableTime, second * 1000, INTERVAL_MILLIS)) {
        schedule.recordSeal(sealableTime, second * 1000, INTERVAL_MILLIS);
        seconds.add(second);
      }
    }
    return seconds;
  }

  @Test
  void sealsOncePerInterval() {
    assertThat(listSealSeconds(second -> second / 2 * 2)).containsExactly(0L, 12L, 24L, 36L, 48L);
  }

  @Test
  void delayedSealTakesPlaceWhenCaptureContinues() {
    assertThat(listSealSeconds(second -> second >= 9 && second < 14 ? 9 : second))
        .containsExactly(0L, 14L, 24L, 36L, 48L);
  }

  @Test
  void logBeforeALongStallIsSealedDuringIt() {
    assertThat(listSealSeconds(second -> second >= 9 && second < 20 ? 9 : second))
        .containsExactly(0L, 15L, 20L, 24L, 36L, 48L);
  }
}
