package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PartitionedJobTest {
  private final TaskRunner tasks = new TaskRunner();
  private final Set<String> isolatedKeys = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<String> startedKeys = new LinkedBlockingQueue<>();
  private final Semaphore replies = new Semaphore(0);
  private final PartitionedJob<String> job =
      new PartitionedJob<>(
          tasks,
          "main",
          "isolated",
          1,
          isolatedKeys::contains,
          key -> {
            startedKeys.add(key);
            replies.acquire();
          });

  @AfterEach
  void closeTasks() {
    tasks.close();
  }

  @Test
  void blockedKeysOfOnePartitionDoNotDelayTheOther() throws InterruptedException {
    isolatedKeys.addAll(List.of("blocked", "queued"));
    job.pollKeys(List.of("blocked", "queued"));
    assertThat(startedKeys.poll(1, TimeUnit.MINUTES)).isEqualTo("blocked");

    job.wake("promoted");

    assertThat(startedKeys.poll(1, TimeUnit.MINUTES)).isEqualTo("promoted");
  }

  @Test
  void keyChangesItsPartitionOnlyAfterItsRunningPass() throws InterruptedException {
    job.wake("moving");
    assertThat(startedKeys.poll(1, TimeUnit.MINUTES)).isEqualTo("moving");
    isolatedKeys.add("moving");

    job.wake("moving");

    assertThat(startedKeys.poll(200, TimeUnit.MILLISECONDS)).isNull();
    replies.release();
    assertThat(startedKeys.poll(1, TimeUnit.MINUTES)).isEqualTo("moving");
    job.wake("other");
    assertThat(startedKeys.poll(1, TimeUnit.MINUTES)).isEqualTo("other");
  }
}
