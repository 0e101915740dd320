package dev.tallow.rpc.link;

import dev.tallow.common.store.CorruptObjectException;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's end of one connection of an {@link AgentSession}. gRPC delivers messages one at a
 * time; responses, grants and keepalives are written from other threads, under this object's lock.
 */
final class AgentConnection extends ServerCall.Listener<byte[]> {
  private static final Logger LOG = LoggerFactory.getLogger(AgentConnection.class);
  private static final long KEEPALIVE_MILLIS = 250;

  private final ServerCall<byte[], byte[]> stream;
  private final AgentSession session;
  private final InstantSource clock;
  private final FrameWriter writer = new FrameWriter(this::sendMessage);
  private long sendTime;
  private boolean closed;

  AgentConnection(ServerCall<byte[], byte[]> stream, AgentSession session, InstantSource clock) {
    this.stream = stream;
    this.session = session;
    this.clock = clock;
  }

  void start(String serverName) {
    stream.sendHeaders(LinkProtocol.buildHeaders());
    send(new Frame.Hello(serverName));
    stream.request(1);
  }

  @Override
  public void onMessage(byte[] message) {
    send(new Frame.Ack());
    try {
      session.handleFrames(FrameCodec.decode(message), this);
      stream.request(1);
    } catch (CorruptObjectException e) {
      LOG.warn("closing a connection of agent {}: {}", session.getAgentName(), e.getMessage());
      close(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
  }

  synchronized void sendResponse(long callId, Frame.Outcome outcome, byte[] body) {
    writer.writeData(callId, body, 0, body.length);
    send(new Frame.End(callId, outcome));
  }

  synchronized void send(Frame frame) {
    writer.write(frame);
    writer.sendMessage();
  }

  synchronized void maybeSendKeepalive() {
    if (Math.abs(clock.millis() - sendTime) >= KEEPALIVE_MILLIS) {
      writer.sendMessage();
    }
  }

  private synchronized void sendMessage(byte[] message) {
    if (!closed) {
      sendTime = clock.millis();
      stream.sendMessage(message);
    }
  }

  synchronized void close(Status status) {
    if (!closed) {
      closed = true;
      stream.close(status, new Metadata());
    }
  }

  @Override
  public void onHalfClose() {
    close(Status.OK);
  }

  @Override
  public void onCancel() {
    synchronized (this) {
      closed = true;
    }
    onComplete();
  }

  @Override
  public void onComplete() {
    session.removeConnection(this);
  }
}
