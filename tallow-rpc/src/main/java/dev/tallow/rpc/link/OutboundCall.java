package dev.tallow.rpc.link;

import dev.tallow.common.link.SendQueue;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.RefusedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request on one connection, from its first slice to its response. Not thread-safe. */
final class OutboundCall implements SendQueue.Transfer {
  /** A smaller request is sent again instead of resumed. */
  private static final int MIN_RESUMABLE_BYTES = 32 << 10;

  private final String tenant;
  private final TrafficClass trafficClass;
  private final Request request;
  private final long key;
  private final CompletableFuture<byte[]> result = new CompletableFuture<>();
  private final ByteArrayOutputStream response = new ByteArrayOutputStream();
  private @Nullable ServerConnection connection;
  private long callId;
  private boolean opened;
  private boolean awaitingOffset;
  private int offset;

  OutboundCall(String tenant, TrafficClass trafficClass, Request request) {
    this.tenant = tenant;
    this.trafficClass = trafficClass;
    this.request = request;
    boolean resumable =
        trafficClass != TrafficClass.CONTROL && request.getLength() >= MIN_RESUMABLE_BYTES;
    this.key = resumable ? request.computeKey() : 0;
  }

  CompletableFuture<byte[]> getResult() {
    return result;
  }

  /** Returns the key under which a server keeps the bytes that it received, or zero. */
  long getResumeKey() {
    return key;
  }

  boolean isOpened() {
    return opened;
  }

  int getLength() {
    return request.getLength();
  }

  /** Assigns the call to a connection, and with {@code resume} asks where to continue. */
  void attach(ServerConnection target, boolean resume) {
    connection = target;
    callId = target.registerCall(this);
    awaitingOffset = resume;
    if (resume) {
      open(target);
    }
  }

  private void open(ServerConnection target) {
    opened = true;
    target
        .getWriter()
        .write(
            new Frame.Open(
                callId,
                request.method(),
                request.header().length,
                request.payload().length,
                key,
                awaitingOffset));
  }

  void resumeAt(int serverOffset) {
    offset = serverOffset;
    awaitingOffset = false;
  }

  @Override
  public String getTenant() {
    return tenant;
  }

  @Override
  public TrafficClass getTrafficClass() {
    return trafficClass;
  }

  @Override
  public long getSendableBytes() {
    return connection == null || awaitingOffset || !connection.isResponsive()
        ? 0
        : getLength() - offset;
  }

  @Override
  public long getConnectionBacklogBytes() {
    return Objects.requireNonNull(connection).getInFlightBytes();
  }

  @Override
  public void sendSlice(int byteCount) {
    ServerConnection target = Objects.requireNonNull(connection);
    if (!opened) {
      open(target);
    }
    int headerLength = request.header().length;
    int headerBytes = Math.max(0, Math.min(byteCount, headerLength - offset));
    target.getWriter().writeData(callId, request.header(), offset, headerBytes);
    target
        .getWriter()
        .writeData(
            callId,
            request.payload(),
            offset + headerBytes - headerLength,
            byteCount - headerBytes);
    offset += byteCount;
  }

  @Override
  public boolean isFinished() {
    return offset >= getLength() || result.isDone();
  }

  void appendResponse(Frame.Data data) throws IOException {
    if (response.size() + data.length() > LinkProtocol.MAX_BODY_BYTES) {
      throw new IOException("a response exceeds " + LinkProtocol.MAX_BODY_BYTES + " bytes");
    }
    response.write(data.buffer(), data.offset(), data.length());
  }

  void complete(Frame.Outcome outcome) {
    if (outcome == Frame.Outcome.OK) {
      result.complete(response.toByteArray());
      return;
    }
    String message = response.toString(StandardCharsets.UTF_8);
    result.completeExceptionally(
        outcome == Frame.Outcome.REFUSED
            ? new RefusedException(message)
            : new IOException(message));
  }
}
