package dev.tallow.remote.full;

import java.io.Closeable;
import java.util.concurrent.Semaphore;

/**
 * Limits the fulls of promoted copies that one server has open, in the order of their arrival.
 * Large ones, which last for hours, cannot take every slot. Thread-safe.
 */
public final class PromotedFullSlots {
  static final long LARGE_TENANT_BYTES = 1L << 30;
  static final int LARGE_SLOT_COUNT = LocalFullWriter.MAX_OPEN_FULLS * 3 / 4;

  private final Semaphore slots = new Semaphore(LocalFullWriter.MAX_OPEN_FULLS, true);
  private final Semaphore largeSlots = new Semaphore(LARGE_SLOT_COUNT, true);

  /** Waits for a slot, which closing the result releases. */
  public Closeable acquireSlot(long tenantBytes) throws InterruptedException {
    if (tenantBytes < LARGE_TENANT_BYTES) {
      slots.acquire();
      return slots::release;
    }
    largeSlots.acquire();
    try {
      slots.acquire();
    } catch (InterruptedException e) {
      largeSlots.release();
      throw e;
    }
    return () -> {
      slots.release();
      largeSlots.release();
    };
  }
}
