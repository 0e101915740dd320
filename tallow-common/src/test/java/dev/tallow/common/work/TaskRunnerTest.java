package dev.tallow.common.work;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskRunnerTest {
  @Test
  void aTaskRunsAgainAfterAnErrorThatTheProcessSurvives() {
    AtomicInteger passCount = new AtomicInteger();
    try (TaskRunner tasks = new TaskRunner()) {
      tasks.repeat(
          "failing",
          () -> Duration.ofMillis(1),
          () -> {
            if (passCount.incrementAndGet() == 1) {
              throw new OutOfMemoryError("unable to create native thread");
            }
          });

      await().atMost(Duration.ofMinutes(1)).until(() -> passCount.get() > 1);
    }
  }
}
