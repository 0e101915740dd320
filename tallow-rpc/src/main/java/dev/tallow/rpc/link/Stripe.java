package dev.tallow.rpc.link;

import com.google.common.primitives.Longs;
import dev.tallow.common.link.RateMeter;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;

/**
 * One data connection of a {@link StripePool}. Its window is what it delivered in about two round
 * trips, which keeps TCP supplied and little data behind a lost packet. Not thread-safe.
 */
final class Stripe implements FrameChannel.Listener {
  static final int MIN_WINDOW_BYTES = 24 << 10;

  /** Fills one TLS record. */
  private static final int MIN_SLICE_BYTES = (16 << 10) - 128;

  private static final int SLICES_PER_WINDOW = 4;
  private static final long HORIZON_SLACK_MILLIS = 100;

  /** A slice that took this many round trips waited for TCP's window or for a retransmission. */
  private static final double MIN_LIMITED_ROUND_TRIP_COUNT = 1.6;

  /** Shorter delays are those of the hosts' threads. */
  private static final long MIN_ROUND_TRIP_MILLIS = 20;

  /**
   * Live log comes in a burst after each capture pass, which would otherwise start from the minimum
   * window.
   */
  private static final long MAX_IGNORED_IDLE_MILLIS = 2000;

  /**
   * CONNECTING becomes ACTIVE when the server answers. ACTIVE becomes STALLED when its slices are
   * given to other connections, and STALLED becomes ACTIVE when all of them are acknowledged here.
   */
  enum State {
    CONNECTING,
    ACTIVE,
    STALLED
  }

  /** {@code inFlightBytes} is that of the connection at {@code time}, with this slice. */
  private record SentSlice(OutboundSlice slice, long time, long inFlightBytes) {}

  private final StripePool pool;
  private final RoundTripEstimator roundTrip;
  private final InstantSource clock;
  private final FrameChannel channel;
  private final RateMeter acknowledged;
  private final Deque<SentSlice> unacknowledged = new ArrayDeque<>();
  private State state = State.CONNECTING;
  private long inFlightBytes;
  private long sendTime;

  /** An estimate of TCP's congestion window, which Java's sockets do not expose. */
  private double bytesPerRoundTrip = MIN_SLICE_BYTES;

  /** The idle time before the last send that does not shrink the window. */
  private long ignoredMillis;

  /** The last acknowledgement, or the send or the connection attempt that ended an idle period. */
  private long progressTime;

  Stripe(
      StripePool pool,
      FrameChannel.Factory channels,
      RoundTripEstimator roundTrip,
      InstantSource clock) {
    this.pool = pool;
    this.roundTrip = roundTrip;
    this.clock = clock;
    this.acknowledged =
        new RateMeter(Duration.ofMillis(2 * roundTrip.getBaseMillis() + HORIZON_SLACK_MILLIS));
    this.progressTime = clock.millis();
    this.sendTime = progressTime;
    this.channel = channels.openChannel(FrameChannel.Role.DATA, this);
  }

  State getState() {
    return state;
  }

  long getSendTime() {
    return sendTime;
  }

  /** Requires an unacknowledged slice. */
  long getOldestSendTime() {
    return unacknowledged.getFirst().time();
  }

  boolean isIdle() {
    return state == State.ACTIVE && unacknowledged.isEmpty();
  }

  /** Returns for how long the connection has awaited the server's answer or an acknowledgement. */
  long getWaitMillis(long now) {
    return isIdle() ? 0 : now - progressTime;
  }

  long getWindowBytes(long now) {
    return state == State.ACTIVE
        ? MIN_WINDOW_BYTES + (long) acknowledged.getWeightedBytes(getWindowTime(now))
        : 0;
  }

  /** Returns a clock that stops at the start of each idle period, for a limited time. */
  private long getWindowTime(long now) {
    long idleMillis = isIdle() ? now - progressTime : 0;
    return now - ignoredMillis - Longs.constrainToRange(idleMillis, 0, MAX_IGNORED_IDLE_MILLIS);
  }

  /** Returns the round trips that one more slice would need. */
  double estimateRoundTripCount() {
    return (inFlightBytes + MIN_SLICE_BYTES) / bytesPerRoundTrip;
  }

  /** Returns the size of the next slice, or zero if the window is full. */
  int getSliceBytes(long now) {
    long windowBytes = getWindowBytes(now);
    return inFlightBytes >= windowBytes
        ? 0
        : MIN_SLICE_BYTES
            * (int)
                Longs.constrainToRange(
                    windowBytes / SLICES_PER_WINDOW / MIN_SLICE_BYTES,
                    1,
                    LinkProtocol.SLICE_BYTES / MIN_SLICE_BYTES);
  }

  /** Returns the bytes that no credit covers. */
  int sendSlice(OutboundSlice slice, long now) {
    ignoredMillis = now - getWindowTime(now);
    progressTime = isIdle() ? now : progressTime;
    sendTime = now;
    inFlightBytes += slice.getLength();
    unacknowledged.addLast(new SentSlice(slice, now, inFlightBytes));
    return slice.sendOn(channel);
  }

  /** Returns the slices to send on other connections. */
  Collection<OutboundSlice> markStalled() {
    state = State.STALLED;
    return unacknowledged.stream().map(SentSlice::slice).toList();
  }

  @Override
  public void onFrame(Frame frame) throws IOException {
    if (frame instanceof Frame.Hello) {
      state = State.ACTIVE;
      pool.recordHandshake();
    } else if (frame instanceof Frame.Ack && !unacknowledged.isEmpty()) {
      SentSlice sent = unacknowledged.removeFirst();
      OutboundSlice slice = sent.slice();
      progressTime = clock.millis();
      updateEstimate(sent, progressTime);
      inFlightBytes -= slice.getLength();
      acknowledged.add(slice.getLength(), getWindowTime(progressTime));
      state = unacknowledged.isEmpty() ? State.ACTIVE : state;
      pool.recordAck(this, slice, sent.time());
    } else {
      // Acknowledgements wait behind a response, which is progress too.
      progressTime = clock.millis();
      pool.getSession().onFrame(frame);
    }
  }

  /** A slice that took one round trip gives only a lower bound. */
  private void updateEstimate(SentSlice sent, long now) {
    double roundTripCount =
        (double) (now - sent.time()) / Math.max(MIN_ROUND_TRIP_MILLIS, roundTrip.getRecentMillis());
    double byteCount = (double) Math.max(MIN_SLICE_BYTES, sent.inFlightBytes());
    bytesPerRoundTrip =
        roundTripCount < MIN_LIMITED_ROUND_TRIP_COUNT
            ? Math.max(bytesPerRoundTrip, byteCount)
            : byteCount / roundTripCount;
  }

  @Override
  public void onMessageStart() {
    pool.getSession().onMessageStart();
  }

  @Override
  public void onFailure(String cause) {
    pool.recordFailure(this, cause);
  }

  void close() {
    channel.close();
  }
}
