package dev.tallow.common.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FileNotFoundException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CachedValueTest {
  private final AtomicInteger loadCount = new AtomicInteger();
  private final CountDownLatch release = new CountDownLatch(1);

  /** The first load blocks until {@link #release}, then fails. */
  private final CachedValue<Integer> value =
      new CachedValue<>(
          InstantSource.fixed(Instant.EPOCH),
          Duration.ofSeconds(1),
          () -> {
            int count = loadCount.incrementAndGet();
            if (count == 1) {
              Uninterruptibles.awaitUninterruptibly(release);
              throw new FileNotFoundException("first load");
            }
            return count;
          });

  private Future<Integer> startBlockedGet() throws InterruptedException {
    FutureTask<Integer> result = new FutureTask<>(value::get);
    Thread thread = new Thread(result);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return result;
  }

  @Test
  void concurrentCallsShareOneLoadAndItsFailure() throws Exception {
    List<Future<Integer>> results = List.of(startBlockedGet(), startBlockedGet());
    release.countDown();
    for (Future<Integer> result : results) {
      assertThatThrownBy(result::get).hasCauseInstanceOf(FileNotFoundException.class);
    }
    assertThat(loadCount).hasValue(1);
    assertThat(value.get()).isEqualTo(2);
  }

  @Test
  @Timeout(60)
  void slowReloadDelaysNoCallerThatAcceptsThePreviousValue() throws Exception {
    CachedValue<Integer> outdated =
        new CachedValue<>(
            InstantSource.system(),
            Duration.ZERO,
            () -> {
              if (loadCount.get() == 1) {
                Uninterruptibles.awaitUninterruptibly(release);
              }
              return loadCount.incrementAndGet();
            });
    Executor executor = task -> new Thread(task).start();
    assertThat(outdated.getOrPrevious(executor, Duration.ZERO)).isEqualTo(1);

    assertThat(outdated.getOrPrevious(executor, Duration.ZERO)).isEqualTo(1);
    assertThat(outdated.getOrPrevious(executor, Duration.ofDays(1))).isEqualTo(1);

    release.countDown();
    while (outdated.getOrPrevious(executor, Duration.ZERO) == 1) {
      Thread.sleep(1);
    }
  }

  @Test
  void refreshDoesNotJoinALoadThatStartedEarlier() throws Exception {
    Future<Integer> earlier = startBlockedGet();
    assertThat(value.refresh()).isEqualTo(2);
    assertThat(earlier).isNotDone();
    release.countDown();
  }
}
