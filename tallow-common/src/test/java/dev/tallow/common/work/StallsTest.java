package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallsTest {
  private final AtomicLong time = new AtomicLong(1_000_000);
  private final Stalls stalls = new Stalls(() -> Instant.ofEpochMilli(time.get()));

  @Test
  void failuresAreAStallOnlyAfterAMinuteWithoutSuccess() {
    stalls.recordFailure("standby", "acme", new IOException("first"));
    time.addAndGet(61_000);
    assertThat(stalls.listStalls()).isEmpty();

    stalls.recordFailure("standby", "acme", new IOException("region is offline\n\tat frame"));
    assertThat(stalls.listStalls())
        .extracting(Stall::tenant, Stall::since, Stall::cause)
        .containsExactly(tuple("acme", 1_000_000L, "region is offline"));

    stalls.clear("standby", "acme");
    stalls.recordFailure("standby", "acme", new IOException("again"));
    assertThat(stalls.listStalls()).isEmpty();
  }

  @Test
  void reportKeepsItsEarliestStartAndExpiresUnlessRepeated() {
    stalls.report(new Stall("snapshot", "acme", 10, "first", "wait"));
    stalls.report(new Stall("snapshot", "acme", 20, "second", "wait"));
    assertThat(stalls.listStalls())
        .containsExactly(new Stall("snapshot", "acme", 10, "second", "wait"));

    time.addAndGet(121_000);
    assertThat(stalls.listStalls()).isEmpty();
  }
}
