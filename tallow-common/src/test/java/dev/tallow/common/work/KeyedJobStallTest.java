package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.model.TenantId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The stall of a job whose passes fail for one tenant id, and succeed for another. */
class KeyedJobStallTest {
  private static final TenantId FAILING_ID = new TenantId("acme", 2);

  @Test
  void stallOutlastsTheSuccessOfAnotherNamespace() {
    assertThat(listStallsAfterPasses(new TenantId("other", 1)))
        .extracting(Stall::tenant)
        .containsExactly("acme");
  }

  @Test
  void stallOutlastsTheSuccessOfAnEarlierIdOfItsNamespace() {
    assertThat(listStallsAfterPasses(new TenantId("acme", 1)))
        .extracting(Stall::tenant)
        .containsExactly("acme");
  }

  /** Polls both ids every 30 s, for two minutes. */
  private static List<Stall> listStallsAfterPasses(TenantId succeedingId) {
    AtomicLong time = new AtomicLong(1_000_000);
    Stalls stalls = new Stalls(() -> Instant.ofEpochMilli(time.get()));
    Queue<Runnable> passes = new ArrayDeque<>();
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try {
      KeyedJob<TenantId> job =
          new KeyedJob<>(
              "collector",
              stalls,
              passes::add,
              timer,
              tenant -> {
                if (tenant.equals(FAILING_ID)) {
                  throw new IOException("the catalog is unreadable");
                }
              });
      for (int index = 0; index < 5; index++) {
        time.addAndGet(30_000);
        job.pollKeys(List.of(succeedingId, FAILING_ID));
        while (!passes.isEmpty()) {
          passes.remove().run();
        }
      }
      return stalls.listStalls();
    } finally {
      timer.shutdownNow();
    }
  }
}
