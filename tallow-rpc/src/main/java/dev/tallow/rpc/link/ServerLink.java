package dev.tallow.rpc.link;

import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.AgentLinkReport;
import dev.tallow.common.link.BarrierRequests;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.SealRequests;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.DocumentFormat;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Placement;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.rpc.LinkHandlers;
import dev.tallow.rpc.RpcMethod;
import dev.tallow.rpc.full.FailoverMethods;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The typed requests that a server handles. {@link AgentLink} is the other end. */
public final class ServerLink implements LinkHandlers {
  public static final RpcMethod<BarrierRequests.Poll, BarrierRequests.Pending> POLL_BARRIERS =
      new RpcMethod<>(
          "log.barrier",
          BarrierRequests.Poll.class,
          BarrierRequests.Pending.class,
          FailoverMethods.RESPONSE_VERSION);

  /** Agents of release 0.3.0 call this instead of {@link #POLL_BARRIERS}. */
  public static final RpcMethod<SealRequests.Poll, SealRequests.Tenants> LIST_SEAL_REQUESTS =
      new RpcMethod<>("log.seal", SealRequests.Poll.class, SealRequests.Tenants.class);

  public static final RpcMethod<SealRequests.Poll, Placement> GET_PLACEMENT =
      new RpcMethod<>("placement", SealRequests.Poll.class, Placement.class);

  static final String SHIPMENT = "log";
  static final String FRAMES = "frames";
  static final String IDLE = "idle-frames";

  /** Agents of release 0.4.0 call this instead of {@link #IDLE}. */
  private static final String HEARTBEAT = "idle";

  static final String STATUS = "status";

  private final LinkListener listener;
  private final DocumentFormat documents;

  record StatusRequest(String agent, long lifetimeMillis, AgentLinkReport report) {}

  /** Registers the methods of the log stream with {@code listener}. */
  public ServerLink(
      LinkListener listener, LogReceiver receiver, Storage storage, InstantSource clock) {
    this.listener = listener;
    this.documents = storage.documents();
    LogCodec codec = new LogCodec(documents);
    listener.register(
        SHIPMENT,
        Lane.LOG,
        request ->
            LogCodec.encodeReceipt(
                receiver.receiveShipment(
                    codec.decodeShipment(request.header()), request.payload())));
    listener.registerAsync(
        IDLE,
        Lane.LOG,
        request ->
            receiver
                .receiveIdleRanges(LogCodec.decodeIdleRanges(request.header()))
                .thenApply(done -> Cell.EMPTY));
    listener.registerAsync(
        HEARTBEAT,
        Lane.LOG,
        request ->
            receiver
                .receiveHeartbeat(LogCodec.decodeIdleRanges(request.header()))
                .thenApply(done -> Cell.EMPTY));
    registerFrames(receiver::receiveFrames);
    listener.register(
        STATUS,
        Lane.LOG,
        request -> {
          StatusRequest status =
              storage.documents().decode(STATUS, request.header(), StatusRequest.class);
          status
              .report()
              .withExpiry(clock.millis() + status.lifetimeMillis())
              .store(storage, status.agent());
          return Cell.EMPTY;
        });
  }

  /** Makes {@code receiver} answer {@link AgentLink#sendFrames}. */
  private void registerFrames(
      Function<Map<TenantId, LogFrame>, CompletableFuture<Map<TenantId, FrameReceipt>>> receiver) {
    listener.registerAsync(
        FRAMES,
        Lane.LOG,
        request -> {
          Map<TenantId, LogFrame> frames = FrameBatchCodec.decodeFrames(request);
          return receiver
              .apply(frames)
              .thenApply(receipts -> FrameBatchCodec.encodeReceipts(frames, receipts));
        });
  }

  @Override
  public <Q, R> void register(RpcMethod<Q, R> method, Handler<Q, R> handler) {
    listener.register(
        method.name(),
        Lane.FULL,
        request -> {
          Q decoded = documents.decode(method.name(), request.header(), method.requestType());
          return documents.encodeAsVersion(
              Objects.requireNonNull(handler.handle(decoded, request.payload())),
              method.responseVersion());
        });
  }
}
