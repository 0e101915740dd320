package dev.tallow.common.link;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the link among agents by granting credit for bytes. A token bucket enforces {@code
 * link.bandwidth}, and a {@link DeliveryWindow} follows the real link. Every server runs an
 * arbiter, and agents report to the same one among those they reach. Its state is only a few
 * hundred milliseconds of credit, so another arbiter takes over without a handover. Arbiters that
 * are active at once divide the budget through a {@link GrantRateExchange}. Thread-safe.
 */
public final class LinkArbiter {
  /** Fulls get at least one byte in this many while log is waiting. */
  private static final int FULL_SHARE_DIVISOR = 50;

  /**
   * The budget that a byte of a full takes beside log, on a link that has recently queued. The
   * budget omits the headers of TCP and IP, so at the link's nominal rate a full would keep a queue
   * ahead of every frame.
   */
  private static final double FULL_COST_BESIDE_LOG = 1.08;

  private static final long LOG_ACTIVITY_MILLIS = 2000;
  private static final long QUEUE_RETENTION_MILLIS = 120_000;

  static final long PEER_RATE_LIFETIME_MILLIS = 3000;

  private static final long REPORT_LIFETIME_MILLIS = 2000;
  private static final long BURST_MILLIS = 100;
  private static final long MIN_GRANT_BYTES = 8 << 10;
  private static final int GRANTS_PER_SECOND = 200;

  private final InstantSource clock;
  private final DeliveryWindow window = new DeliveryWindow();

  /** Least recently served first, which breaks ties between equal ranks. */
  private final List<Sender> senders = new ArrayList<>();

  private double tokens;
  private long refillTime;
  private long fullDeficit;
  private long logGrantTime;
  private long queueTime;
  private long totalGrantedBytes;
  private List<Long> peerRates = List.of();
  private long peerRatesTime;

  /** Delivers an agent's cumulative credit in a lane. Must not block. */
  @FunctionalInterface
  public interface GrantListener {
    void onGrant(Lane lane, long grantedBytes);
  }

  /** One connection of an agent. */
  public static final class Sender {
    private final GrantListener listener;
    private final long[] grantedBytes = new long[Lane.values().length];
    private final long[] announcedBytes = new long[Lane.values().length];
    private SenderReport report = SenderReport.INITIAL;
    private long reportTime;

    public Sender(GrantListener listener) {
      this.listener = listener;
    }

    private long getUnspentBytes(Lane lane) {
      return Math.max(0, grantedBytes[lane.ordinal()] - report.getLane(lane).consumedBytes());
    }

    private long getOutstandingBytes() {
      return report.inFlightBytes() + getUnspentBytes(Lane.LOG) + getUnspentBytes(Lane.FULL);
    }

    /** Returns the best demand that the unspent credit does not cover. */
    private @Nullable Bid findBid(Lane lane) {
      long uncoveredBytes = -getUnspentBytes(lane);
      for (SenderReport.Demand demand : report.getLane(lane).demands()) {
        uncoveredBytes += demand.byteCount();
        if (uncoveredBytes > 0) {
          return new Bid(this, lane, demand.rank(), uncoveredBytes);
        }
      }
      return null;
    }

    private void announceGrants() {
      for (Lane lane : Lane.values()) {
        if (announcedBytes[lane.ordinal()] < grantedBytes[lane.ordinal()]) {
          announcedBytes[lane.ordinal()] = grantedBytes[lane.ordinal()];
          listener.onGrant(lane, grantedBytes[lane.ordinal()]);
        }
      }
    }
  }

  private record Bid(Sender sender, Lane lane, long rank, long byteCount) {}

  public LinkArbiter(InstantSource clock) {
    this.clock = clock;
  }

  /** Returns whether the report ends {@link #isIdle}, so that {@link #runOnce} is due. */
  public synchronized boolean recordReport(Sender sender, SenderReport report) {
    boolean wasIdle = isIdle();
    if (!senders.contains(sender)) {
      senders.add(sender);
    }
    tokens -= report.unscheduledBytes();
    sender.report = report;
    window.recordDelivery(
        report.deliveredBytes(),
        report.roundTripMillis(),
        senders.stream().allMatch(each -> each.getOutstandingBytes() == 0));
    sender.reportTime = clock.millis();
    return wasIdle && !isIdle();
  }

  /** Whether no agent has bytes that wait for credit or for a connection. */
  public synchronized boolean isIdle() {
    return senders.stream()
        .map(sender -> sender.report)
        .allMatch(
            report -> report.lanes().values().stream().allMatch(lane -> lane.demands().isEmpty()));
  }

  /** Frees the credit of a connection that closed. */
  public synchronized void removeSender(Sender sender) {
    senders.remove(sender);
  }

  synchronized long getGrantedBytes() {
    return totalGrantedBytes;
  }

  /** {@code rates} has the bytes per second of each other active arbiter. */
  synchronized void setPeerRates(List<Long> rates) {
    peerRates = rates;
    peerRatesTime = clock.millis();
  }

  /** Returns what the other arbiters leave of {@code budget}, and at least an equal share. */
  private long computeShare(long budget, long now) {
    if (Math.abs(now - peerRatesTime) > PEER_RATE_LIFETIME_MILLIS) {
      return budget;
    }
    long unusedRate = budget - peerRates.stream().mapToLong(Long::longValue).sum();
    return Math.max(unusedRate, budget / (peerRates.size() + 1));
  }

  /**
   * Grants as much as the budget and the window allow. Call it about every 10 ms, unless it is
   * idle.
   */
  public synchronized void runOnce() {
    long now = clock.millis();
    for (Sender sender : List.copyOf(senders)) {
      if (Math.abs(now - sender.reportTime) > REPORT_LIFETIME_MILLIS) {
        senders.remove(sender);
        window.recordSilence(sender.getOutstandingBytes());
      }
    }
    if (senders.isEmpty()) {
      window.advance(now, false);
      return;
    }
    long bandwidth = window.getPacingRate();
    long freeBytes = window.getBytes();
    for (Sender sender : senders) {
      bandwidth = Math.min(bandwidth, computeShare(sender.report.bandwidth(), now));
      freeBytes -= sender.getOutstandingBytes();
    }
    tokens += (double) bandwidth * Math.max(0, now - refillTime) / 1000;
    tokens = Math.min(tokens, (double) bandwidth * BURST_MILLIS / 1000);
    refillTime = now;

    long quantum =
        Math.max(MIN_GRANT_BYTES, Math.min(bandwidth, window.getRate()) / GRANTS_PER_SECOND);
    Bid bid = selectBid();
    for (; bid != null && tokens > 0 && freeBytes > 0; bid = selectBid()) {
      long byteCount = Math.min(quantum, bid.byteCount());
      grant(bid, byteCount, now);
      freeBytes -= byteCount;
    }
    if (bid != null && freeBytes <= 0) {
      window.recordWindowFull();
    }
    window.advance(now, bid != null);
    senders.forEach(Sender::announceGrants);
  }

  private void grant(Bid bid, long byteCount, long now) {
    bid.sender().grantedBytes[bid.lane().ordinal()] += byteCount;
    logGrantTime = bid.lane() == Lane.LOG ? now : logGrantTime;
    queueTime = window.isQueueing() ? now : queueTime;
    boolean delaysLog =
        bid.lane() == Lane.FULL
            && Math.abs(now - logGrantTime) < LOG_ACTIVITY_MILLIS
            && Math.abs(now - queueTime) < QUEUE_RETENTION_MILLIS;
    tokens -= byteCount * (delaysLog ? FULL_COST_BESIDE_LOG : 1);
    totalGrantedBytes += byteCount;
    fullDeficit += bid.lane() == Lane.LOG ? byteCount : -byteCount * (FULL_SHARE_DIVISOR - 1);
    senders.remove(bid.sender());
    senders.add(bid.sender());
  }

  private @Nullable Bid selectBid() {
    Bid log = findBestBid(Lane.LOG);
    Bid full = findBestBid(Lane.FULL);
    // Fulls on other connections would compete for the link with log that waits for its own.
    if (log == null
        && senders.stream().anyMatch(sender -> sender.report.getLane(Lane.LOG).isBlocked())) {
      return fullDeficit > 0 ? full : null;
    }
    // The share is owed only for time in which both lanes wait.
    if (log == null) {
      fullDeficit = Math.max(fullDeficit, 0);
      return full;
    }
    if (full == null) {
      fullDeficit = Math.min(fullDeficit, 0);
      return log;
    }
    return fullDeficit > 0 ? full : log;
  }

  private @Nullable Bid findBestBid(Lane lane) {
    Bid best = null;
    for (Sender sender : senders) {
      Bid bid = sender.findBid(lane);
      if (bid != null && (best == null || bid.rank() < best.rank())) {
        best = bid;
      }
    }
    return best;
  }
}
