package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BlockingScopeTest {
  @Test
  void blockedTaskRaisesTheThreadLimitByOneUntilItsScopeEnds() throws Exception {
    CountDownLatch procedureEnd = new CountDownLatch(1);
    CountDownLatch secondStart = new CountDownLatch(1);
    CountDownLatch secondEnd = new CountDownLatch(1);
    try (TaskRunner tasks = new TaskRunner()) {
      ExecutorService executor = tasks.newExecutor("standby", 1);
      Future<?> blocked =
          executor.submit(
              () -> {
                try (var unused = BlockingScope.open(Duration.ZERO);
                    var unusedNested = BlockingScope.open(Duration.ZERO)) {
                  procedureEnd.await();
                }
                return null;
              });
      Future<?> second =
          executor.submit(
              () -> {
                secondStart.countDown();
                secondEnd.await();
                return null;
              });
      Future<?> third = executor.submit(() -> {});

      assertThat(secondStart.await(1, TimeUnit.MINUTES)).isTrue();
      procedureEnd.countDown();
      blocked.get();
      assertThatThrownBy(() -> third.get(200, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);

      secondEnd.countDown();
      second.get();
      third.get(1, TimeUnit.MINUTES);
    }
  }
}
