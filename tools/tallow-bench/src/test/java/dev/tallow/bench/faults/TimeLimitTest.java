package dev.tallow.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TimeLimitTest {
  private final CampaignLog log = new CampaignLog();
  private final AtomicLong nanos = new AtomicLong();
  private final TimeLimit limit =
      new TimeLimit(
          log,
          Duration.ofMinutes(5),
          new Ticker() {
            @Override
            public long read() {
              return nanos.get();
            }
          });

  @Test
  void waitThatSucceedsAfterTheLimitIsAFinding() throws Exception {
    Duration duration = Duration.ofMillis(300_001);

    assertThat(limit.runWait("a recovery", () -> nanos.addAndGet(duration.toNanos())))
        .isEqualTo(duration);

    assertThat(log.listFindings())
        .containsExactly("a recovery took 300001 ms; the limit is 300000 ms");
  }

  @Test
  void waitThatSucceedsAtTheLimitIsNoFinding() throws Exception {
    limit.runWait("a recovery", () -> nanos.addAndGet(Duration.ofMinutes(5).toNanos()));

    assertThat(log.listFindings()).isEmpty();
  }
}
