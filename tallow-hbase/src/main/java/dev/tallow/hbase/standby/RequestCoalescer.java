package dev.tallow.hbase.standby;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tallow.common.store.IoFutures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Sends the items of many threads to one destination in few requests: those that arrive during a
 * request share the next one. A slower destination thus gets larger requests, and no more of them.
 * Each item is sent once. Thread-safe.
 */
final class RequestCoalescer<I, R> {
  /** This much pays for a request of its own, which then runs beside the others. */
  private static final int FULL_REQUEST_BYTES = 1 << 20;

  /**
   * A request ends with the item that reaches this size. For each of its reports to the master, a
   * RegionServer formats all running requests as text.
   */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final int MAX_PARTIAL_REQUEST_COUNT = 2;

  /** Full requests beyond this many would only wait for the destination's handlers. */
  private static final int MAX_FULL_REQUEST_COUNT = 4;

  /** After this time an item no longer waits for a single slow request. */
  private static final long MAX_DELAY_MILLIS = 50;

  /** Once no request has started for this time, the running ones may be blocked by their items. */
  private static final long STALL_MILLIS = 2_000;

  /** Has at most a thread for each waiting item; idle threads exit. */
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("standby-request-%d").build());

  private final IoFutures.Mapper<List<I>, List<R>> sender;
  private final Deque<Pending> queue = new ArrayDeque<>();
  private long queuedBytes;
  private int senderCount;
  private long lastStartNanos;

  /** One item until its reply. */
  final class Pending {
    private final I item;
    private final int byteCount;
    private final CompletableFuture<R> reply = new CompletableFuture<>();

    private boolean isQueued = true;

    private Pending(I item, int byteCount) {
      this.byteCount = byteCount;
      this.item = item;
    }

    /** Throws the failure of the item's request. */
    R waitForReply() throws IOException {
      long timeoutMillis = MAX_DELAY_MILLIS;
      while (!IoFutures.waitForCompletion(reply, timeoutMillis) && startSenderIfQueued(this)) {
        timeoutMillis = STALL_MILLIS;
      }
      return IoFutures.getResult(reply);
    }
  }

  /** {@code sender} makes one request, and returns a reply for each item in order. */
  RequestCoalescer(IoFutures.Mapper<List<I>, List<R>> sender) {
    this.sender = sender;
  }

  /** Queues {@code item}, which is sent with the next call of {@link #flushItems} at the latest. */
  synchronized Pending addItem(I item, int byteCount) {
    Pending pending = new Pending(item, byteCount);
    queue.add(pending);
    queuedBytes += byteCount;
    if (queuedBytes >= FULL_REQUEST_BYTES && senderCount < MAX_FULL_REQUEST_COUNT) {
      startSender();
    }
    return pending;
  }

  /** Sends the queued items now, or after the running request. */
  synchronized void flushItems() {
    if (senderCount == 0 && !queue.isEmpty()) {
      startSender();
    }
  }

  R sendItem(I item, int byteCount) throws IOException {
    Pending pending = addItem(item, byteCount);
    flushItems();
    return pending.waitForReply();
  }

  /** Returns whether {@code pending} is still queued. */
  private synchronized boolean startSenderIfQueued(Pending pending) {
    long idleMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastStartNanos);
    if (pending.isQueued
        && (senderCount < MAX_PARTIAL_REQUEST_COUNT || idleMillis >= STALL_MILLIS)) {
      startSender();
    }
    return pending.isQueued;
  }

  private synchronized void startSender() {
    List<Pending> first = takeItems();
    senderCount++;
    EXECUTOR.execute(
        () -> {
          for (List<Pending> batch = first; !batch.isEmpty(); batch = takeItemsOrEnd()) {
            sendBatch(batch);
          }
        });
  }

  private synchronized List<Pending> takeItems() {
    List<Pending> batch = new ArrayList<>();
    long byteCount = 0;
    while (!queue.isEmpty() && byteCount < MAX_REQUEST_BYTES) {
      Pending pending = queue.remove();
      pending.isQueued = false;
      byteCount += pending.byteCount;
      batch.add(pending);
    }
    queuedBytes -= byteCount;
    lastStartNanos = System.nanoTime();
    return batch;
  }

  private synchronized List<Pending> takeItemsOrEnd() {
    int maxSenderCount =
        queuedBytes >= FULL_REQUEST_BYTES ? MAX_FULL_REQUEST_COUNT : MAX_PARTIAL_REQUEST_COUNT;
    if (queue.isEmpty() || senderCount > maxSenderCount) {
      senderCount--;
      return List.of();
    }
    return takeItems();
  }

  private void sendBatch(List<Pending> batch) {
    try {
      List<R> replies = sender.apply(batch.stream().map(pending -> pending.item).toList());
      for (int index = 0; index < batch.size(); index++) {
        batch.get(index).reply.complete(replies.get(index));
      }
    } catch (IOException | RuntimeException | Error e) {
      batch.forEach(pending -> pending.reply.completeExceptionally(e));
    }
  }
}
