package dev.tallow.bench.link;

import com.google.common.primitives.Ints;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.QueuedLog;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.Cell;
import dev.tallow.common.store.Checksums;
import dev.tallow.rpc.link.LinkSender;
import dev.tallow.rpc.link.Request;
import dev.tallow.source.ship.Shipper;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One agent's share of a backlog that outlasts the measurement. Like a shipper, it takes the
 * smallest tenant first, and holds parts in three quarters of {@code link.send-buffer}.
 */
final class BacklogLoad {
  private static final int PART_BYTES = 8 << 20;

  private static final Duration OUTAGE = Duration.ofHours(36);
  private static final double BACKLOG_MARGIN = 1.2;
  private static final long PROBE_INTERVAL_MILLIS = 100;

  private final LinkSender sender;
  private final Priorities priorities;
  private final LoadOptions options;
  private final TrafficClass trafficClass;
  private final Semaphore bufferBytes;
  private final byte[] content;

  private final AtomicLong failedCount = new AtomicLong();
  private final AtomicLong requestCount = new AtomicLong();
  private final AtomicLong maxControlMillis = new AtomicLong();

  /**
   * What one sending process measured.
   *
   * @param failedRequestCount includes the warm-up
   * @param maxControlMillis the longest time from a small request to its response
   * @param passMillis for each pass of the live log, the time until its last receipt
   */
  record Result(
      double goodputMbps,
      long failedRequestCount,
      long maxControlMillis,
      double cpuCores,
      int connectionCount,
      List<Long> passMillis) {}

  BacklogLoad(
      LinkSender sender,
      Priorities priorities,
      Settings settings,
      LoadOptions options,
      TrafficClass trafficClass) {
    this.sender = sender;
    this.priorities = priorities;
    this.options = options;
    this.trafficClass = trafficClass;
    content = new byte[PART_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    bufferBytes =
        new Semaphore(
            Ints.saturatedCast(
                content.length + Shipper.computeLookaheadBytes(settings, InstantSource.system())));
  }

  /**
   * Sends the backlogs of the tenants whose index is {@code agentIndex} modulo {@code agentCount}.
   */
  void sendBacklogs(int agentIndex, int agentCount) throws InterruptedException {
    double totalBytes =
        options.linkMbps * 125_000 * (options.warmUpSeconds + options.seconds) * BACKLOG_MARGIN;
    int tenantCount = Math.min(options.tenantCount, options.backlogTenantCount);
    for (int index = tenantCount - 1; index >= 0; index--) {
      if (index % agentCount == agentIndex) {
        sendBacklog(
            "tenant" + index, (long) (totalBytes * LoadOptions.computeShare(index, tenantCount)));
      }
    }
  }

  /** Sends this agent's chunks of one endless full, each to any server. */
  void sendFull(long bufferSize) throws InterruptedException {
    Semaphore chunks = new Semaphore(Ints.saturatedCast(Math.max(1, bufferSize / PART_BYTES)));
    while (true) {
      chunks.acquire();
      sendRequest("full", UUID.randomUUID().toString(), trafficClass, content)
          .whenComplete((ignored, failure) -> chunks.release());
    }
  }

  private void sendBacklog(String tenant, long backlogBytes) throws InterruptedException {
    long now = System.currentTimeMillis();
    priorities.setBacklog(
        tenant,
        new QueuedLog(List.of(new QueuedLog.Range(now - OUTAGE.toMillis(), now, backlogBytes)), 0));
    for (long unsentBytes = backlogBytes; unsentBytes > 0; unsentBytes -= content.length) {
      byte[] part =
          unsentBytes < content.length ? Arrays.copyOf(content, (int) unsentBytes) : content;
      bufferBytes.acquire(part.length);

      sendRequest(tenant, tenant, trafficClass, part)
          .whenComplete((ignored, failure) -> bufferBytes.release(part.length));
    }
  }

  CompletableFuture<byte[]> sendRequest(
      String tenant, String routingKey, TrafficClass type, byte[] payload) {
    byte[] header =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(Checksums.compute(payload))
            .putLong(requestCount.incrementAndGet())
            .array();
    return sender
        .send(tenant, routingKey, type, new Request(type.getLane().name(), header, payload))
        .whenComplete((response, failure) -> failedCount.addAndGet(failure == null ? 0 : 1));
  }

  /** Waits for the warm-up, then measures while it sends small requests. */
  Result measureGoodput(long startTime, @Nullable LiveLoad live) throws InterruptedException {
    TimeUnit.MILLISECONDS.sleep(
        startTime + options.warmUpSeconds * 1000L - System.currentTimeMillis());
    long startBytes = sender.getTotals().acknowledgedBytes();
    long startCpuMillis = getCpuMillis();
    long end = startTime + (options.warmUpSeconds + options.seconds) * 1000L;
    for (long now = System.currentTimeMillis(); now < end; now = System.currentTimeMillis()) {
      long sendTime = now;
      sendRequest("probe" + now, "probe" + now, TrafficClass.CONTROL, Cell.EMPTY)
          .thenRun(
              () ->
                  maxControlMillis.accumulateAndGet(
                      System.currentTimeMillis() - sendTime, Math::max));
      Thread.sleep(Math.min(PROBE_INTERVAL_MILLIS, end - now));
    }
    return new Result(
        options.computeMbps(sender.getTotals().acknowledgedBytes() - startBytes),
        failedCount.get(),
        maxControlMillis.get(),
        (getCpuMillis() - startCpuMillis) / 1000.0 / options.seconds,
        sender.getTotals().connectionCount(),
        live == null ? List.of() : live.listPassMillis());
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
