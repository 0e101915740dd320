package dev.tallow.bench.link;

import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.QueuedLog;
import dev.tallow.common.link.TrafficClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One agent's share of the live log: a burst of frames after each capture pass. Like a shipper, it
 * keeps two frames of a tenant in flight, and joins the passes that wait for them.
 */
final class LiveLoad {
  private static final long PASS_MILLIS = 750;
  private static final int MAX_IN_FLIGHT_COUNT = 2;
  private static final int MAX_FRAME_BYTES = 24 << 20;

  /** A tenant's bytes in one pass differ from their mean by up to this fraction. */
  private static final double SIZE_VARIATION = 0.4;

  private final BacklogLoad requests;
  private final Priorities priorities;
  private final LoadOptions options;
  private final long startTime;
  private final List<Tenant> tenants = new ArrayList<>();
  private final byte[] content = new byte[MAX_FRAME_BYTES];

  /** For each pass, the time of the last receipt, and the number of tenants without one. */
  private final long[] receiptTimes;

  private final int[] unconfirmedCounts;

  private static final class Tenant {
    final String name;
    final double meanBytes;
    final List<Integer> passBytes = new ArrayList<>();
    int sentPassCount;
    int inFlightCount;
    long unconfirmedBytes;

    Tenant(String name, double meanBytes) {
      this.name = name;
      this.meanBytes = meanBytes;
    }
  }

  /** Takes the tenants whose index is {@code agentIndex} modulo {@code agentCount}. */
  LiveLoad(
      BacklogLoad requests,
      Priorities priorities,
      LoadOptions options,
      long startTime,
      int agentIndex,
      int agentCount) {
    this.requests = requests;
    this.priorities = priorities;
    this.options = options;
    this.startTime = startTime;
    double passBytes = options.liveMbps * 125 * PASS_MILLIS;
    IntStream.range(0, options.tenantCount)
        .filter(index -> index % agentCount == agentIndex)
        .forEach(
            index ->
                tenants.add(
                    new Tenant(
                        "live" + index,
                        passBytes * LoadOptions.computeShare(index, options.tenantCount))));
    Collections.reverse(tenants);
    new Random(agentIndex).nextBytes(content);
    receiptTimes = new long[(int) ((options.warmUpSeconds + options.seconds) * 1000 / PASS_MILLIS)];
    unconfirmedCounts = new int[receiptTimes.length];
    Arrays.fill(unconfirmedCounts, tenants.size());
  }

  void sendPasses() throws InterruptedException {
    Random random = new Random(Arrays.hashCode(content));
    for (int passIndex = 0; passIndex < receiptTimes.length; passIndex++) {
      TimeUnit.MILLISECONDS.sleep(getPassTime(passIndex) - System.currentTimeMillis());
      for (Tenant tenant : tenants) {
        double byteCount = tenant.meanBytes * (1 + SIZE_VARIATION * random.nextDouble(-1, 1));
        addPass(tenant, (int) Math.min(MAX_FRAME_BYTES, Math.ceil(byteCount)));
      }
    }
  }

  private long getPassTime(int passIndex) {
    return startTime + passIndex * PASS_MILLIS;
  }

  private synchronized void addPass(Tenant tenant, int byteCount) {
    tenant.passBytes.add(byteCount);
    tenant.unconfirmedBytes += byteCount;
    sendFrame(tenant);
  }

  private void sendFrame(Tenant tenant) {
    long now = System.currentTimeMillis();
    priorities.setBacklog(
        tenant.name,
        new QueuedLog(List.of(new QueuedLog.Range(now, now, tenant.unconfirmedBytes)), 0));
    int firstPassIndex = tenant.sentPassCount;
    if (tenant.inFlightCount == MAX_IN_FLIGHT_COUNT || firstPassIndex == tenant.passBytes.size()) {
      return;
    }
    int byteCount = 0;
    while (tenant.sentPassCount < tenant.passBytes.size()
        && byteCount + tenant.passBytes.get(tenant.sentPassCount) <= MAX_FRAME_BYTES) {
      byteCount += tenant.passBytes.get(tenant.sentPassCount++);
    }
    int endPassIndex = tenant.sentPassCount;
    byte[] frame = Arrays.copyOf(content, byteCount);
    tenant.inFlightCount++;
    requests
        .sendRequest(tenant.name, tenant.name, TrafficClass.LIVE_LOG, frame)
        .whenComplete(
            (ignored, failure) ->
                recordReceipt(tenant, firstPassIndex, endPassIndex, frame.length));
  }

  private synchronized void recordReceipt(
      Tenant tenant, int firstPassIndex, int endPassIndex, int byteCount) {
    for (int passIndex = firstPassIndex; passIndex < endPassIndex; passIndex++) {
      receiptTimes[passIndex] = System.currentTimeMillis();
      unconfirmedCounts[passIndex]--;
    }
    tenant.inFlightCount--;
    tenant.unconfirmedBytes -= byteCount;
    sendFrame(tenant);
    notifyAll();
  }

  /** Waits for all receipts, and returns each measured pass's time until its last one. */
  synchronized List<Long> listPassMillis() throws InterruptedException {
    while (Arrays.stream(unconfirmedCounts).anyMatch(count -> count > 0)) {
      wait();
    }
    return IntStream.range((int) (options.warmUpSeconds * 1000 / PASS_MILLIS), receiptTimes.length)
        .mapToObj(passIndex -> Math.max(0, receiptTimes[passIndex] - getPassTime(passIndex)))
        .toList();
  }
}
