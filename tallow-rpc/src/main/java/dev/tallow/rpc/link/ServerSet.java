package dev.tallow.rpc.link;

import com.google.common.net.HostAndPort;
import dev.tallow.core.config.ConfigException;
import dev.tallow.core.config.LinkSettings;
import dev.tallow.core.config.Settings;
import dev.tallow.core.config.SiteSettings;
import dev.tallow.core.link.LinkDownException;
import dev.tallow.core.work.Ownership;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent's connections, one to each of {@code link.servers}. Confined to {@code executor}. */
final class ServerSet {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSet.class);
  private static final long RECONNECT_MILLIS = 500;
  private static final long KEEPALIVE_MILLIS = 1000;

  /** After an outage, a tenant waits this long for its own server, which holds its uploads. */
  private static final long REJOIN_MILLIS = 1500;

  private static final String ARBITER_KEY = "link arbiter";

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Executor executor;
  private final ServerConnection.Events events;
  private final Map<String, ServerConnection> connections = new TreeMap<>();
  private final Map<String, Long> connectTimes = new HashMap<>();
  private final Map<String, String> serverNames = new HashMap<>();
  private final Map<String, String> failureCauses = new HashMap<>();
  private long downTime;

  ServerSet(
      Supplier<Settings> settings,
      InstantSource clock,
      Executor executor,
      ServerConnection.Events events) {
    this.settings = settings;
    this.clock = clock;
    this.executor = executor;
    this.events = events;
  }

  /** Closes silent connections, replaces closed ones, and keeps idle ones alive. */
  void maintainConnections() {
    List<String> addresses = settings.get().get(LinkSettings.SERVERS);
    long timeoutMillis = settings.get().get(LinkSettings.TIMEOUT).toMillis();
    for (ServerConnection connection : connections.values()) {
      if (!addresses.contains(connection.getAddress())) {
        connection.close("it was removed from " + LinkSettings.SERVERS.key());
      } else if (connection.getSilenceMillis() > timeoutMillis) {
        connection.close("it was silent for " + timeoutMillis + " ms");
      } else if (connection.isCongested(timeoutMillis)) {
        // The link slowed sharply. Only a reset takes the queued bytes back from the socket.
        connection.close("sent data was not acknowledged in " + timeoutMillis + " ms");
      } else if (connection.isUp() && connection.getIdleMillis() >= KEEPALIVE_MILLIS) {
        connection.getWriter().sendMessage();
      }
      connection.expireCalls();
    }
    connections.values().removeIf(ServerConnection::isClosed);
    serverNames.keySet().retainAll(addresses);
    long now = clock.millis();
    if (listUp().isEmpty()) {
      downTime = now;
    }
    for (String address : addresses) {
      if (!connections.containsKey(address)
          && Math.abs(now - connectTimes.getOrDefault(address, 0L)) >= RECONNECT_MILLIS) {
        connectTimes.put(address, now);
        connect(address);
      }
    }
  }

  private void connect(String address) {
    try {
      HostAndPort target = LinkProtocol.parseAddress(LinkSettings.SERVERS, address);
      NettyChannelBuilder builder =
          NettyChannelBuilder.forAddress(
                  target.getHost(), target.getPort(), LinkTls.loadAgentCredentials(settings.get()))
              .overrideAuthority(Certificates.SERVER_NAME)
              .executor(executor)
              .withOption(ChannelOption.SO_LINGER, 0)
              .disableRetry()
              .disableServiceConfigLookUp()
              .flowControlWindow(LinkProtocol.FLOW_CONTROL_BYTES)
              .maxInboundMessageSize(LinkProtocol.MAX_MESSAGE_BYTES);
      ServerConnection connection = new ServerConnection(address, builder.build(), events, clock);
      connections.put(address, connection);
      connection.start(settings.get().get(SiteSettings.NODE_NAME));
    } catch (ConfigException e) {
      recordFailure(address, e.getMessage() + "");
    }
  }

  void recordHello(ServerConnection connection) {
    serverNames.put(connection.getAddress(), connection.getServerName());
    failureCauses.remove(connection.getAddress());
    LOG.info("connected to server {} at {}", connection.getServerName(), connection.getAddress());
  }

  void recordFailure(String address, String cause) {
    if (!cause.equals(failureCauses.put(address, cause))) {
      LOG.warn("server {} is unreachable, and is retried until it answers: {}", address, cause);
    }
  }

  List<ServerConnection> listUp() {
    return connections.values().stream().filter(ServerConnection::isUp).toList();
  }

  List<ServerConnection> listResponsive() {
    return connections.values().stream().filter(ServerConnection::isResponsive).toList();
  }

  /** Returns the connection to the owner of {@code tenant} among the reachable servers. */
  ServerConnection route(String tenant) throws LinkDownException {
    List<ServerConnection> candidates = listUp();
    Collection<String> names =
        clock.millis() - downTime < REJOIN_MILLIS ? serverNames.values() : listNames(candidates);
    return findOwner(candidates, names, tenant)
        .orElseThrow(() -> new LinkDownException("no server is reachable: " + failureCauses));
  }

  /** Returns the connection to the server whose arbiter all agents use. */
  Optional<ServerConnection> findArbiter() {
    List<ServerConnection> candidates = listResponsive();
    return findOwner(candidates, listNames(candidates), ARBITER_KEY);
  }

  private static List<String> listNames(List<ServerConnection> candidates) {
    return candidates.stream().map(ServerConnection::getServerName).toList();
  }

  private static Optional<ServerConnection> findOwner(
      List<ServerConnection> candidates, Collection<String> names, String key) {
    if (names.isEmpty()) {
      return Optional.empty();
    }
    String owner = Ownership.selectOwner(names, key);
    return candidates.stream().filter(server -> server.getServerName().equals(owner)).findFirst();
  }

  void flushAll() {
    connections.values().forEach(ServerConnection::flush);
  }

  void closeAll() {
    connections.values().forEach(connection -> connection.close("the agent is stopping"));
  }
}
