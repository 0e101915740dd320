package dev.tallow.common.link;

import com.google.common.primitives.Longs;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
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
  private static final double FULL_COST_BESIDE_LOG = 1.07;

  /** The same for live log, which then leaves at exactly the rate of 1,500-byte packets. */
  private static final double LIVE_LOG_COST = 1.04;

  /** An agent whose round trips are delayed for this long has a queue in the network. */
  private static final long MIN_QUEUE_MILLIS = 90;

  /** This much of a delay that all agents see is not an agent's own queue. */
  private static final long MAX_SHARED_DELAY_MILLIS = 22;

  /** Just after a grant, an agent's recent rate exceeds its mean by about this factor. */
  private static final double SHARE_MARGIN = 1.2;

  /** Live log that needs longer than this at its agent's share is not limited to that share. */
  private static final long MAX_SHARE_DELAY_MILLIS = 600;

  private static final long LOG_ACTIVITY_MILLIS = 2000;
  private static final long QUEUE_RETENTION_MILLIS = 120_000;

  static final long PEER_RATE_LIFETIME_MILLIS = 3000;

  private static final long REPORT_LIFETIME_MILLIS = 2000;
  private static final long BURST_MILLIS = 100;
  private static final long MIN_GRANT_BYTES = 8 << 10;
  private static final int GRANTS_PER_SECOND = 200;

  /** On a fast link, a grant is divided among agents, as long as each part fills a slice. */
  private static final int MAX_GRANT_DIVISOR = 8;

  private static final long SLICE_BYTES = 64 << 10;

  /** The burst with which live log starts, and that of a full which would delay log. */
  private static final long PACED_BURST_MILLIS = 20;

  /** A rank within one part in this many of the best rank ties with it. */
  private static final int TIE_DIVISOR = 4;

  private static final Duration GRANT_DECAY = Duration.ofMillis(30);

  /** The range of link time within which an agent's demand for live log is its weight. */
  private static final long MIN_WEIGHT_MILLIS = 10;

  private static final long MAX_WEIGHT_MILLIS = 100;

  private final InstantSource clock;
  private final DeliveryWindow window = new DeliveryWindow();
  private final InFlightTarget inFlightTarget = new InFlightTarget();

  /** Least recently served first, which breaks ties between equal ranks. */
  private final List<Sender> senders = new ArrayList<>();

  private double tokens;
  private boolean wasOutOfTokens;
  private long refillTime;
  private long fullDeficit;
  private long logGrantTime;
  private long liveDemandTime;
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
    private final RateMeter recentGrants = new RateMeter(GRANT_DECAY);
    private SenderReport report = SenderReport.INITIAL;
    private long reportTime;

    /** The last report whose round trip included no queue. */
    private long undelayedTime;

    private boolean hasOwnQueue;
    private long ownQueueTime;

    public Sender(GrantListener listener) {
      this.listener = listener;
    }

    private long getUnspentBytes(Lane lane) {
      return Math.max(0, grantedBytes[lane.ordinal()] - report.getLane(lane).consumedBytes());
    }

    /** Live log is granted in proportion to the demand, so that all agents finish together. */
    private long computeWeight(Bid bid) {
      if (!bid.isLive()) {
        return 1;
      }
      return Longs.constrainToRange(
          (sumLiveBytes() - getUnspentBytes(Lane.LOG)) * 1000 / Math.max(1, report.bandwidth()),
          MIN_WEIGHT_MILLIS,
          MAX_WEIGHT_MILLIS);
    }

    private long sumLiveBytes() {
      return report.getLane(Lane.LOG).demands().stream()
          .filter(demand -> Priorities.isLiveRank(demand.rank()))
          .mapToLong(SenderReport.Demand::byteCount)
          .sum();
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

  private record Bid(Sender sender, Lane lane, long rank, long byteCount) {
    boolean isLive() {
      return lane == Lane.LOG && Priorities.isLiveRank(rank);
    }
  }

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
    long now = clock.millis();
    // Where each host has its own queue, the other agents' round trips do not show this one's.
    if (!window.isDelayed(report.roundTripMillis())
        || Math.abs(now - sender.reportTime) > MIN_QUEUE_MILLIS) {
      sender.undelayedTime = now;
      sender.hasOwnQueue = false;
    } else if (now - sender.undelayedTime > MIN_QUEUE_MILLIS) {
      queueTime = now;
      // A short queue that all agents share follows each burst of log on a link with packet loss.
      sender.hasOwnQueue = window.isDelayed(report.roundTripMillis() - computeSharedDelayMillis());
      if (sender.hasOwnQueue) {
        sender.ownQueueTime = now;
        inFlightTarget.recordQueue(now);
      }
    }
    sender.reportTime = now;
    // Credit for an agent's backlog may cover its live log, which then needs no grant.
    liveDemandTime = sender.sumLiveBytes() > 0 ? now : liveDemandTime;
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
    quantum = Math.max(Math.min(quantum, SLICE_BYTES), quantum / MAX_GRANT_DIVISOR);
    Bid bid = selectBid(now);
    if (bid != null && (bid.isLive() ? !wasOutOfTokens : delaysLog(bid, now))) {
      tokens = Math.min(tokens, (double) bandwidth * PACED_BURST_MILLIS / 1000);
    }
    for (; bid != null && tokens > 0 && freeBytes > 0; bid = selectBid(now)) {
      long byteCount = Math.min(quantum, bid.byteCount());
      grant(bid, byteCount, now);
      freeBytes -= byteCount;
    }
    if (bid != null && freeBytes <= 0) {
      window.recordWindowFull();
    }
    wasOutOfTokens = tokens <= 0;
    window.advance(now, bid != null);
    senders.forEach(Sender::announceGrants);
  }

  private long findLeastRoundTripMillis() {
    return senders.stream().mapToLong(sender -> sender.report.roundTripMillis()).min().orElse(0);
  }

  private long computeSharedDelayMillis() {
    return Longs.constrainToRange(
        findLeastRoundTripMillis() - window.getBaseRoundTripMillis(), 0, MAX_SHARED_DELAY_MILLIS);
  }

  private boolean hasQueuedRecently(long now) {
    return Math.abs(now - queueTime) < QUEUE_RETENTION_MILLIS;
  }

  private boolean delaysLog(Bid bid, long now) {
    return bid.lane() == Lane.FULL
        && Math.abs(now - logGrantTime) < LOG_ACTIVITY_MILLIS
        && hasQueuedRecently(now);
  }

  /** Returns the budget that one byte of {@code bid} takes. */
  private double computeCost(Bid bid, long now) {
    if (bid.isLive()) {
      return hasQueuedRecently(now) ? LIVE_LOG_COST : 1;
    }
    if (delaysLog(bid, now)) {
      return FULL_COST_BESIDE_LOG * updateSlowdown(bid, now);
    }
    boolean delaysLiveLog =
        Math.abs(now - liveDemandTime) < LOG_ACTIVITY_MILLIS && hasQueuedRecently(now);
    return delaysLiveLog ? updateSlowdown(bid, now) : 1;
  }

  private double updateSlowdown(Bid bid, long now) {
    return inFlightTarget.updateSlowdown(
        bid.lane(),
        sumInFlightBytes(),
        bid.sender().report.bandwidth(),
        findLeastRoundTripMillis(),
        now);
  }

  private void grant(Bid bid, long byteCount, long now) {
    bid.sender().grantedBytes[bid.lane().ordinal()] += byteCount;
    logGrantTime = bid.lane() == Lane.LOG ? now : logGrantTime;
    queueTime = window.isQueueing() ? now : queueTime;
    tokens -= byteCount * computeCost(bid, now);
    totalGrantedBytes += byteCount;
    bid.sender().recentGrants.add(byteCount, now);
    fullDeficit += bid.lane() == Lane.LOG ? byteCount : -byteCount * (FULL_SHARE_DIVISOR - 1);
    senders.remove(bid.sender());
    senders.add(bid.sender());
  }

  private @Nullable Bid selectBid(long now) {
    Bid log = findBestBid(Lane.LOG, now);
    Bid full = findBestBid(Lane.FULL, now);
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

  private @Nullable Bid findBestBid(Lane lane, long now) {
    List<Bid> bids =
        senders.stream().flatMap(sender -> Stream.ofNullable(sender.findBid(lane))).toList();
    long fullCount =
        senders.stream()
            .filter(sender -> !sender.report.getLane(Lane.FULL).demands().isEmpty())
            .count();
    List<Bid> uncongested = bids.stream().filter(bid -> !isCongested(bid, fullCount, now)).toList();
    if (!uncongested.isEmpty() || lane == Lane.LOG) {
      bids = uncongested;
    }
    return bids.isEmpty() ? null : selectTiedBid(bids, now);
  }

  /**
   * Whether {@code bid} would lengthen a queue of its own agent. Where each host has one, the
   * network may give each of the {@code fullCount} hosts that send a full no more than an equal
   * share. Live log keeps to that only while it then crosses in time.
   */
  private boolean isCongested(Bid bid, long fullCount, long now) {
    Sender sender = bid.sender();
    if (bid.lane() == Lane.FULL
        && sender.hasOwnQueue
        && sender.report.inFlightBytes() * senders.size() > sumInFlightBytes()) {
      return true;
    }
    double shareRate = SHARE_MARGIN * sender.report.bandwidth() / Math.max(1, fullCount);
    return (bid.lane() == Lane.FULL || bid.isLive())
        && fullCount > 1
        && Math.abs(now - sender.ownQueueTime) < QUEUE_RETENTION_MILLIS
        && sender.sumLiveBytes() < shareRate * MAX_SHARE_DELAY_MILLIS / 1000
        && sender.recentGrants.getBytesPerSecond(now) > shareRate;
  }

  private long sumInFlightBytes() {
    return senders.stream().mapToLong(sender -> sender.report.inFlightBytes()).sum();
  }

  /**
   * Interleaves the agents whose bids are about as good as the best. One agent at the link's whole
   * rate would overflow a queue of its own, and the windows of one server's connections.
   */
  private Bid selectTiedBid(List<Bid> bids, long now) {
    Bid best = Collections.min(bids, Comparator.comparingLong(Bid::rank));
    Bid selected = best;
    double leastLoad = Double.MAX_VALUE;
    for (Bid bid : bids) {
      if (bid.isLive()
          || bid.rank() - best.rank() <= Priorities.getRankInTier(best.rank()) / TIE_DIVISOR) {
        Sender sender = bid.sender();
        double load = sender.recentGrants.getWeightedBytes(now) / sender.computeWeight(bid);
        if (load < leastLoad) {
          leastLoad = load;
          selected = bid;
        }
      }
    }
    return selected;
  }
}
