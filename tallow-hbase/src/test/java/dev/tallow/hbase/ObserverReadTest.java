package dev.tallow.hbase;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.ha.HAServiceProtocol.HAServiceState;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ClientHAProxyFactory;
import org.apache.hadoop.hdfs.server.namenode.ha.ObserverReadProxyProvider;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records the calls that Hadoop's client makes at a site with an observer NameNode. */
class ObserverReadTest {
  private final List<String> calls = new ArrayList<>();

  @Test
  void everyReadFirstAsksForTheActiveNameNodesLatestEdit(@TempDir Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve("hbase-site.xml"),
        """
        <configuration>
        <property><name>dfs.client.failover.proxy.provider.site</name><value>%s</value></property>
        <property><name>dfs.ha.namenodes.site</name><value>one</value></property>
        <property><name>dfs.nameservices</name><value>site</value></property>
        <property><name>dfs.namenode.rpc-address.site.one</name><value>127.0.0.1:0</value></property>
        </configuration>
        """
            .formatted(ObserverReadProxyProvider.class.getName()));
    Settings settings = new Settings(Map.of("source.hbase-config", directory.toString()));
    ClientProtocol client =
        new ObserverReadProxyProvider<>(
                HBaseSite.load(settings, SiteSettings.SOURCE_HBASE_CONFIG).getConfiguration(),
                URI.create("hdfs://site"),
                ClientProtocol.class,
                new RecordingFactory())
            .getProxy()
            .proxy;

    client.getFileInfo("/first");
    client.getFileInfo("/second");

    assertThat(calls).containsExactly("msync", "getFileInfo", "msync", "getFileInfo");
  }

  private final class RecordingFactory extends ClientHAProxyFactory<ClientProtocol> {
    @Override
    public ClientProtocol createProxy(
        Configuration configuration,
        InetSocketAddress address,
        Class<ClientProtocol> protocol,
        UserGroupInformation user,
        boolean withRetries,
        AtomicBoolean fallbackToSimpleAuth) {
      return Reflection.newProxy(
          protocol,
          (proxy, method, arguments) -> {
            if (method.getName().equals("getHAServiceState")) {
              return HAServiceState.OBSERVER;
            }
            calls.add(method.getName());
            return null;
          });
    }
  }
}
