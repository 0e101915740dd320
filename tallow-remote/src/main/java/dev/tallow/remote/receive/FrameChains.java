package dev.tallow.remote.receive;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.model.TenantId;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Holds a frame back until the frame that it continues is durable, because a group commit takes one
 * frame per tenant. This only saves a retransmission: the group log checks every frame's start.
 * Thread-safe.
 */
final class FrameChains {
  /** By tenant, a submitted frame that has neither a receipt nor a successor. */
  private final Map<TenantId, Submitted> openFrames = new ConcurrentHashMap<>();

  private record Submitted(long to, CompletableFuture<FrameReceipt> receipt) {}

  /** Runs {@code submission} for {@code frame}, now or at its predecessor's receipt. */
  CompletableFuture<FrameReceipt> submitInOrder(
      TenantId tenant, LogFrame frame, Supplier<CompletableFuture<FrameReceipt>> submission) {
    if (frame.isIdle()) {
      return submission.get();
    }
    Submitted previous = openFrames.get(tenant);
    if (previous == null
        || previous.to() != frame.getFrom()
        || !openFrames.remove(tenant, previous)) {
      return trackFrame(tenant, frame, submission.get());
    }
    return previous
        .receipt()
        .thenCompose(
            receipt ->
                receipt.status() == FrameReceipt.Status.DURABLE
                    ? trackFrame(tenant, frame, submission.get())
                    : CompletableFuture.completedFuture(FrameReceipt.BUSY));
  }

  private CompletableFuture<FrameReceipt> trackFrame(
      TenantId tenant, LogFrame frame, CompletableFuture<FrameReceipt> receipt) {
    if (receipt.isDone()) {
      return receipt;
    }
    Submitted submitted = new Submitted(frame.getTo(), receipt);
    openFrames.put(tenant, submitted);
    return receipt.whenComplete((result, failure) -> openFrames.remove(tenant, submitted));
  }
}
