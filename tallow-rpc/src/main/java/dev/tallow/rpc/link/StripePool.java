package dev.tallow.rpc.link;

import com.google.common.primitives.Ints;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.RateMeter;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Sends one server's credited data over as many connections as {@link StripeLimit} allows. A slice
 * takes the connection that is expected to deliver it first, and the oldest of equal ones, so
 * surplus connections fall idle and are closed. Not thread-safe.
 */
final class StripePool {
  /** Credit arrives a round trip after its demand, so the pool accepts more than its windows. */
  private static final int WINDOWS_PER_CAPACITY = 3;

  private static final long STALL_MILLIS = 700;
  private static final int STALL_ROUND_TRIP_COUNT = 4;

  /** TCP's retransmissions get this many times {@code link.timeout} on one connection. */
  private static final int RETRANSMISSION_TIMEOUT_COUNT = 12;

  private static final long IDLE_MILLIS = 30_000;

  /** The idle time when the agent is at its limit of connections to all servers. */
  private static final long SCARCE_IDLE_MILLIS = 1000;

  /** The idle time of a connection above the limit, which the next probe may use. */
  private static final long SURPLUS_IDLE_MILLIS = 6000;

  private static final int MAX_CONNECTING_COUNT = 64;
  private static final int MAX_OPENS_PER_PASS = 16;
  private static final long REOPEN_MILLIS = 1000;
  private static final Duration RATE_DECAY = Duration.ofMillis(500);
  private static final Comparator<Candidate> CANDIDATE_ORDER =
      Comparator.comparingDouble(Candidate::roundTripCount).thenComparingInt(Candidate::index);

  private final FrameChannel.Factory channels;
  private final FrameChannel.Listener session;
  private final RoundTripEstimator roundTrip;
  private final SendCounters counters;
  private final InstantSource clock;
  private final StripeLimit limit = new StripeLimit();
  private final RateMeter delivered = new RateMeter(RATE_DECAY);

  /** Oldest first. The first is never closed, because the server may send any response on it. */
  private final List<Stripe> stripes = new ArrayList<>();

  private final PendingSlices pending = new PendingSlices();

  /** Pending and unacknowledged bytes; a repeated slice counts once. */
  private long outstandingBytes;

  /** The last time at which the outstanding bytes could be delivered within the timeout. */
  private long drainableTime;

  /** The pool accepts the bytes that it can deliver in this time, half of {@code link.timeout}. */
  private long maxQueueMillis;

  private long failureTime;
  private long ackTime;

  /** The latest time at which a slice was sent that has been acknowledged. */
  private long newestDeliveredSendTime;

  private record Candidate(Stripe stripe, int index, double roundTripCount) {}

  /** {@code session} receives responses, and the failures that end the session. */
  StripePool(
      FrameChannel.Factory channels,
      FrameChannel.Listener session,
      RoundTripEstimator roundTrip,
      SendCounters counters,
      InstantSource clock) {
    this.channels = channels;
    this.session = session;
    this.roundTrip = roundTrip;
    this.counters = counters;
    this.clock = clock;
    this.drainableTime = clock.millis();
  }

  FrameChannel.Listener getSession() {
    return session;
  }

  int getConnectionCount() {
    return stripes.size();
  }

  long getOutstandingBytes() {
    return outstandingBytes;
  }

  /**
   * Returns the credit that the pool can use now. Further credit goes to other servers. Log
   * overtakes the pending bytes of fulls, so they do not limit it.
   */
  long getAvailableBytes(Lane lane) {
    long now = clock.millis();
    long windowBytes = Stripe.MIN_WINDOW_BYTES;
    for (Stripe stripe : listUsable()) {
      windowBytes += stripe.getWindowBytes(now);
    }
    // On a link far below link.bandwidth, the minimum windows alone would end the session.
    long overtakenBytes = lane == Lane.LOG ? pending.sumFullBytes() : 0;
    long capacityBytes =
        Math.min(
            WINDOWS_PER_CAPACITY * windowBytes + overtakenBytes,
            getDrainableBytes(maxQueueMillis, now));
    return Math.max(0, capacityBytes - outstandingBytes);
  }

  private long getDrainableBytes(long durationMillis, long now) {
    return LinkProtocol.MAX_MESSAGE_BYTES
        + delivered.getBytesPerSecond(now) * durationMillis / 1000;
  }

  /** Queues a slice for {@link #fillStripes}. */
  void addSlice(OutboundSlice slice) {
    pending.addSlice(slice, clock.millis());
    outstandingBytes += slice.getLength();
  }

  void fillStripes() {
    if (pending.isEmpty()) {
      return;
    }
    long now = clock.millis();
    Queue<Candidate> candidates = new PriorityQueue<>(CANDIDATE_ORDER);
    for (Stripe stripe : listUsable()) {
      candidates.add(new Candidate(stripe, candidates.size(), stripe.estimateRoundTripCount()));
    }
    while (!pending.isEmpty() && !candidates.isEmpty()) {
      Candidate next = candidates.remove();
      if (sendSlice(next.stripe(), now)) {
        candidates.add(
            new Candidate(next.stripe(), next.index(), next.stripe().estimateRoundTripCount()));
      }
    }
  }

  private List<Stripe> listUsable() {
    return stripes.subList(0, Math.min(stripes.size(), limit.getCount()));
  }

  private void fillStripe(Stripe stripe) {
    long now = clock.millis();
    boolean isWindowOpen = true;
    while (isWindowOpen && !pending.isEmpty()) {
      isWindowOpen = sendSlice(stripe, now);
    }
  }

  /** Returns false if the window of {@code stripe} is full. */
  private boolean sendSlice(Stripe stripe, long now) {
    int sliceBytes = stripe.getSliceBytes(now);
    if (sliceBytes == 0) {
      return false;
    }
    OutboundSlice slice = pending.takeSlice(sliceBytes);
    if (slice.isNeeded()) {
      counters.unscheduledBytes += stripe.sendSlice(slice, now);
    } else {
      outstandingBytes -= slice.settle();
    }
    return true;
  }

  void recordHandshake() {
    limit.recordHandshake();
    fillStripes();
  }

  void recordAck(Stripe stripe, OutboundSlice slice, long sendTime) {
    ackTime = clock.millis();
    newestDeliveredSendTime = Math.max(newestDeliveredSendTime, sendTime);
    int byteCount = slice.settle();
    outstandingBytes -= byteCount;
    counters.deliveredBytes += byteCount;
    counters.totalSliceBytes += byteCount;
    limit.recordDelivery(byteCount);
    delivered.add(byteCount, clock.millis());
    if (!pending.isEmpty() && listUsable().contains(stripe)) {
      fillStripe(stripe);
    }
  }

  /** An established connection may have carried a response, so its failure ends the session. */
  void recordFailure(Stripe stripe, String cause) {
    if (stripe.getState() != Stripe.State.CONNECTING || stripes.indexOf(stripe) == 0) {
      session.onFailure(cause);
    } else {
      failureTime = clock.millis();
      removeStripe(stripe);
    }
  }

  private void removeStripe(Stripe stripe) {
    stripe.close();
    stripes.remove(stripe);
    limit.lowerTo(stripes.size());
  }

  /** Repeats the slices of stalled connections, or ends a session that cannot deliver its data. */
  void checkProgress(long timeoutMillis) {
    long now = clock.millis();
    maxQueueMillis = timeoutMillis / 2;
    if (outstandingBytes <= getDrainableBytes(timeoutMillis, now)) {
      drainableTime = now;
    } else if (now - drainableTime > timeoutMillis) {
      // Only a reset takes the queued bytes back from the sockets, so that log can overtake them.
      session.onFailure(
          "the link slowed, and cannot deliver %d queued bytes in %d ms"
              .formatted(outstandingBytes, timeoutMillis));
      return;
    }
    for (Stripe stripe : stripes) {
      long waitMillis = stripe.getWaitMillis(now);
      if (waitMillis
          > timeoutMillis
              * (stripe.getState() == Stripe.State.CONNECTING ? 1 : RETRANSMISSION_TIMEOUT_COUNT)) {
        recordFailure(stripe, "a data connection was silent for " + waitMillis + " ms");
        return;
      }
      if (stripe.getState() == Stripe.State.ACTIVE && isStalled(stripe, now)) {
        stripe.markStalled().forEach(pending::addRepeatedSlice);
      }
    }
    fillStripes();
  }

  /**
   * While only older slices arrive, a slice is in a slow link's queue, which a repeat lengthens.
   */
  private boolean isStalled(Stripe stripe, long now) {
    long stallMillis = STALL_MILLIS + STALL_ROUND_TRIP_COUNT * roundTrip.getRecentMillis();
    return stripe.getWaitMillis(now) > stallMillis
        && (stripe.getOldestSendTime() < newestDeliveredSendTime || now - ackTime > stallMillis);
  }

  /**
   * Opens and closes connections.
   *
   * @param spareCount how many more connections the agent may open
   * @param oldestCallTime the first send of the oldest unanswered call; a connection that was used
   *     since then may yet carry a response
   */
  void resizePool(long bandwidth, int spareCount, long oldestCallTime) {
    long now = clock.millis();
    limit.recordSample(
        stripes.size() >= limit.getCount() * 3 / 4 ? pending.getSliceCount() : 0,
        roundTrip,
        bandwidth,
        now);
    stripes.stream()
        .skip(limit.getCount())
        .filter(
            stripe ->
                stripe.isIdle()
                    && stripe.getSendTime() < Math.min(oldestCallTime, now - SURPLUS_IDLE_MILLIS))
        .toList()
        .forEach(this::removeStripe);
    if (stripes.isEmpty()) {
      openStripes(1);
    } else if (pending.isEmpty() && stripes.stream().anyMatch(Stripe::isIdle)) {
      long idleTime =
          Math.min(oldestCallTime, now - (spareCount <= 0 ? SCARCE_IDLE_MILLIS : IDLE_MILLIS));
      stripes.stream()
          .skip(1)
          .filter(stripe -> stripe.isIdle() && stripe.getSendTime() < idleTime)
          .toList()
          .forEach(this::removeStripe);
    } else if (stripes.get(0).getState() != Stripe.State.CONNECTING
        && Math.abs(now - failureTime) > REOPEN_MILLIS) {
      int connectingCount =
          (int)
              stripes.stream()
                  .filter(stripe -> stripe.getState() == Stripe.State.CONNECTING)
                  .count();
      openStripes(
          Ints.min(
              limit.getCount() - stripes.size(),
              spareCount,
              MAX_CONNECTING_COUNT - connectingCount,
              MAX_OPENS_PER_PASS));
    }
  }

  private void openStripes(int count) {
    for (int index = 0; index < count; index++) {
      stripes.add(new Stripe(this, channels, roundTrip, clock));
    }
  }

  void close() {
    stripes.forEach(Stripe::close);
  }
}
