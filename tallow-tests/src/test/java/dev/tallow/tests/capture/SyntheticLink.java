package dev.tallow.tests.capture;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** A remote site that stores nothing, and confirms each request after a fixed delay. */
final class SyntheticLink implements LogTransport {
  final AtomicLong rawBytes = new AtomicLong();
  final AtomicLong gapCount = new AtomicLong();
  private final Map<String, Long> logEnds = new ConcurrentHashMap<>();
  private final long receiptMillis;
  private volatile long stallEndTime;

  SyntheticLink(long receiptMillis) {
    this.receiptMillis = receiptMillis;
  }

  /** The link stays up, but confirms no request before {@code time}. */
  void stallUntil(long time) {
    stallEndTime = time;
  }

  /** Lists the time up to which each tenant is confirmed, in ascending order. */
  List<Long> listLogEnds() {
    return List.copyOf(logEnds.values()).stream().sorted().toList();
  }

  @Override
  public boolean isUp() {
    return true;
  }

  @Override
  public Collection<List<TenantId>> groupByServer(List<TenantId> tenants) {
    return List.of(tenants);
  }

  @Override
  public CompletableFuture<Shipment.Receipt> sendShipment(Shipment shipment, byte[] payload) {
    return replyLater(
        () -> {
          shipment.segments().forEach(segment -> appendSegment(shipment.tenant(), segment));
          return new Shipment.Receipt(logEnds.getOrDefault(shipment.tenant().name(), 0L), false);
        });
  }

  @Override
  public CompletableFuture<Map<TenantId, FrameReceipt>> sendFrames(Map<TenantId, LogFrame> frames) {
    return replyLater(
        () -> {
          Map<TenantId, FrameReceipt> receipts = new HashMap<>();
          frames.forEach(
              (tenant, frame) -> {
                appendSegment(tenant, frame.toSegment());
                receipts.put(tenant, new FrameReceipt(FrameReceipt.Status.DURABLE, frame.getTo()));
              });
          return receipts;
        });
  }

  @Override
  public CompletableFuture<?> sendIdleRanges(Map<TenantId, Segment> ranges) {
    return replyLater(
        () -> {
          ranges.forEach(this::appendSegment);
          return true;
        });
  }

  private void appendSegment(TenantId tenant, Segment segment) {
    rawBytes.addAndGet(segment.getRawBytes());
    gapCount.addAndGet(segment.gap() == null ? 0 : 1);
    logEnds.merge(tenant.name(), segment.to(), Math::max);
  }

  private <T> CompletableFuture<T> replyLater(Supplier<T> reply) {
    long delayMillis = receiptMillis + Math.max(0, stallEndTime - System.currentTimeMillis());
    return CompletableFuture.supplyAsync(
        reply,
        CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS, Runnable::run));
  }
}
