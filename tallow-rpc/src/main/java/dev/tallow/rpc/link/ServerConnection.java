package dev.tallow.rpc.link;

import com.google.common.base.Throwables;
import dev.tallow.common.link.Lane;
import dev.tallow.common.store.DocumentFormat;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to keep a stream to a server. It ends at the first failure, and a new one replaces
 * it. Confined to the thread on which the channel runs its callbacks.
 */
final class ServerConnection extends ClientCall.Listener<byte[]> {
  /** A server sends something every 250 ms. After this silence, it gets no more data. */
  private static final long STALL_MILLIS = 1000;

  /** Bounds the time for which a handler that hangs holds its request's memory. */
  private static final long RESPONSE_TIMEOUT_MILLIS = 5 * 60 * 1000;

  private final String address;
  private final ManagedChannel channel;
  private final ClientCall<byte[], byte[]> stream;
  private final Events events;
  private final InstantSource clock;
  private final FrameWriter writer = new FrameWriter(this::sendMessage);
  private final Map<Long, OutboundCall> calls = new HashMap<>();
  private final Map<OutboundCall, Long> responseDeadlines = new HashMap<>();
  private final Deque<SentMessage> unacknowledged = new ArrayDeque<>();
  private final Map<Lane, Long> grantedBytes = new EnumMap<>(Lane.class);
  private @Nullable String serverName;
  private long nextCallId;
  private long inFlightBytes;
  private long receiveTime;
  private long sendTime;
  private boolean closed;

  /** What a connection tells its owner. */
  interface Events {
    void onHello(ServerConnection connection);

    void onSend(int byteCount);

    void onAck(int byteCount, long roundTripMillis);

    void onCredit(Lane lane, long creditBytes);

    void onClose(ServerConnection connection, Collection<OutboundCall> calls, String cause);
  }

  private record SentMessage(int byteCount, long time) {}

  ServerConnection(String address, ManagedChannel channel, Events events, InstantSource clock) {
    this.address = address;
    this.channel = channel;
    this.stream = channel.newCall(LinkProtocol.STREAM, CallOptions.DEFAULT);
    this.events = events;
    this.clock = clock;
    this.receiveTime = clock.millis();
  }

  void start(String agentName) {
    stream.start(this, LinkProtocol.buildHeaders());
    stream.request(Integer.MAX_VALUE);
    writer.write(new Frame.Hello(agentName));
    flush();
  }

  String getAddress() {
    return address;
  }

  String getServerName() {
    return Objects.requireNonNull(serverName, "the server has not answered");
  }

  boolean isClosed() {
    return closed;
  }

  boolean isUp() {
    return serverName != null && !closed;
  }

  boolean isResponsive() {
    return isUp() && getSilenceMillis() < STALL_MILLIS;
  }

  long getSilenceMillis() {
    return clock.millis() - receiveTime;
  }

  long getIdleMillis() {
    return clock.millis() - sendTime;
  }

  /** Whether much data has been queued for longer than {@code timeoutMillis}. */
  boolean isCongested(long timeoutMillis) {
    return inFlightBytes > LinkProtocol.MAX_MESSAGE_BYTES
        && clock.millis() - unacknowledged.getFirst().time() > timeoutMillis;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  /** Returns the bytes of this connection's calls that are unsent or unacknowledged. */
  long getPendingBytes() {
    return inFlightBytes + calls.values().stream().mapToLong(OutboundCall::getSendableBytes).sum();
  }

  /** Returns the credit that arrived, all of which was spent or given up on arrival. */
  long getGrantedBytes(Lane lane) {
    return grantedBytes.getOrDefault(lane, 0L);
  }

  FrameWriter getWriter() {
    return writer;
  }

  long registerCall(OutboundCall call) {
    calls.put(nextCallId, call);
    return nextCallId++;
  }

  void flush() {
    if (writer.hasFrames()) {
      writer.sendMessage();
    }
  }

  /** Fails the calls that were sent long ago and have no response. */
  void expireCalls() {
    long now = clock.millis();
    for (OutboundCall call : calls.values()) {
      if (call.isFinished()
          && responseDeadlines.computeIfAbsent(call, key -> now + RESPONSE_TIMEOUT_MILLIS) < now) {
        call.getResult()
            .completeExceptionally(new IOException("server " + address + " sent no response"));
      }
    }
    calls.values().removeIf(call -> call.getResult().isDone());
    responseDeadlines.keySet().removeIf(call -> call.getResult().isDone());
  }

  private void sendMessage(byte[] message) {
    if (!closed) {
      sendTime = clock.millis();
      unacknowledged.addLast(new SentMessage(message.length, sendTime));
      inFlightBytes += message.length;
      events.onSend(message.length);
      stream.sendMessage(message);
    }
  }

  /** An older server would store this agent's runs, and later take them for damaged. */
  @Override
  public void onHeaders(Metadata headers) {
    if (LinkProtocol.readVersion(headers) < DocumentFormat.VERSION) {
      close("it runs an older release than this agent; upgrade the servers first");
    }
  }

  @Override
  public void onMessage(byte[] message) {
    if (closed) {
      return;
    }
    receiveTime = clock.millis();
    try {
      for (Frame frame : FrameCodec.decode(message)) {
        handleFrame(frame);
      }
    } catch (IOException e) {
      close(e.getMessage() + "");
    }
  }

  private void handleFrame(Frame frame) throws IOException {
    if (frame instanceof Frame.Hello hello) {
      serverName = hello.name();
      events.onHello(this);
    } else if (frame instanceof Frame.Ack) {
      SentMessage sent = unacknowledged.removeFirst();
      inFlightBytes -= sent.byteCount();
      events.onAck(sent.byteCount(), Math.max(0, receiveTime - sent.time()));
    } else if (frame instanceof Frame.Grant grant) {
      long creditBytes = grant.grantedBytes() - getGrantedBytes(grant.lane());
      grantedBytes.put(grant.lane(), grant.grantedBytes());
      events.onCredit(grant.lane(), creditBytes);
    } else if (frame instanceof Frame.Offset offset) {
      findCall(offset.callId()).ifPresent(call -> call.resumeAt(offset.offset()));
    } else if (frame instanceof Frame.Data data) {
      OutboundCall call = calls.get(data.callId());
      if (call != null) {
        call.appendResponse(data);
      }
    } else if (frame instanceof Frame.End end) {
      findCall(end.callId()).ifPresent(call -> call.complete(end.outcome()));
      calls.remove(end.callId());
    } else {
      throw new IOException("a server must not send " + frame.getClass().getSimpleName());
    }
  }

  private Optional<OutboundCall> findCall(long callId) {
    return Optional.ofNullable(calls.get(callId));
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.getCode() == Status.Code.UNIMPLEMENTED) {
      close("it does not speak " + LinkProtocol.SERVICE + "; run one release at both sites");
    } else if (status.getCause() != null) {
      close(Throwables.getRootCause(status.getCause()).toString());
    } else {
      close(status.getCode() + ": " + status.getDescription());
    }
  }

  void close(String cause) {
    if (!closed) {
      closed = true;
      channel.shutdownNow();
      events.onClose(this, calls.values(), cause);
      calls.clear();
      responseDeadlines.clear();
    }
  }
}
