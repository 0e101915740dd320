package dev.tallow.hbase.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.NameNodeProxiesClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolPB;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolServerSideTranslatorPB;
import org.apache.hadoop.hdfs.server.namenode.ha.AbstractNNFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A proxy connects only at its first call. */
class SharedFailoverProxyProviderTest {
  @Test
  void newClientStartsAtTheNameNodeThatAnotherFailedOverTo() throws IOException {
    try (var first = createProvider(1, 2)) {
      String hungAddress = first.getProxy().proxyInfo;
      first.performFailover(first.getProxy().proxy);

      try (var second = createProvider(1, 2);
          var otherSite = createProvider(3, 4)) {
        assertThat(second.getProxy().proxyInfo)
            .isEqualTo(first.getProxy().proxyInfo)
            .isNotEqualTo(hungAddress);
        assertThat(otherSite.getProxy().proxyInfo).endsWith(":3");
      }
    }
  }

  @Test
  void onlyASiteWithAnotherNameNodeGetsTheShortTimeout() throws IOException {
    Configuration single = new Configuration();
    HdfsClients.limitNameNodeTimeout(single);

    assertThat(Client.getRpcTimeout(single)).isEqualTo(120_000);
    // A NameNode without HA beside the nameservice gets no retry.
    assertThat(Client.getRpcTimeout(createConfiguration(1, 2))).isEqualTo(120_000);
    try (var provider = createProvider(1, 2)) {
      assertThat(RPC.getConnectionIdForProxy(provider.getProxy().proxy))
          .hasFieldOrPropertyWithValue("rpcTimeout", 5_000);
    }
  }

  @Test
  void retriesOutlastSafeModeAsLongAsWithTheSitesBackoff() {
    Configuration configuration = createConfiguration(1, 2);

    assertThat(
            configuration.getInt("dfs.client.retry.max.attempts", 10)
                * configuration.getInt("dfs.client.failover.sleep.max.millis", 15_000))
        .isEqualTo(10 * 15_000);
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nameNodeThatIsSlowerThanTheShortTimeoutExecutesCalls() throws IOException {
    ClientProtocol slowNameNode =
        Reflection.newProxy(
            ClientProtocol.class,
            (proxy, method, arguments) -> {
              Thread.sleep(6_000);
              return method.getName().equals("mkdirs") ? true : null;
            });
    Configuration serverConfiguration = new Configuration();
    RPC.setProtocolEngine(
        serverConfiguration, ClientNamenodeProtocolPB.class, ProtobufRpcEngine2.class);
    RPC.Server server =
        new RPC.Builder(serverConfiguration)
            .setProtocol(ClientNamenodeProtocolPB.class)
            .setInstance(
                ClientNamenodeProtocol.newReflectiveBlockingService(
                    new ClientNamenodeProtocolServerSideTranslatorPB(slowNameNode)))
            .setBindAddress("127.0.0.1")
            .setNumHandlers(8)
            .build();
    server.start();
    int port = server.getPort();
    try (FileSystem client =
        FileSystem.newInstance(URI.create("hdfs://site"), createConfiguration(port, port))) {
      assertThat(client.mkdirs(new Path("/directory"))).isTrue();
    } finally {
      server.stop();
    }
  }

  private static AbstractNNFailoverProxyProvider<ClientProtocol> createProvider(
      int firstPort, int secondPort) throws IOException {
    return NameNodeProxiesClient.createFailoverProxyProvider(
        createConfiguration(firstPort, secondPort),
        URI.create("hdfs://site"),
        ClientProtocol.class,
        true,
        null);
  }

  private static Configuration createConfiguration(int firstPort, int secondPort) {
    Configuration configuration = new Configuration();
    configuration.set(
        "dfs.client.failover.proxy.provider.site", ConfiguredFailoverProxyProvider.class.getName());
    configuration.setBoolean("dfs.client.failover.random.order", false);
    configuration.set("dfs.nameservices", "site");
    configuration.set("dfs.ha.namenodes.site", "one,two");
    configuration.set("dfs.namenode.rpc-address.site.one", "127.0.0.1:" + firstPort);
    configuration.set("dfs.namenode.rpc-address.site.two", "127.0.0.1:" + secondPort);
    HdfsClients.limitNameNodeTimeout(configuration);
    return configuration;
  }
}
