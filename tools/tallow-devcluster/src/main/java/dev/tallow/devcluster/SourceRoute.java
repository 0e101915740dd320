package dev.tallow.devcluster;

import com.google.common.io.Closeables;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CommonConfigurationKeysPublic;
import org.apache.hadoop.hbase.HConstants;
import org.apache.hadoop.hbase.ServerName;
import org.apache.hadoop.hbase.client.MetricsConnection;
import org.apache.hadoop.hbase.ipc.NettyRpcClient;
import org.apache.hadoop.hbase.ipc.RpcClientFactory;
import org.apache.hadoop.hbase.security.User;
import org.apache.hadoop.net.StandardSocketFactory;
import org.apache.hbase.thirdparty.com.google.protobuf.BlockingRpcChannel;
import org.apache.hbase.thirdparty.com.google.protobuf.RpcChannel;
import org.jspecify.annotations.Nullable;

/**
 * Routes the servers' connections to the source's ZooKeeper, HBase and HDFS through the {@link
 * LinkEmulator}. Those nodes advertise their own addresses, so the clients replace the host by
 * {@link #PROXY_HOST}, on which the emulator listens with the same ports.
 */
public final class SourceRoute {
  static final String PROXY_HOST = "127.0.0.2";

  private SourceRoute() {}

  /** Returns the properties in which the servers' view of the source differs from its own. */
  static Map<String, String> getClientProperties() {
    return Map.of(
        HConstants.ZOOKEEPER_QUORUM,
        PROXY_HOST,
        RpcClientFactory.CUSTOM_RPC_CLIENT_IMPL_CONF_KEY,
        ProxiedRpcClient.class.getName(),
        CommonConfigurationKeysPublic.HADOOP_RPC_SOCKET_FACTORY_CLASS_DEFAULT_KEY,
        ProxiedSocketFactory.class.getName());
  }

  /** The client of the master and the RegionServers. */
  public static final class ProxiedRpcClient extends NettyRpcClient {
    public ProxiedRpcClient(
        Configuration configuration,
        String clusterId,
        SocketAddress localAddress,
        MetricsConnection metrics,
        Map<String, byte[]> attributes) {
      super(configuration, clusterId, localAddress, metrics, attributes);
    }

    @Override
    public BlockingRpcChannel createBlockingRpcChannel(ServerName server, User user, int timeout) {
      return super.createBlockingRpcChannel(replaceHost(server), user, timeout);
    }

    @Override
    public RpcChannel createRpcChannel(ServerName server, User user, int timeout) {
      return super.createRpcChannel(replaceHost(server), user, timeout);
    }

    private static ServerName replaceHost(ServerName server) {
      return ServerName.valueOf(PROXY_HOST, server.getPort(), server.getStartCode());
    }
  }

  /** The sockets to NameNodes and DataNodes. Hadoop creates them unconnected. */
  public static final class ProxiedSocketFactory extends StandardSocketFactory {
    @Override
    public Socket createSocket() {
      return new ProxiedSocket();
    }
  }

  /**
   * HDFS reads blocks only through a channel. Hadoop would connect that itself, so this socket has
   * none until it is connected.
   */
  private static final class ProxiedSocket extends Socket {
    private volatile @Nullable SocketChannel channel;

    @Override
    public void connect(SocketAddress address, int timeout) throws IOException {
      SocketChannel opened = SocketChannel.open();
      channel = opened;
      opened.socket().setTcpNoDelay(true);
      opened
          .socket()
          .connect(
              new InetSocketAddress(PROXY_HOST, ((InetSocketAddress) address).getPort()), timeout);
    }

    @Override
    public @Nullable SocketChannel getChannel() {
      return channel;
    }

    @Override
    public InetAddress getInetAddress() {
      return InetAddresses.forString(PROXY_HOST);
    }

    @Override
    public @Nullable SocketAddress getRemoteSocketAddress() {
      SocketChannel opened = channel;
      return opened == null ? null : opened.socket().getRemoteSocketAddress();
    }

    @Override
    public @Nullable SocketAddress getLocalSocketAddress() {
      SocketChannel opened = channel;
      return opened == null ? null : opened.socket().getLocalSocketAddress();
    }

    @Override
    public synchronized void close() throws IOException {
      super.close();
      Closeables.close(channel, /* swallowIOException= */ false);
    }
  }
}
