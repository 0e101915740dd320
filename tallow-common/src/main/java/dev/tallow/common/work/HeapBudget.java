package dev.tallow.common.work;

import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** A part of the heap that threads reserve before they use it, in order of arrival. Thread-safe. */
public final class HeapBudget {
  /** A smaller request waits for no other. */
  private static final long MIN_RESERVED_BYTES = 1 << 20;

  /** Bounds the key ranges that a server's standbys and restores write at once. */
  public static final HeapBudget RANGES = new HeapBudget(Runtime.getRuntime().maxMemory() / 2);

  /** Bounds the small key ranges of current standbys, hundreds of which resume after a stall. */
  public static final HeapBudget SHORT_STEPS = new HeapBudget(Runtime.getRuntime().maxMemory() / 4);

  /**
   * Bounds the raw blocks that a server's merges of log have open. Decoded, they take about twice
   * that, and the frames that folds have read take a sixteenth of the heap, so all stay under half.
   */
  public static final HeapBudget MERGES = new HeapBudget(Runtime.getRuntime().maxMemory() / 16 * 3);

  /**
   * Bounds the slices with a large WAL entry that sealing has read. A thread reserves from this
   * budget and the next two only in that order.
   */
  public static final HeapBudget SEALED_SLICES =
      new HeapBudget(Runtime.getRuntime().maxMemory() / 8);

  /** Bounds the large frames of slices that sealing has decompressed. */
  public static final HeapBudget SEALED_FRAMES =
      new HeapBudget(Runtime.getRuntime().maxMemory() / 8);

  /** Bounds the cell objects of the wide rows that sealing sorts. */
  public static final HeapBudget SEALED_ROWS = new HeapBudget(Runtime.getRuntime().maxMemory() / 8);

  private final long capacityBytes;
  private final Lock lock = new ReentrantLock();
  private final Queue<Condition> waiters = new ArrayDeque<>();
  private long reservedBytes;

  /** The part of {@link #reservedBytes} from {@link #reserveLongLivedBytes}. */
  private long longLivedBytes;

  /** Returns its bytes to the budget when it is closed. */
  public interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  public HeapBudget(long byteCount) {
    capacityBytes = byteCount;
  }

  /**
   * Waits for {@code byteCount} bytes, or until only long-lived reservations remain. The calling
   * thread must hold no other reservation of this budget.
   */
  public Reservation reserveBytes(long byteCount) throws InterruptedIOException {
    return reserve(byteCount, false);
  }

  /**
   * As {@link #reserveBytes}, for a holder that may block on another site. No request waits for its
   * release, so the caller must bound the sum of such reservations.
   */
  public Reservation reserveLongLivedBytes(long byteCount) throws InterruptedIOException {
    return reserve(byteCount, true);
  }

  private Reservation reserve(long byteCount, boolean isLongLived) throws InterruptedIOException {
    if (byteCount < MIN_RESERVED_BYTES) {
      return () -> {};
    }
    long grantedBytes = Math.min(capacityBytes, byteCount);
    Condition waiter = lock.newCondition();
    lock.lock();
    try {
      waiters.add(waiter);
      while (!waiter.equals(waiters.peek())
          || (reservedBytes + grantedBytes > capacityBytes && reservedBytes > longLivedBytes)) {
        waiter.await();
      }
      addBytes(grantedBytes, isLongLived);
      return () -> addBytes(-grantedBytes, isLongLived);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "interrupted while waiting for " + byteCount + " bytes of heap");
    } finally {
      waiters.remove(waiter);
      signalFirstWaiter();
      lock.unlock();
    }
  }

  private void addBytes(long byteCount, boolean isLongLived) {
    lock.lock();
    try {
      reservedBytes += byteCount;
      longLivedBytes += isLongLived ? byteCount : 0;
      signalFirstWaiter();
    } finally {
      lock.unlock();
    }
  }

  private void signalFirstWaiter() {
    Condition first = waiters.peek();
    if (first != null) {
      first.signal();
    }
  }
}
