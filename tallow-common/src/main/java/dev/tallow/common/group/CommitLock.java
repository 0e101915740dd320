package dev.tallow.common.group;

import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a writer's commits. Its holder may stage a commit while the pack is being written, and
 * is preempted if that write delays a commit whose pack is durable. Thread-safe.
 */
final class CommitLock {
  /** Above the usual time of a pack's write, because a preempted commit is staged again. */
  private static final long PREEMPTION_DELAY_MILLIS = 300;

  /** The commit of a smaller pack is staged while that is written. A larger one is awaited. */
  private static final int MAX_OVERLAPPED_PACK_BYTES = 8 << 20;

  /** Fair, for {@link #awaitHolder}. */
  private final Lock lock = new ReentrantLock(true);

  private volatile CompletableFuture<Void> preemption = new CompletableFuture<>();

  /** The holder has not published its commit, and must release the lock until its pack is done. */
  static final class PreemptedException extends IOException {
    private static final long serialVersionUID = 1L;

    PreemptedException() {
      super("another commit has waited over " + PREEMPTION_DELAY_MILLIS + " ms for a pack");
    }
  }

  /** Acquires the lock for the commit of {@code write}, which is awaited unless it can overlap. */
  void acquire(PackStore.@Nullable PackWrite write) throws IOException {
    boolean canOverlap =
        write != null
            && !write.isDone()
            && write.built().content().length <= MAX_OVERLAPPED_PACK_BYTES;
    if (!canOverlap || !tryLock()) {
      if (write != null) {
        write.await();
      }
      while (!tryLock()) {
        preemption.complete(null);
      }
    }
    preemption = new CompletableFuture<>();
  }

  private boolean tryLock() throws InterruptedIOException {
    try {
      return lock.tryLock(PREEMPTION_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for another group commit");
    }
  }

  /** Awaits the holder's {@code write}, or throws {@link PreemptedException}. */
  void awaitPack(PackStore.PackWrite write) throws IOException {
    IoFutures.getResult(CompletableFuture.anyOf(write.completion(), preemption));
    if (!write.isDone()) {
      throw new PreemptedException();
    }
    write.await();
  }

  void release() {
    lock.unlock();
  }

  /** Returns once the present holder has released the lock. */
  void awaitHolder() {
    lock.lock();
    lock.unlock();
  }
}
