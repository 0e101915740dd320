package dev.tallow.rpc.link;

import com.google.common.net.HostAndPort;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.work.Ownership;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent's connections to each of {@code link.servers}. Confined to {@code executor}. */
final class ServerSet {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSet.class);
  private static final long RECONNECT_MILLIS = 500;
  private static final long KEEPALIVE_MILLIS = 1000;

  /** After an outage, a tenant waits this long for its own server, which holds its uploads. */
  private static final long REJOIN_MILLIS = 1500;

  private static final String ARBITER_KEY = "link arbiter";

  /** What one connection carries with Linux's default socket buffers and a round trip of 100 ms. */
  private static final long CONNECTION_BYTES_PER_SECOND = 20_000_000;

  private static final int MAX_CONNECTIONS_PER_SERVER = 8;

  private static final Comparator<ServerConnection> LEAST_LOADED =
      Comparator.comparing((ServerConnection connection) -> !connection.isResponsive())
          .thenComparingLong(ServerConnection::getPendingBytes);

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Executor executor;
  private final ServerConnection.Events events;
  private final Map<Slot, ServerConnection> connections = new LinkedHashMap<>();
  private final Map<Slot, Long> connectTimes = new HashMap<>();
  private final Map<String, String> serverNames = new HashMap<>();
  private final Map<String, String> failureCauses = new HashMap<>();
  private long downTime;
  private @Nullable ServerConnection arbiter;

  private record Slot(String address, int index) {}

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
    int connectionCount = computeConnectionCount();
    for (String address : addresses) {
      // Further connections wait for the first, so an outage costs one attempt per server.
      boolean up = listUp().stream().anyMatch(other -> other.getAddress().equals(address));
      for (int index = 0; index < (up ? connectionCount : 1); index++) {
        Slot slot = new Slot(address, index);
        if (!connections.containsKey(slot)
            && Math.abs(now - connectTimes.getOrDefault(slot, 0L)) >= RECONNECT_MILLIS) {
          connectTimes.put(slot, now);
          connect(slot);
        }
      }
    }
  }

  /** One tenant's log goes to one server, so the connections to each must carry the whole link. */
  private int computeConnectionCount() {
    long bandwidth = settings.get().get(LinkSettings.BANDWIDTH).getRate(clock.millis());
    return (int)
        Math.min(MAX_CONNECTIONS_PER_SERVER, (bandwidth - 1) / CONNECTION_BYTES_PER_SECOND + 1);
  }

  private void connect(Slot slot) {
    String address = slot.address();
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
      connections.put(slot, connection);
      connection.start(settings.get().get(SiteSettings.NODE_NAME));
    } catch (ConfigException e) {
      recordFailure(address, e.getMessage() + "");
    }
  }

  void recordHello(ServerConnection connection) {
    String address = connection.getAddress();
    boolean first = serverNames.put(address, connection.getServerName()) == null;
    if (failureCauses.remove(address) != null || first) {
      LOG.info("connected to server {} at {}", connection.getServerName(), address);
    }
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

  /** Returns one responsive connection to each server that has one. */
  Collection<ServerConnection> listResponsiveServers() {
    Map<String, ServerConnection> byAddress = new TreeMap<>();
    listResponsive()
        .forEach(
            connection ->
                byAddress.merge(
                    connection.getAddress(), connection, BinaryOperator.minBy(LEAST_LOADED)));
    return byAddress.values();
  }

  /** Returns the least loaded connection to the reachable server that owns {@code routingKey}. */
  ServerConnection route(String routingKey) throws LinkDownException {
    List<ServerConnection> candidates = listUp();
    Collection<String> names =
        clock.millis() - downTime < REJOIN_MILLIS ? serverNames.values() : listNames(candidates);
    return selectOwner(candidates, names, routingKey).stream()
        .min(LEAST_LOADED)
        .orElseThrow(() -> new LinkDownException("no server is reachable: " + failureCauses));
  }

  /**
   * Returns a connection to the server whose arbiter all agents use. The arbiter counts credit per
   * connection, so the choice changes only when it must.
   */
  Optional<ServerConnection> findArbiter() {
    List<ServerConnection> candidates = listResponsive();
    List<ServerConnection> usable = selectOwner(candidates, listNames(candidates), ARBITER_KEY);
    if (arbiter == null || !usable.contains(arbiter)) {
      arbiter = usable.isEmpty() ? null : usable.get(0);
    }
    return Optional.ofNullable(arbiter);
  }

  private static List<String> listNames(List<ServerConnection> candidates) {
    return candidates.stream().map(ServerConnection::getServerName).distinct().toList();
  }

  private static List<ServerConnection> selectOwner(
      List<ServerConnection> candidates, Collection<String> names, String key) {
    if (names.isEmpty()) {
      return List.of();
    }
    String owner = Ownership.selectOwner(names, key);
    return candidates.stream().filter(server -> server.getServerName().equals(owner)).toList();
  }

  void flushAll() {
    connections.values().forEach(ServerConnection::flush);
  }

  void closeAll() {
    connections.values().forEach(connection -> connection.close("the agent is stopping"));
  }
}
