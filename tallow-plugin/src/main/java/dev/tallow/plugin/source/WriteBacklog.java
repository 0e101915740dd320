package dev.tallow.plugin.source;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The writes of a {@link RecordWriter} that HBase has not waited for, and the flag that reports
 * them. Writes are numbered from 1, and complete in that order. Thread-safe.
 *
 * <p>The backlog ends with the last such write, also if later ones are pending: their hooks are
 * still waiting. The flag is updated on a thread of its own and under no lock, so a paused NameNode
 * blocks only the callers that choose to wait for it.
 */
final class WriteBacklog {
  private final ClusterFlags flags;
  private final String process;
  private final Executor flagExecutor = RecordWriter.createExecutor("tallow-backlog-flag");
  private long completedNumber;
  private long lastOverdueNumber;

  /** Whether a hook's wait has ended in vain since the last write completed. */
  private boolean stalled;

  /** What HDFS has; null during an update, and after one that failed. */
  private @Nullable Boolean storedFlag = false;

  /** The update that has not read the backlog's state yet. */
  private @Nullable CompletableFuture<Void> queuedUpdate;

  WriteBacklog(ClusterFlags flags, String process) {
    this.flags = flags;
    this.process = process;
  }

  synchronized long getCompletedNumber() {
    return completedNumber;
  }

  synchronized boolean isStalled() {
    return stalled;
  }

  synchronized boolean isBacklogged() {
    return completedNumber < lastOverdueNumber;
  }

  synchronized boolean isFlagOutdated() {
    return storedFlag == null || storedFlag != isBacklogged();
  }

  /** Whether a write is overdue, and HDFS has neither it nor the flag. */
  synchronized boolean isUnflagged() {
    return isBacklogged() && isFlagOutdated();
  }

  /** Records that HBase proceeds without the writes up to {@code number}. */
  synchronized void markOverdue(long number) {
    lastOverdueNumber = Math.max(lastOverdueNumber, number);
  }

  /** Records that a hook has waited for write {@code number} in vain. */
  synchronized void markStalled(long number) {
    stalled |= completedNumber < number;
  }

  synchronized void completeWrite() {
    completedNumber++;
    stalled = false;
  }

  /** Returns the attempt to store the flag as of now or later. It never completes exceptionally. */
  synchronized CompletableFuture<Void> updateFlag() {
    if (!isFlagOutdated()) {
      return CompletableFuture.completedFuture(null);
    }
    if (queuedUpdate == null) {
      queuedUpdate = CompletableFuture.runAsync(this::storeFlag, flagExecutor);
    }
    return queuedUpdate;
  }

  /** A missing flag would hide a loss and a stale one would invent it, so a failure is retried. */
  private void storeFlag() {
    boolean backlogged;
    synchronized (this) {
      queuedUpdate = null;
      if (!isFlagOutdated()) {
        return;
      }
      backlogged = isBacklogged();
      storedFlag = null;
    }
    try {
      if (backlogged) {
        flags.markBacklogged(process);
      } else {
        flags.clearBacklogged(process);
      }
      synchronized (this) {
        storedFlag = backlogged;
      }
    } catch (IOException | RuntimeException | Error e) {
      LoggerFactory.getLogger(WriteBacklog.class)
          .error("Tallow cannot update the backlog flag of {} and will retry", process, e);
    }
  }
}
