package dev.tallow.source.ship;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.model.TenantId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Packs the frames of many tenants into few requests. A request has the rank of its best tenant,
 * and is small, so the others overtake little. Thread-safe.
 */
final class FrameBatcher {
  private static final long MAX_REQUEST_BYTES = 256 << 10;

  /** A request of several frames occupies the link for at most this fraction of a second. */
  private static final int MIN_REQUESTS_PER_SECOND = 20;

  private final LogTransport transport;
  private final Priorities priorities;
  private final Runnable frameListener;
  private final Queue<Pending> submitted = new ConcurrentLinkedQueue<>();

  private record Pending(
      TenantId tenant, LogFrame frame, long rank, CompletableFuture<FrameReceipt> receipt) {}

  /** {@code frameListener} must cause a call of {@link #sendFrames}. */
  FrameBatcher(LogTransport transport, Priorities priorities, Runnable frameListener) {
    this.transport = transport;
    this.priorities = priorities;
    this.frameListener = frameListener;
  }

  /** A failed result, or the status {@code BUSY}, means that the frame must be sent again. */
  CompletableFuture<FrameReceipt> submitFrame(TenantId tenant, LogFrame frame) {
    Pending pending =
        new Pending(tenant, frame, priorities.getLogRank(tenant.name()), new CompletableFuture<>());
    submitted.add(pending);
    frameListener.run();
    return pending.receipt();
  }

  /** Sends the submitted frames, without blocking. */
  void sendFrames() {
    Map<TenantId, Pending> unsent = new TreeMap<>();
    for (Pending pending = submitted.poll(); pending != null; pending = submitted.poll()) {
      // A request has at most one frame of a tenant.
      if (unsent.containsKey(pending.tenant())) {
        sendRequests(unsent);
        unsent = new TreeMap<>();
      }
      unsent.put(pending.tenant(), pending);
    }
    if (!unsent.isEmpty()) {
      sendRequests(unsent);
    }
  }

  private void sendRequests(Map<TenantId, Pending> unsent) {
    long maxBytes = Math.min(MAX_REQUEST_BYTES, priorities.getLinkRate() / MIN_REQUESTS_PER_SECOND);
    List<TenantId> ranked =
        unsent.values().stream()
            .sorted(Comparator.comparingLong(Pending::rank))
            .map(Pending::tenant)
            .toList();
    for (List<TenantId> group : transport.groupByServer(ranked)) {
      List<Pending> batch = new ArrayList<>();
      long byteCount = 0;
      for (TenantId tenant : group) {
        Pending pending = Objects.requireNonNull(unsent.remove(tenant));
        int length = pending.frame().getContent().length;
        if (!batch.isEmpty() && byteCount + length > maxBytes) {
          sendBatch(batch);
          batch = new ArrayList<>();
          byteCount = 0;
        }
        batch.add(pending);
        byteCount += length;
      }
      sendBatch(batch);
    }
    for (Pending pending : unsent.values()) {
      pending.receipt().completeExceptionally(new LinkDownException("no server is reachable"));
    }
  }

  private void sendBatch(List<Pending> batch) {
    Map<TenantId, LogFrame> frames = new LinkedHashMap<>();
    batch.forEach(pending -> frames.put(pending.tenant(), pending.frame()));
    transport
        .sendFrames(frames)
        .whenComplete(
            (receipts, failure) -> {
              for (Pending pending : batch) {
                if (failure == null) {
                  pending
                      .receipt()
                      .complete(receipts.getOrDefault(pending.tenant(), FrameReceipt.BUSY));
                } else {
                  pending.receipt().completeExceptionally(failure);
                }
              }
            });
  }
}
