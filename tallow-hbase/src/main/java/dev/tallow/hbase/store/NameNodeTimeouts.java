package dev.tallow.hbase.store;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls one NameNode with a short timeout, so that a hung one is left early, or with the site's
 * timeout while it is slow. A timeout closes the connection, and a NameNode discards that
 * connection's queued calls. So one whose queue is longer than the timeout would execute no call.
 *
 * <p>After a timeout, two reads in a row get the site's timeout. A hung NameNode answers neither,
 * and one that was only paused answers the second at once. Hadoop gives a repeated call the id for
 * the NameNode's retry cache only if its proxy has an {@link RpcInvocationHandler}.
 */
final class NameNodeTimeouts implements RpcInvocationHandler {
  private static final Logger LOG = LoggerFactory.getLogger(NameNodeTimeouts.class);
  private static final Executor PROBE_EXECUTOR =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("namenode-probe-%d").build());
  private static final Set<String> PROBED_ADDRESSES = ConcurrentHashMap.newKeySet();

  /** Each slow answer renews its entry. */
  private static final Cache<String, Boolean> SLOW_ADDRESSES =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofMinutes(2)).build();

  private final String address;
  private final Duration slowLatency;
  private final Object shortTimeoutProxy;
  private final Supplier<Object> siteTimeoutProxy;

  NameNodeTimeouts(
      String address,
      Duration shortTimeout,
      Object shortTimeoutProxy,
      Supplier<Object> siteTimeoutProxy) {
    this.address = address;
    this.slowLatency = shortTimeout.dividedBy(2);
    this.shortTimeoutProxy = shortTimeoutProxy;
    this.siteTimeoutProxy = siteTimeoutProxy;
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments)
      throws Throwable {
    boolean isSlow = SLOW_ADDRESSES.getIfPresent(address) != null;
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      Object result = method.invoke(isSlow ? siteTimeoutProxy.get() : shortTimeoutProxy, arguments);
      if (isSlow && hasExceededLatency(stopwatch)) {
        SLOW_ADDRESSES.put(address, true);
      }
      return result;
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof SocketTimeoutException && PROBED_ADDRESSES.add(address)) {
        SLOW_ADDRESSES.invalidate(address);
        PROBE_EXECUTOR.execute(this::probeLatency);
      }
      throw Objects.requireNonNullElse(e.getCause(), e);
    }
  }

  private void probeLatency() {
    try {
      if (siteTimeoutProxy.get() instanceof ClientProtocol nameNode) {
        nameNode.getFileInfo("/");
        Stopwatch stopwatch = Stopwatch.createStarted();
        nameNode.getFileInfo("/");
        if (hasExceededLatency(stopwatch)) {
          LOG.warn("NameNode {} answered in {}; calls get the site's timeout", address, stopwatch);
          SLOW_ADDRESSES.put(address, true);
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("NameNode {} is not active", address, e);
    } finally {
      PROBED_ADDRESSES.remove(address);
    }
  }

  private boolean hasExceededLatency(Stopwatch stopwatch) {
    return stopwatch.elapsed().compareTo(slowLatency) > 0;
  }

  @Override
  public Client.ConnectionId getConnectionId() {
    return RPC.getConnectionIdForProxy(shortTimeoutProxy);
  }

  /** The provider owns both proxies. */
  @Override
  public void close() {}
}
