package dev.tallow.rpc.link;

import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.link.RateMeter;
import dev.tallow.common.work.Placement;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An agent's session with each of {@code link.servers}. Confined to the thread of its channels'
 * callbacks.
 */
final class ServerSet {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSet.class);
  private static final long RECONNECT_MILLIS = 500;

  /** After an outage, a tenant waits this long for its own server, which holds its uploads. */
  private static final long REJOIN_MILLIS = 1500;

  private static final String ARBITER_KEY = "link arbiter";

  /** The limit of an agent's data connections to all servers. */
  private static final int MAX_CONNECTION_COUNT = 1024;

  private static final int GUARANTEED_CONNECTIONS_PER_SERVER = 32;

  /** A third of what one CUBIC connection carries at 1% loss and 60 ms. */
  private static final long BYTES_PER_SECOND_PER_CONNECTION = 90_000;

  private static final Duration RATE_DECAY = Duration.ofSeconds(2);

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final Function<String, FrameChannel.Factory> connector;
  private final ServerSession.Events events;
  private final SendCounters counters;
  private final Map<String, ServerSession> sessions = new LinkedHashMap<>();
  private final Map<String, Long> connectTimes = new HashMap<>();
  private final Map<String, String> serverNames = new HashMap<>();
  private final Map<String, String> failureCauses = new HashMap<>();
  private final RateMeter deliveryRate = new RateMeter(RATE_DECAY);
  private long meteredBytes;
  private long downTime;
  private long linkSilenceTime;
  private boolean stopping;
  private volatile Placement placement = Placement.NONE;

  ServerSet(
      Supplier<Settings> settings,
      InstantSource clock,
      Function<String, FrameChannel.Factory> connector,
      ServerSession.Events events,
      SendCounters counters) {
    this.counters = counters;
    this.settings = settings;
    this.clock = clock;
    this.connector = connector;
    this.events = events;
  }

  /** Closes silent sessions, replaces closed ones, and keeps idle ones alive. */
  void maintainSessions() {
    List<String> addresses = settings.get().get(LinkSettings.SERVERS);
    int connectionLimit = updateConnectionLimit(addresses.size());
    for (ServerSession session : sessions.values()) {
      if (addresses.contains(session.getAddress())) {
        session.maintainSession(settings.get(), connectionLimit - getConnectionCount());
      } else {
        session.close("it was removed from " + LinkSettings.SERVERS.key());
      }
    }
    closeSilentSessions();
    sessions.values().removeIf(ServerSession::isClosed);
    serverNames.keySet().retainAll(addresses);
    long now = clock.millis();
    if (listUp().isEmpty()) {
      downTime = now;
    }
    for (String address : addresses) {
      if (!sessions.containsKey(address)
          && Math.abs(now - connectTimes.getOrDefault(address, 0L)) >= RECONNECT_MILLIS) {
        connectTimes.put(address, now);
        connect(address);
      }
    }
  }

  /**
   * While one server answers, another's silence is not the link's. The other servers take over its
   * work after {@code node.session-timeout}, so its tenants need not wait for {@code link.timeout}.
   */
  private void closeSilentSessions() {
    long now = clock.millis();
    if (listResponsive().isEmpty()) {
      linkSilenceTime = now;
    }
    long timeoutMillis = settings.get().get(SiteSettings.SESSION_TIMEOUT).toMillis();
    for (ServerSession session : listUp()) {
      if (now - Math.max(linkSilenceTime, session.getReceiveTime()) > timeoutMillis) {
        session.close("it was silent for " + timeoutMillis + " ms while another server answered");
      }
    }
  }

  /**
   * An agent can raise its rate with more connections at the other agents' expense. A limit that
   * follows each agent's rate bounds the connections of all agents by the link's rate.
   */
  private int updateConnectionLimit(int serverCount) {
    deliveryRate.add(counters.totalSliceBytes - meteredBytes, clock.millis());
    meteredBytes = counters.totalSliceBytes;
    long earnedCount =
        deliveryRate.getBytesPerSecond(clock.millis()) / BYTES_PER_SECOND_PER_CONNECTION;
    return (int)
        Math.min(
            MAX_CONNECTION_COUNT,
            Math.max(earnedCount, (long) GUARANTEED_CONNECTIONS_PER_SERVER * serverCount));
  }

  /** Returns the number of data connections to all servers. */
  int getConnectionCount() {
    return sessions.values().stream()
        .mapToInt(session -> session.getPool().getConnectionCount())
        .sum();
  }

  private void connect(String address) {
    try {
      FrameChannel.Factory channels = connector.apply(address);
      String agentName = settings.get().get(SiteSettings.NODE_NAME);
      sessions.put(
          address, new ServerSession(address, agentName, channels, events, counters, clock));
    } catch (ConfigException e) {
      recordFailure(address, e.getMessage() + "");
    }
  }

  void recordHello(ServerSession session) {
    String address = session.getAddress();
    boolean first = serverNames.put(address, session.getServerName()) == null;
    if (failureCauses.remove(address) != null || first) {
      LOG.info("connected to server {} at {}", session.getServerName(), address);
    }
  }

  void recordFailure(String address, String cause) {
    if (!stopping && !cause.equals(failureCauses.put(address, cause))) {
      LOG.warn("server {} is unreachable, and is retried until it answers: {}", address, cause);
    }
  }

  List<ServerSession> listUp() {
    return sessions.values().stream().filter(ServerSession::isUp).toList();
  }

  List<ServerSession> listResponsive() {
    return sessions.values().stream().filter(ServerSession::isResponsive).toList();
  }

  /** Returns the session with the reachable server that owns {@code routingKey}. */
  ServerSession route(String routingKey) throws LinkDownException {
    return findSession(routingKey)
        .orElseThrow(() -> new LinkDownException("no server is reachable: " + failureCauses));
  }

  Optional<ServerSession> findSession(String routingKey) {
    List<ServerSession> candidates = listUp();
    Collection<String> names =
        clock.millis() - downTime < REJOIN_MILLIS ? serverNames.values() : listNames(candidates);
    return selectOwner(candidates, names, routingKey);
  }

  /** Returns the session with the server whose arbiter all agents use. */
  Optional<ServerSession> findArbiter() {
    List<ServerSession> candidates = listResponsive();
    return selectOwner(candidates, listNames(candidates), ARBITER_KEY);
  }

  private static List<String> listNames(List<ServerSession> candidates) {
    return candidates.stream().map(ServerSession::getServerName).distinct().toList();
  }

  private Optional<ServerSession> selectOwner(
      List<ServerSession> candidates, Collection<String> names, String key) {
    if (names.isEmpty()) {
      return Optional.empty();
    }
    String owner = placement.selectOwner(names, key);
    return candidates.stream().filter(server -> server.getServerName().equals(owner)).findFirst();
  }

  void fillStripes() {
    sessions.values().forEach(session -> session.getPool().fillStripes());
  }

  void closeAll() {
    stopping = true;
    sessions.values().forEach(session -> session.close("the agent is stopping"));
  }

  /** Unlike the other methods, callable from any thread. */
  void setPlacement(Placement placement) {
    this.placement = placement;
  }
}
