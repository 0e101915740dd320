package dev.tallow.devcluster;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** One direction of the link: a first-in, first-out queue that all connections share. */
public final class Bottleneck {
  static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long CHUNK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MIN_CHUNK_BYTES = 1460;

  private final AtomicLong deliveredBytes = new AtomicLong();
  private volatile double connectionBytesPerNano = Double.POSITIVE_INFINITY;
  private boolean up;
  private double bytesPerNano = 1;
  private long delayNanos;
  private long idleAtNanos = System.nanoTime();

  public synchronized void configure(boolean isUp, double mbps, long rttMs) {
    up = isUp;
    bytesPerNano = mbps / 8000;
    delayNanos = TimeUnit.MILLISECONDS.toNanos(rttMs) / 2;
    notifyAll();
  }

  /** Limits each connection, as TCP's window does over a long round trip. */
  public void setConnectionMbps(double mbps) {
    connectionBytesPerNano = mbps / 8000;
  }

  /** Blocks until a connection may send, and returns when it may send after {@code byteCount}. */
  long paceConnection(int byteCount, long readyNanos) throws InterruptedException {
    sleepUntil(readyNanos);
    return Math.max(readyNanos, System.nanoTime() - CHUNK_NANOS)
        + (long) (byteCount / connectionBytesPerNano);
  }

  synchronized void waitUntilUp() throws InterruptedException {
    while (!up) {
      wait();
    }
  }

  synchronized int getChunkBytes() {
    return (int) Math.max(MIN_CHUNK_BYTES, Math.min(MAX_CHUNK_BYTES, bytesPerNano * CHUNK_NANOS));
  }

  /** Returns how many chunks one connection needs in flight to fill the link. */
  synchronized int getWindowChunks() {
    return 64 + (int) (4 * bytesPerNano * (delayNanos + QUEUE_NANOS) / getChunkBytes());
  }

  /** Blocks until the queue has room for a chunk, and returns its arrival time in nanoseconds. */
  long enqueue(int byteCount) throws InterruptedException {
    long departure;
    long arrival;
    synchronized (this) {
      waitUntilUp();
      departure = Math.max(idleAtNanos, System.nanoTime()) + (long) (byteCount / bytesPerNano);
      idleAtNanos = departure;
      arrival = departure + delayNanos;
    }
    sleepUntil(departure - QUEUE_NANOS);
    return arrival;
  }

  /** Blocks until a chunk has arrived. An outage holds it back, as retransmission would. */
  void dequeue(int byteCount, long arrivalNanos) throws InterruptedException {
    sleepUntil(arrivalNanos);
    waitUntilUp();
    deliveredBytes.addAndGet(byteCount);
  }

  public long getDeliveredBytes() {
    return deliveredBytes.get();
  }

  private static void sleepUntil(long nanos) throws InterruptedException {
    while (nanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(nanos - System.nanoTime());
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
