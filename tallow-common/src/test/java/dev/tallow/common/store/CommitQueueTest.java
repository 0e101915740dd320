package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.tallow.common.work.Notifications;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CommitQueueTest {
  private static final Duration NO_TIMEOUT = Duration.ofHours(1);

  private final Notifications notifications = new Notifications();
  private final CommitQueue slow = new CommitQueue(notifications, "slow", NO_TIMEOUT);
  private final CommitQueue fast = new CommitQueue(notifications, "fast", NO_TIMEOUT);
  private final List<String> commits = new CopyOnWriteArrayList<>();

  @Test
  void laterCommitWaitsForAnotherProcessesCommitOfTheSameLog() throws Exception {
    FutureTask<Boolean> later =
        new FutureTask<>(() -> fast.runInOrder("log", () -> commits.add("fast")));
    Thread thread = new Thread(later);

    slow.runInOrder(
        "log",
        () -> {
          fast.runInOrder("log2", () -> commits.add("other log"));
          thread.start();
          await().until(() -> later.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
          return commits.add("slow");
        });
    later.get();

    assertThat(commits).containsExactly("other log", "slow", "fast");
  }

  @Test
  void failedCommitReleasesItsPosition() throws IOException {
    CachedValue.Loader<Boolean> failure =
        () -> {
          throw new IOException("refused");
        };
    assertThatIOException().isThrownBy(() -> slow.runInOrder("log", failure));

    assertThat(fast.runInOrder("log", () -> "committed")).isEqualTo("committed");
  }

  @Test
  void pausedProcessDelaysOthersOnlyUntilTheTimeout() throws IOException {
    CommitQueue other = new CommitQueue(notifications, "other", Duration.ofMillis(10));

    assertThat(slow.runInOrder("log", () -> other.runInOrder("log", () -> "committed")))
        .isEqualTo("committed");
  }
}
