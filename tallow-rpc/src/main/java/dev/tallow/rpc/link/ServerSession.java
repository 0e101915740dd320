package dev.tallow.rpc.link;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.SendQueue;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to stay connected to a server: a control connection, a {@link StripePool} and the
 * calls that they carry. It ends at the first failure, and a new one replaces it. Not thread-safe.
 */
final class ServerSession implements SendQueue.Destination, FrameChannel.Listener {
  /** A server sends something every 250 ms. After this silence, it gets no more data. */
  private static final long STALL_MILLIS = 1000;

  private static final long KEEPALIVE_MILLIS = 1000;

  /** The interval of round-trip samples while data is outstanding. */
  private static final long PROBE_MILLIS = 50;

  /** While data connections work, the control connection gets this many times the timeout. */
  private static final int CONTROL_TIMEOUT_COUNT = 4;

  /** Bounds the time for which a handler that hangs holds its request's memory. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 5 * 60 * 1000;

  private final String address;
  private final Events events;
  private final SendCounters counters;
  private final InstantSource clock;
  private final RoundTripEstimator roundTrip = new RoundTripEstimator();
  private final FrameChannel control;
  private final StripePool pool;
  private final Map<Long, OutboundCall> calls = new HashMap<>();
  private final Deque<SentMessage> unacknowledged = new ArrayDeque<>();
  private final Map<Lane, Long> grantedBytes = new EnumMap<>(Lane.class);
  private final String agentName;
  private @Nullable String serverName;
  private long nextCallId;
  private long receiveTime;
  private long controlReceiveTime;
  private long controlSendTime;
  private boolean closed;

  /** What a session tells its owner. */
  interface Events {
    void onHello(ServerSession session);

    void onCredit(Lane lane, long creditBytes);

    void onClose(ServerSession session, Collection<OutboundCall> calls, String cause);
  }

  private record SentMessage(int byteCount, long time) {}

  ServerSession(
      String address,
      String agentName,
      FrameChannel.Factory channels,
      Events events,
      SendCounters counters,
      InstantSource clock) {
    this.address = address;
    this.agentName = agentName;
    this.events = events;
    this.counters = counters;
    this.clock = clock;
    this.receiveTime = clock.millis();
    this.controlReceiveTime = receiveTime;
    this.pool = new StripePool(channels, this, roundTrip, counters, clock);
    this.control = channels.openChannel(FrameChannel.Role.CONTROL, new ControlListener());
  }

  String getAddress() {
    return address;
  }

  String getServerName() {
    return Objects.requireNonNull(serverName, "the server has not answered");
  }

  StripePool getPool() {
    return pool;
  }

  boolean isClosed() {
    return closed;
  }

  boolean isUp() {
    return roundTrip.hasSample() && !closed;
  }

  boolean isResponsive() {
    return isUp() && clock.millis() - receiveTime < STALL_MILLIS;
  }

  long getReceiveTime() {
    return receiveTime;
  }

  @Override
  public long getAvailableBytes(Lane lane) {
    return isResponsive() ? pool.getAvailableBytes(lane) : 0;
  }

  /** Returns the credit that arrived, all of which was spent or given up on arrival. */
  long getGrantedBytes(Lane lane) {
    return grantedBytes.getOrDefault(lane, 0L);
  }

  long registerCall(OutboundCall call) {
    calls.put(nextCallId, call);
    return nextCallId++;
  }

  /** Sends one message on the control connection, without credit. */
  void sendControl(List<Frame> frames) {
    controlSendTime = clock.millis();
    int byteCount = control.sendMessage(frames);
    unacknowledged.addLast(new SentMessage(byteCount, controlSendTime));
    counters.unscheduledBytes += byteCount;
  }

  /** Runs the timers; the agent may open {@code spareCount} more connections. */
  void maintainSession(Settings settings, int spareCount) {
    long now = clock.millis();
    long timeoutMillis = settings.get(LinkSettings.TIMEOUT).toMillis();
    if (now - receiveTime > timeoutMillis
        || now - controlReceiveTime > CONTROL_TIMEOUT_COUNT * timeoutMillis) {
      close("it was silent for " + timeoutMillis + " ms");
    } else {
      pool.checkProgress(timeoutMillis);
    }
    if (!isUp()) {
      return;
    }
    long oldestCallTime = now;
    for (OutboundCall call : calls.values()) {
      oldestCallTime = Math.min(oldestCallTime, call.getFirstSendTime());
      if (now - RESPONSE_TIMEOUT_MILLIS > call.getLastSendTime()) {
        call.getResult()
            .completeExceptionally(new IOException("server " + address + " sent no response"));
      }
    }
    calls.values().removeIf(call -> call.getResult().isDone());
    pool.resizePool(settings.get(LinkSettings.BANDWIDTH).getRate(now), spareCount, oldestCallTime);
    if (now - controlSendTime
        >= (pool.getOutstandingBytes() > Stripe.MIN_WINDOW_BYTES
            ? PROBE_MILLIS
            : KEEPALIVE_MILLIS)) {
      sendControl(List.of());
    }
  }

  /** Handles the frames of responses, which arrive on any connection. */
  @Override
  public void onFrame(Frame frame) throws IOException {
    if (frame instanceof Frame.Data data) {
      OutboundCall call = calls.get(data.callId());
      if (call != null) {
        call.appendResponse(data);
      }
    } else if (frame instanceof Frame.End end) {
      Optional.ofNullable(calls.remove(end.callId()))
          .ifPresent(call -> call.complete(end.outcome()));
    } else {
      throw new IOException("a server must not send this " + frame.getClass().getSimpleName());
    }
  }

  @Override
  public void onMessageStart() {
    receiveTime = clock.millis();
  }

  @Override
  public void onFailure(String cause) {
    close(cause);
  }

  void close(String cause) {
    if (!closed) {
      closed = true;
      control.close();
      pool.close();
      events.onClose(this, calls.values(), cause);
      calls.clear();
    }
  }

  private final class ControlListener implements FrameChannel.Listener {
    @Override
    public void onFrame(Frame frame) throws IOException {
      if (frame instanceof Frame.Hello hello) {
        serverName = hello.name();
        sendControl(List.of(new Frame.Hello(agentName)));
        events.onHello(ServerSession.this);
      } else if (frame instanceof Frame.Ack && !unacknowledged.isEmpty()) {
        SentMessage sent = unacknowledged.removeFirst();
        long roundTripMillis = Math.max(0, clock.millis() - sent.time());
        roundTrip.recordSample(roundTripMillis, clock.millis());
        counters.deliveredBytes += sent.byteCount();
        counters.recordRoundTrip(roundTripMillis);
      } else if (frame instanceof Frame.Grant grant) {
        long creditBytes = grant.grantedBytes() - getGrantedBytes(grant.lane());
        grantedBytes.put(grant.lane(), grant.grantedBytes());
        events.onCredit(grant.lane(), creditBytes);
      } else if (frame instanceof Frame.Offset offset) {
        Optional.ofNullable(calls.get(offset.callId()))
            .ifPresent(call -> call.resumeAt(offset.offset()));
      } else {
        ServerSession.this.onFrame(frame);
      }
    }

    @Override
    public void onMessageStart() {
      ServerSession.this.onMessageStart();
      controlReceiveTime = receiveTime;
    }

    @Override
    public void onFailure(String cause) {
      close(cause);
    }
  }
}
