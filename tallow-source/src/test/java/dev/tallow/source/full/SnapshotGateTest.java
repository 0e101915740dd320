package dev.tallow.source.full;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.config.Settings;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SnapshotGateTest {
  private final Settings settings = new Settings(Map.of("full.concurrency", "4"));
  private long minute;
  private final SnapshotGate gate =
      new SnapshotGate(() -> settings, () -> Instant.ofEpochSecond(60 * minute), () -> 2);

  @Test
  void limitsSnapshotsToTheAgentsShare() {
    assertThat(List.of(gate.tryEnter(), gate.tryEnter(), gate.tryEnter()))
        .containsExactly(true, true, false);
    gate.leave();
    assertThat(gate.tryEnter()).isTrue();
  }

  @Test
  void continuousSnapshotsPauseForTheEndOfEachCycle() {
    assertThat(listRefusedMinutes(0, 110))
        .isEqualTo(LongStream.range(0, 110).filter(m -> m % 60 >= 48).boxed().toList());
  }

  @Test
  void anAgentThatWasIdleDoesNotPause() {
    assertThat(listRefusedMinutes(40, 80)).isEmpty();
  }

  private List<Long> listRefusedMinutes(long from, long to) {
    List<Long> refused = new ArrayList<>();
    for (minute = from; minute < to; minute++) {
      if (gate.tryEnter()) {
        gate.leave();
      } else {
        refused.add(minute);
      }
    }
    return refused;
  }
}
