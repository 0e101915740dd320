import dev.tallow.devcluster.LinkConditions;
import dev.tallow.devcluster.Site;
import dev.tallow.devcluster.packet.NetworkNamespace;
import dev.tallow.devcluster.packet.PacketLink;
import dev.tallow.devcluster.packet.TunDevice;
import dev.tallow.rpc.link.Certificates;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.codec.quic.*;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures Netty's QUIC with BBR over the packet link at 800 Mbps and 60 ms. Arguments: a new
 * directory for certificates, the loss in percent, the connection count and the UDP buffer size.
 */
public final class QuicProbe {
  private static final AtomicLong RECEIVED_BYTES = new AtomicLong();
  private static final ByteBuf CONTENT = Unpooled.directBuffer(65536).writeZero(65536);

  public static void main(String[] arguments) throws Exception {
    Path tls = Path.of(arguments[0]);
    Certificates.generate(tls);
    int bufferBytes = Integer.parseInt(arguments[3]);
    NetworkNamespace.requirePrivate();
    PacketLink.connectDevices(new TunDevice(Site.SOURCE), new TunDevice(Site.REMOTE))
        .applyConditions(new LinkConditions(true, true, 800, 60, Double.parseDouble(arguments[1])));
    QuicSslContext serverTls =
        QuicSslContextBuilder.forServer(
                tls.resolve("server.key").toFile(), null, tls.resolve("server.pem").toFile())
            .applicationProtocols("probe")
            .build();
    QuicSslContext clientTls =
        QuicSslContextBuilder.forClient()
            .trustManager(tls.resolve("ca.pem").toFile())
            .applicationProtocols("probe")
            .build();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      bindChannel(
          configureCodec(new QuicServerCodecBuilder())
              .sslContext(serverTls)
              .streamHandler(new Receiver())
              .build(),
          7420 + index,
          bufferBytes);
      ChannelHandler codec =
          configureCodec(new QuicClientCodecBuilder())
              .sslEngineProvider(quic -> clientTls.newEngine(quic.alloc(), "tallow-server", 7420))
              .build();
      QuicChannel.newBootstrap(bindChannel(codec, 0, bufferBytes))
          .streamHandler(new Receiver())
          .remoteAddress(new InetSocketAddress(TunDevice.REMOTE_ALIAS, 7420 + index))
          .connect()
          .get()
          .createStream(QuicStreamType.BIDIRECTIONAL, new Sender());
    }
    Thread.sleep(10_000);
    long startBytes = RECEIVED_BYTES.get();
    Thread.sleep(10_000);
    System.out.println((RECEIVED_BYTES.get() - startBytes) / 1_250_000 + " Mbps");
    System.exit(0);
  }

  private static <B extends QuicCodecBuilder<B>> B configureCodec(B builder) {
    return builder
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        .maxSendUdpPayloadSize(1472)
        .maxRecvUdpPayloadSize(1472)
        .initialMaxData(64 << 20)
        .initialMaxStreamDataBidirectionalLocal(64 << 20)
        .initialMaxStreamDataBidirectionalRemote(64 << 20)
        .initialMaxStreamsBidirectional(1);
  }

  private static Channel bindChannel(ChannelHandler codec, int port, int bufferBytes)
      throws InterruptedException {
    return new Bootstrap()
        .group(new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()))
        .channel(EpollDatagramChannel.class)
        .option(ChannelOption.SO_RCVBUF, bufferBytes)
        .option(ChannelOption.SO_SNDBUF, bufferBytes)
        .handler(codec)
        .bind(port)
        .sync()
        .channel();
  }

  @ChannelHandler.Sharable
  private static final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      RECEIVED_BYTES.addAndGet(bytes.readableBytes());
    }
  }

  private static final class Sender extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      for (int index = 0; index < 32; index++) {
        writeNext(context);
      }
    }

    private void writeNext(ChannelHandlerContext context) {
      context
          .writeAndFlush(CONTENT.retainedDuplicate())
          .addListener(written -> context.executor().execute(() -> writeNext(context)));
    }
  }
}
