package dev.tallow.source.capture;

import dev.tallow.common.store.CommitLog.ConfirmedCommit;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This process's last commit of one shard, for which the other agents wait. Thread-safe. */
final class CommitFeed {
  private Entry last = new Entry(0, null);

  /** {@code sequence} counts the published commits, since a rollback repeats their versions. */
  record Entry(int sequence, @Nullable ConfirmedCommit commit) {}

  synchronized void publishCommit(ConfirmedCommit commit) {
    last = new Entry(last.sequence() + 1, commit);
    notifyAll();
  }

  /** Returns the last entry once it differs from {@code knownSequence}; no commit on a timeout. */
  synchronized Entry waitForEntry(int knownSequence, Duration timeout)
      throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (last.sequence() == knownSequence && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a shard's commit");
    }
    return last.sequence() == knownSequence ? new Entry(knownSequence, null) : last;
  }
}
