package dev.tallow.tests.simulation;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The frames that servers had received and not confirmed when the repository was replaced. The swap
 * can remove the pack of such a frame and leave its commit valid.
 */
final class UnconfirmedFrames {
  private final StoreSwap swap;
  private final Multimap<TenantId, Long> receivedEnds = HashMultimap.create();
  private final Map<TenantId, Long> confirmedEnds = new HashMap<>();

  UnconfirmedFrames(StoreSwap swap) {
    this.swap = swap;
  }

  /** Records a request, and returns {@code receipts}. */
  CompletableFuture<Map<TenantId, FrameReceipt>> trackRequest(
      Map<TenantId, LogFrame> frames, CompletableFuture<Map<TenantId, FrameReceipt>> receipts) {
    frames.forEach(
        (tenant, frame) -> {
          if (!swap.isDone() && !frame.isIdle()) {
            receivedEnds.put(tenant, frame.getTo());
            receipts.thenAccept(answers -> recordReceipt(tenant, frame, answers.get(tenant)));
          }
        });
    return receipts;
  }

  private void recordReceipt(TenantId tenant, LogFrame frame, FrameReceipt receipt) {
    if (!swap.isDone() && receipt.status() == FrameReceipt.Status.DURABLE) {
      confirmedEnds.merge(tenant, frame.getTo(), Math::max);
    }
  }

  /** Whether {@code gap} ends with such a frame, and follows every frame confirmed before it. */
  boolean explainsGap(TenantId tenant, Segment gap) {
    return swap.isDone()
        && receivedEnds.containsEntry(tenant, gap.to())
        && gap.from() >= confirmedEnds.getOrDefault(tenant, 0L);
  }
}
