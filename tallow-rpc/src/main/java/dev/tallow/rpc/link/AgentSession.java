package dev.tallow.rpc.link;

import dev.tallow.common.link.LinkArbiter;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.CorruptObjectException;
import dev.tallow.common.store.IoFutures;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's end of one agent's stream. gRPC delivers messages one at a time; responses, grants and
 * keepalives are written from other threads, under this object's lock.
 */
final class AgentSession extends ServerCall.Listener<byte[]> {
  private static final Logger LOG = LoggerFactory.getLogger(AgentSession.class);
  private static final long KEEPALIVE_MILLIS = 250;

  private final ServerCall<byte[], byte[]> stream;
  private final LinkListener listener;
  private final InstantSource clock;
  private final FrameWriter writer = new FrameWriter(this::sendMessage);
  private final LinkArbiter.Sender sender =
      new LinkArbiter.Sender((lane, grantedBytes) -> send(new Frame.Grant(lane, grantedBytes)));
  private final Map<Long, Upload> uploads = new HashMap<>();
  private volatile String agentName = "";
  private volatile long receiveTime;
  private long sendTime;
  private boolean closed;

  AgentSession(ServerCall<byte[], byte[]> stream, LinkListener listener, InstantSource clock) {
    this.stream = stream;
    this.listener = listener;
    this.clock = clock;
    this.receiveTime = clock.millis();
  }

  void start(String serverName) {
    stream.sendHeaders(LinkProtocol.buildHeaders());
    send(new Frame.Hello(serverName));
    stream.request(1);
  }

  @Override
  public void onMessage(byte[] message) {
    receiveTime = clock.millis();
    send(new Frame.Ack());
    try {
      for (Frame frame : FrameCodec.decode(message)) {
        handleFrame(frame);
      }
      stream.request(1);
    } catch (CorruptObjectException e) {
      LOG.warn("closing the stream of agent {}: {}", agentName, e.getMessage());
      close(Status.INVALID_ARGUMENT.withDescription(e.getMessage()));
    }
  }

  private void handleFrame(Frame frame) throws CorruptObjectException {
    if (frame instanceof Frame.Hello hello) {
      agentName = hello.name();
    } else if (frame instanceof Frame.Report report) {
      listener.getArbiter().recordReport(sender, report.report());
    } else if (frame instanceof Frame.Open open && !uploads.containsKey(open.callId())) {
      openCall(open);
    } else if (frame instanceof Frame.Data data) {
      appendData(data);
    } else {
      throw new CorruptObjectException(
          "link message", "an agent must not send this " + frame.getClass().getSimpleName());
    }
  }

  private void openCall(Frame.Open open) throws CorruptObjectException {
    Upload upload;
    try {
      upload = listener.getUploads().open(this, agentName, open, listener.findLane(open.method()));
    } catch (IOException e) {
      respond(open.callId(), null, e);
      return;
    }
    int offset = upload.assignTo(this);
    if (open.resume()) {
      send(new Frame.Offset(open.callId(), offset));
    }
    upload.getResponse().whenComplete((bytes, failure) -> respond(open.callId(), bytes, failure));
    if (offset < upload.getLength() || offset == 0) {
      uploads.put(open.callId(), upload);
      // A request without bytes is whole already.
      appendData(new Frame.Data(open.callId(), Cell.EMPTY, 0, 0));
    }
  }

  /** Data of a call that was rejected is dropped. */
  private void appendData(Frame.Data data) throws CorruptObjectException {
    Upload upload = uploads.get(data.callId());
    if (upload != null) {
      Request request = upload.append(this, data.buffer(), data.offset(), data.length());
      if (request != null) {
        uploads.remove(data.callId());
        listener.dispatch(upload, request);
      }
    }
  }

  private synchronized void respond(
      long callId, byte @Nullable [] response, @Nullable Throwable failure) {
    Frame.Outcome outcome = Frame.Outcome.OK;
    byte[] body = response;
    if (body == null) {
      Throwable cause = IoFutures.unwrap(Objects.requireNonNull(failure));
      boolean refused = cause instanceof RefusedException;
      outcome = refused ? Frame.Outcome.REFUSED : Frame.Outcome.FAILED;
      String message = refused ? cause.getMessage() + "" : "the server failed: " + cause;
      body = message.getBytes(StandardCharsets.UTF_8);
    }
    writer.writeData(callId, body, 0, body.length);
    send(new Frame.End(callId, outcome));
  }

  private synchronized void send(Frame frame) {
    writer.write(frame);
    writer.sendMessage();
  }

  private synchronized void sendMessage(byte[] message) {
    if (!closed) {
      sendTime = clock.millis();
      stream.sendMessage(message);
    }
  }

  /** Shows the agent that this server is alive, or closes the stream of a silent agent. */
  synchronized void maintainStream(Duration timeout) {
    long now = clock.millis();
    if (now - receiveTime > timeout.toMillis()) {
      close(Status.UNAVAILABLE.withDescription("the server received nothing for " + timeout));
    } else if (Math.abs(now - sendTime) >= KEEPALIVE_MILLIS) {
      writer.sendMessage();
    }
  }

  synchronized boolean hasReceivedWithin(Duration timeout) {
    return !closed && clock.millis() - receiveTime <= timeout.toMillis();
  }

  private synchronized void close(Status status) {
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
    listener.removeSession(this);
    listener.getArbiter().removeSender(sender);
    uploads.values().forEach(upload -> listener.getUploads().interrupt(this, upload));
    uploads.clear();
  }
}
