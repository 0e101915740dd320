package dev.tallow.rpc.link;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.format.ByteOutput;
import dev.tallow.common.store.DocumentFormat;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;

/**
 * One TCP connection to a server, which ends at its first failure. Confined to the thread on which
 * the channel runs its callbacks.
 */
final class ServerConnection extends ClientCall.Listener<byte[]> implements FrameChannel {
  private final ManagedChannel channel;
  private final ClientCall<byte[], byte[]> stream;
  private final FrameChannel.Listener listener;
  private boolean closed;

  private ServerConnection(ManagedChannel channel, FrameChannel.Listener listener) {
    this.channel = channel;
    this.stream = channel.newCall(LinkProtocol.STREAM, CallOptions.DEFAULT);
    this.listener = listener;
  }

  /**
   * Returns a factory for the connections of one session, or throws {@link ConfigException}.
   *
   * @param executor runs the connections' callbacks
   */
  static FrameChannel.Factory createFactory(String address, Settings settings, Executor executor) {
    HostAndPort target = LinkProtocol.parseAddress(LinkSettings.SERVERS, address);
    NettyChannelBuilder builder =
        NettyChannelBuilder.forAddress(
                target.getHost(), target.getPort(), LinkTls.loadAgentCredentials(settings))
            .overrideAuthority(Certificates.SERVER_NAME)
            .executor(executor)
            .withOption(ChannelOption.SO_LINGER, 0)
            .disableRetry()
            .disableServiceConfigLookUp()
            .flowControlWindow(LinkProtocol.FLOW_CONTROL_BYTES)
            .maxInboundMessageSize(LinkProtocol.MAX_MESSAGE_BYTES);
    String sessionId = UUID.randomUUID().toString();
    return (role, listener) -> {
      Metadata headers = LinkProtocol.buildHeaders();
      headers.put(
          role == FrameChannel.Role.CONTROL
              ? LinkProtocol.SESSION_HEADER
              : LinkProtocol.STRIPE_HEADER,
          sessionId);
      ServerConnection connection = new ServerConnection(builder.build(), listener);
      connection.stream.start(connection, headers);
      connection.stream.request(Integer.MAX_VALUE);
      return connection;
    };
  }

  @Override
  public int sendMessage(List<Frame> frames) {
    ByteOutput message = new ByteOutput();
    frames.forEach(frame -> FrameCodec.encode(frame, message));
    if (!closed) {
      stream.sendMessage(message.toArray());
    }
    return message.getSize() + LinkProtocol.MESSAGE_OVERHEAD_BYTES;
  }

  /** An older server would store this agent's runs, and later take them for damaged. */
  @Override
  public void onHeaders(Metadata headers) {
    if (LinkProtocol.readVersion(headers) < DocumentFormat.VERSION) {
      fail("it runs an older release than this agent; upgrade the servers first");
    }
  }

  @Override
  public void onMessage(byte[] message) {
    listener.onMessageStart();
    try {
      for (Frame frame : FrameCodec.decode(message)) {
        if (!closed) {
          listener.onFrame(frame);
        }
      }

    } catch (IOException e) {
      fail(e.getMessage() + "");
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.getCode() == Status.Code.UNIMPLEMENTED) {
      fail("it does not speak " + LinkProtocol.SERVICE + "; run one release at both sites");
    } else if (status.getCause() != null) {
      fail(Throwables.getRootCause(status.getCause()).toString());
    } else {
      fail(status.getCode() + ": " + status.getDescription());
    }
  }

  private void fail(String cause) {
    if (!closed) {
      close();
      listener.onFailure(cause);
    }
  }

  @Override
  public void close() {
    closed = true;
    channel.shutdownNow();
  }
}
