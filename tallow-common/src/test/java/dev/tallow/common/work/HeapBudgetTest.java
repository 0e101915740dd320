package dev.tallow.common.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.InterruptedIOException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class HeapBudgetTest {
  private static final long MEBIBYTE = 1 << 20;

  private final HeapBudget budget = new HeapBudget(100 * MEBIBYTE);

  private record Request(FutureTask<HeapBudget.Reservation> result, Thread thread) {}

  /** Returns once the request is granted or queued. */
  private Request startRequest(long mebibytes) throws InterruptedException {
    var result = new FutureTask<>(() -> budget.reserveBytes(mebibytes * MEBIBYTE));
    Thread thread = new Thread(result);
    thread.start();
    while (!result.isDone() && !(LockSupport.getBlocker(thread) instanceof Condition)) {
      Thread.sleep(1);
    }
    return new Request(result, thread);
  }

  @Test
  void requestThatExceedsWhatLongLivedReservationsLeaveRunsAlone() throws Exception {
    try (var unused = budget.reserveLongLivedBytes(50 * MEBIBYTE)) {
      HeapBudget.Reservation earlier = budget.reserveBytes(10 * MEBIBYTE);
      Request large = startRequest(60);
      Request later = startRequest(10);
      assertThat(large.result()).isNotDone();
      assertThat(later.result()).isNotDone();

      earlier.close();
      HeapBudget.Reservation granted = large.result().get();
      assertThat(later.result()).isNotDone();

      granted.close();
      later.result().get().close();
    }
  }

  @Test
  void interruptedRequestAdmitsItsSuccessor() throws Exception {
    try (var unused = budget.reserveBytes(50 * MEBIBYTE)) {
      Request large = startRequest(60);
      Request small = startRequest(50);
      assertThat(small.result()).isNotDone();

      large.thread().interrupt();

      assertThatThrownBy(large.result()::get).hasCauseInstanceOf(InterruptedIOException.class);
      small.result().get().close();
    }
  }
}
