package dev.tallow.hbase.store;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;

/**
 * Starts each new HDFS client at the NameNode to which this process last failed over. Hadoop's own
 * provider starts at the first one, so every client would wait for a hung NameNode again. Its calls
 * have {@link NameNodeTimeouts}.
 */
public final class SharedFailoverProxyProvider<T> extends ConfiguredFailoverProxyProvider<T> {
  /** By the addresses of a nameservice's NameNodes, because both sites may use one name. */
  private static final Map<String, String> CURRENT_ADDRESSES = new ConcurrentHashMap<>();

  private final String nameService;
  private final Configuration siteTimeoutConfiguration;
  private final Map<InetSocketAddress, T> siteTimeoutProxies = new HashMap<>();

  /** Hadoop calls this by reflection. */
  public SharedFailoverProxyProvider(
      Configuration configuration, URI uri, Class<T> protocol, HAProxyFactory<T> factory) {
    super(configuration, uri, protocol, factory);
    // The superclass creates its proxies from its own copy, when they are first used.
    siteTimeoutConfiguration = new Configuration(conf);
    HdfsClients.limitRpcTimeout(conf);
    nameService = proxies.stream().map(proxy -> proxy.proxyInfo).sorted().toList().toString();
    String address = CURRENT_ADDRESSES.get(nameService);
    int index = proxies.stream().map(proxy -> proxy.proxyInfo).toList().indexOf(address);
    for (int step = 0; step < index; step++) {
      super.performFailover(null);
    }
  }

  @Override
  public synchronized ProxyInfo<T> getProxy() {
    NNProxyInfo<T> current = (NNProxyInfo<T>) super.getProxy();
    var handler =
        new NameNodeTimeouts(
            current.proxyInfo,
            Duration.ofMillis(Client.getRpcTimeout(conf)),
            current.proxy,
            () -> getSiteTimeoutProxy(current.getAddress()));
    return new ProxyInfo<>(Reflection.newProxy(xface, handler), current.proxyInfo);
  }

  private synchronized T getSiteTimeoutProxy(InetSocketAddress address) {
    return siteTimeoutProxies.computeIfAbsent(
        address,
        key -> {
          try {
            return factory.createProxy(
                siteTimeoutConfiguration, address, xface, ugi, false, getFallbackToSimpleAuth());
          } catch (IOException e) {
            throw new UncheckedIOException("cannot create a client of NameNode " + address, e);
          }
        });
  }

  @Override
  public synchronized void close() throws IOException {
    siteTimeoutProxies.values().forEach(RPC::stopProxy);
    super.close();
  }

  @Override
  public synchronized void performFailover(T currentProxy) {
    super.performFailover(currentProxy);
    CURRENT_ADDRESSES.put(nameService, getProxy().proxyInfo);
  }
}
