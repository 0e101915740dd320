package dev.tallow.source.capture;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the heap that large WAL entries take in all capture passes and replays of a process. An
 * entry is atomic, so the byte limits of a pass apply only between entries. Thread-safe.
 */
final class LargeEntryBudget {
  /** The objects of the largest entry that HBase accepts by default can take half of this. */
  private static final long HEAP_BYTES_PER_DECODER = 2L << 30;

  static final LargeEntryBudget PROCESS =
      new LargeEntryBudget(Runtime.getRuntime().maxMemory(), PassReader.MAX_READ_TIME);

  private final Semaphore decoders;
  private final long maxEncodedBytes;
  private final Duration timeout;
  private long encodedBytes;

  /** A read waits up to {@code timeout} for admission. */
  LargeEntryBudget(long heapBytes, Duration timeout) {
    this.decoders = new Semaphore((int) Math.max(1, heapBytes / HEAP_BYTES_PER_DECODER), true);
    this.maxEncodedBytes = heapBytes / 8;
    this.timeout = timeout;
  }

  Pass openPass() {
    return new Pass(false);
  }

  /** A replay cannot end before an entry, so once it holds bytes, it needs no further space. */
  Pass openReplayPass() {
    return new Pass(true);
  }

  /** Counts the encoded reads of one pass until its batches are written. */
  final class Pass implements AutoCloseable {
    private final boolean isReplay;
    private long passBytes;
    private boolean closed;

    private Pass(boolean isReplay) {
      this.isReplay = isReplay;
    }

    /** Whether the encoded reads of all passes fill the budget. */
    boolean isBudgetFull() {
      synchronized (LargeEntryBudget.this) {
        return encodedBytes >= maxEncodedBytes;
      }
    }

    /** Whether a lease of this pass would wait for nothing but a decoder. */
    boolean hasSpace() {
      synchronized (LargeEntryBudget.this) {
        return !closed && !needsSpace();
      }
    }

    boolean hasRetainedBytes() {
      synchronized (LargeEntryBudget.this) {
        return passBytes > 0;
      }
    }

    private boolean needsSpace() {
      return isBudgetFull() && !(isReplay && hasRetainedBytes());
    }

    Lease openLease() {
      return new Lease(this);
    }

    /** A pass that holds bytes does not wait, because only the end of a pass frees any. */
    private boolean waitForSpace(long deadlineNanos) throws InterruptedException {
      synchronized (LargeEntryBudget.this) {
        while (needsSpace()) {
          long remainingNanos = deadlineNanos - System.nanoTime();
          if (passBytes > 0 || remainingNanos <= 0) {
            return false;
          }
          TimeUnit.NANOSECONDS.timedWait(LargeEntryBudget.this, remainingNanos);
        }
        return !closed;
      }
    }

    /** A read that has exceeded its timeout can outlive its pass, and is discarded. */
    private void addBytes(long byteCount) {
      synchronized (LargeEntryBudget.this) {
        if (!closed) {
          passBytes += byteCount;
          encodedBytes += byteCount;
        }
      }
    }

    @Override
    public void close() {
      synchronized (LargeEntryBudget.this) {
        addBytes(-passBytes);
        closed = true;
        LargeEntryBudget.this.notifyAll();
      }
    }
  }

  /** The admission of one read, from its first large entry until it is encoded. Not thread-safe. */
  final class Lease implements WalSource.Admission, AutoCloseable {
    private final Pass pass;
    private boolean requested;
    private boolean admitted;

    private Lease(Pass pass) {
      this.pass = pass;
    }

    @Override
    public boolean admitLargeEntry() {
      if (!requested) {
        requested = true;
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
          // A read that waited for space with a permit would delay the passes that can free some.
          while (!admitted
              && pass.waitForSpace(deadlineNanos)
              && decoders.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)) {
            admitted = pass.waitForSpace(System.nanoTime());
            if (!admitted) {
              decoders.release();
            }
          }
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
      }
      return admitted;
    }

    /** Whether the read has stopped before a large entry. */
    boolean isRefused() {
      return requested && !admitted;
    }

    /** Counts the result of a read that has a large entry. */
    void retainBytes(long byteCount) {
      if (admitted) {
        pass.addBytes(byteCount);
      }
    }

    @Override
    public void close() {
      if (admitted) {
        decoders.release();
      }
    }
  }
}
