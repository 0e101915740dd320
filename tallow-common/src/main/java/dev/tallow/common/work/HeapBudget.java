package dev.tallow.common.work;

import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/** A part of the heap that threads reserve before they use it, in order of arrival. Thread-safe. */
public final class HeapBudget {
  private static final int BYTES_PER_PERMIT = 1 << 20;

  /** Bounds the key ranges that a server's standbys and restores write at once. */
  public static final HeapBudget RANGES = new HeapBudget(Runtime.getRuntime().maxMemory() / 2);

  private final int permitCount;
  private final Semaphore permits;

  /** Returns its bytes to the budget when it is closed. */
  public interface Reservation extends AutoCloseable {
    @Override
    void close();
  }

  public HeapBudget(long byteCount) {
    permitCount = Math.toIntExact(byteCount / BYTES_PER_PERMIT);
    permits = new Semaphore(permitCount, true);
  }

  /**
   * Waits for {@code byteCount} bytes, or for the whole budget if that is less. The calling thread
   * must hold no other reservation of this budget.
   */
  public Reservation reserveBytes(long byteCount) throws InterruptedIOException {
    int count = (int) Math.min(permitCount, byteCount / BYTES_PER_PERMIT);
    try {
      // A fair semaphore queues even a request for no permit.
      if (count > 0) {
        permits.acquire(count);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "interrupted while waiting for " + byteCount + " bytes of heap");
    }
    return () -> permits.release(count);
  }
}
