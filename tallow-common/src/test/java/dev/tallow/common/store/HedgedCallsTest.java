package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HedgedCallsTest {
  private final HedgedCalls calls = new HedgedCalls();
  private final HedgePolicy policy = new HedgePolicy();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final CountDownLatch discarded = new CountDownLatch(1);

  private final HedgedCalls.Attempt<String> hungAttempt =
      new HedgedCalls.Attempt<>() {
        @Override
        public String call() throws InterruptedException {
          new CountDownLatch(1).await();
          return "hung";
        }

        @Override
        public void reportTimeout() {
          events.add("timeout");
        }

        @Override
        public void discard() {
          events.add("discard");
          discarded.countDown();
        }
      };

  /** Has no early hedge, and {@code attempts} as its stall hedges. */
  private record StallHedges(List<HedgedCalls.Attempt<String>> attempts)
      implements HedgedCalls.HedgeFactory<String> {
    @Override
    public Optional<HedgedCalls.Attempt<String>> createEarlyHedge() {
      return Optional.empty();
    }

    @Override
    public Optional<HedgedCalls.Attempt<String>> createStallHedge(int index) {
      return attempts.stream().skip(index).findFirst();
    }
  }

  private static String throwFailure() throws IOException {
    throw new IOException("refused");
  }

  @Test
  void hungCallReturnsItsFirstSuccessfulHedgeAndIsDiscarded() throws Exception {
    StallHedges hedges = new StallHedges(List.of(HedgedCallsTest::throwFailure, () -> "hedge"));

    assertThat(calls.call(0, hungAttempt, hedges)).isEqualTo("hedge");

    discarded.await();
    assertThat(events).containsExactly("timeout", "discard");
  }

  @Test
  void failureOfTheFirstAttemptFailsTheCallAndDiscardsItsHedge() throws Exception {
    CountDownLatch hedged = new CountDownLatch(1);
    HedgedCalls.Attempt<String> first =
        () -> {
          hedged.await();
          return throwFailure();
        };
    HedgedCalls.Attempt<String> trigger =
        () -> {
          hedged.countDown();
          return throwFailure();
        };

    assertThatIOException()
        .isThrownBy(() -> calls.call(0, first, new StallHedges(List.of(hungAttempt, trigger))))
        .withMessage("refused");

    discarded.await();
    assertThat(events).containsExactly("discard");
  }

  @Test
  void delaysFollowTheLatencyOfTheirSizeClass() {
    IntStream.range(0, 50).forEach(index -> policy.recordCall(1_000, index % 5 == 0 ? 90 : 40));
    IntStream.range(0, 50).forEach(index -> policy.recordCall(5_000_000, 2_000));

    assertThat(policy.computeDelays(2_000).earlyMillis()).hasValue(90);
    assertThat(policy.computeDelays(2_000).stallMillis()).isEqualTo(1_000);
    assertThat(policy.computeDelays(6_000_000).earlyMillis()).hasValue(3_000);
    assertThat(policy.computeDelays(6_000_000).stallMillis()).isEqualTo(12_000);
    assertThat(policy.computeDelays(60_000_000).earlyMillis()).isEmpty();
  }

  @Test
  void atMostAFifthOfTheCallsGetAnEarlyHedge() {
    int hedgeCount = 0;
    for (int index = 0; index < 1_000; index++) {
      policy.recordCall(0, 10);
      hedgeCount += policy.tryChargeEarlyHedge() ? 1 : 0;
    }
    assertThat(hedgeCount).isEqualTo(200);
  }

  @Test
  void objectsThatCountAgainstTheCapAreNotHedged() {
    assertThat(List.of("group-packs/s.1/shared-1-a", "capture/shard-0/log/0000000000000001.commit"))
        .allMatch(HedgedCalls::isHedged);
    assertThat(List.of("capture/shard-0/batches/1-a", "tenants/group-packs/log/a-b"))
        .noneMatch(HedgedCalls::isHedged);
  }
}
