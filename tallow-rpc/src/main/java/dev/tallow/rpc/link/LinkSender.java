package dev.tallow.rpc.link;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.LinkDownException;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.SendQueue;
import dev.tallow.common.link.SenderReport;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Placement;
import java.io.Closeable;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An agent's end of the link: routes requests, reports its demand to the arbiter, and spends the
 * credit that comes back. Thread-safe; all of its state lives on one thread, which also completes
 * the returned futures.
 */
public final class LinkSender implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkSender.class);
  private static final long TICK_MILLIS = 25;
  private static final long REPORT_MILLIS = 50;

  /** New log is reported after this delay, which the requests of a burst share. */
  private static final long LOG_REPORT_DELAY_MILLIS = 5;

  private static final int MAX_INTERRUPTED_COUNT = 10_000;

  /** A larger control request waits for credit, ahead of everything else. */
  private static final int MAX_UNSCHEDULED_BYTES = 16 << 10;

  /** Without demand, outstanding bytes below this are not worth a report. */
  private static final long MIN_REPORTED_BYTES = 8 << 10;

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final ScheduledExecutorService loop =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("link").setDaemon(true).build());
  private final ServerSet servers;
  private final SendQueue queue;

  /** The keys of requests that a server may hold in part. */
  private final Map<Long, Boolean> interruptedKeys =
      CacheBuilder.newBuilder().maximumSize(MAX_INTERRUPTED_COUNT).<Long, Boolean>build().asMap();

  private final SendCounters counters = new SendCounters();
  private long reportTime;
  private boolean isLogReportScheduled;
  private long reportedOutstandingBytes;
  private volatile boolean up;

  /**
   * What the agent has sent.
   *
   * @param sendRate bytes per second over the last few seconds
   * @param acknowledgedBytes of scheduled requests, without framing and repeats
   * @param busyMillis for how long requests have waited for the link without a break
   */
  public record Totals(
      Map<TrafficClass, Long> sentBytes,
      long sendRate,
      long acknowledgedBytes,
      int connectionCount,
      long busyMillis) {}

  /** Starts connecting, or throws {@link ConfigException}. */
  public LinkSender(Supplier<Settings> settings, InstantSource clock, Priorities priorities) {
    for (String address : settings.get().get(LinkSettings.SERVERS)) {
      LinkProtocol.parseAddress(LinkSettings.SERVERS, address);
    }
    LinkTls.loadAgentCredentials(settings.get());
    this.settings = settings;
    this.clock = clock;
    this.queue = new SendQueue(priorities, clock);
    this.servers =
        new ServerSet(
            settings,
            clock,
            address -> ServerConnection.createFactory(address, settings.get(), this::runCallback),
            new SessionEvents(),
            counters);
    loop.scheduleWithFixedDelay(this::runTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  public boolean isUp() {
    return up;
  }

  /** Sends a request to the server that owns {@code tenant}, and returns the response's bytes. */
  public CompletableFuture<byte[]> send(String tenant, TrafficClass trafficClass, Request request) {
    return send(tenant, tenant, trafficClass, request);
  }

  /** Sends a request of {@code tenant} to the server that owns {@code routingKey}. */
  public CompletableFuture<byte[]> send(
      String tenant, String routingKey, TrafficClass trafficClass, Request request) {
    return send(Map.of(tenant, 1.0), routingKey, trafficClass, request);
  }

  /** Sends a request of several tenants; see {@link SendQueue.Transfer#getShares}. */
  CompletableFuture<byte[]> send(
      Map<String, Double> shares, String routingKey, TrafficClass trafficClass, Request request) {
    int largestBytes = Math.max(request.header().length, request.payload().length);
    if (largestBytes > LinkProtocol.MAX_BODY_BYTES) {
      return CompletableFuture.failedFuture(
          new RefusedException(
              "request %s of tenant %s has %d bytes, over the link's limit of %d"
                  .formatted(
                      request.method(),
                      String.join(", ", shares.keySet()),
                      largestBytes,
                      LinkProtocol.MAX_BODY_BYTES)));
    }
    OutboundCall call = new OutboundCall(shares, trafficClass, request, clock);
    loop.execute(
        () -> {
          try {
            startCall(call, servers.route(routingKey));
          } catch (LinkDownException e) {
            call.getResult().completeExceptionally(e);
          }
        });
    return call.getResult();
  }

  /** See {@link LogTransport#groupByServer}. */
  Collection<List<TenantId>> groupByServer(List<TenantId> tenants) {
    return CompletableFuture.supplyAsync(
            () -> {
              Map<ServerSession, List<TenantId>> groups = new LinkedHashMap<>();
              for (TenantId tenant : tenants) {
                servers
                    .findSession(tenant.name())
                    .ifPresent(
                        session ->
                            groups.computeIfAbsent(session, key -> new ArrayList<>()).add(tenant));
              }
              return groups.values();
            },
            loop)
        .join();
  }

  /** Sends a control request to every responsive server. */
  public List<CompletableFuture<byte[]>> broadcast(Request request) {
    return CompletableFuture.supplyAsync(
            () -> {
              List<CompletableFuture<byte[]>> results = new ArrayList<>();
              for (ServerSession session : servers.listResponsive()) {
                OutboundCall call = new OutboundCall("", TrafficClass.CONTROL, request, clock);
                startCall(call, session);
                results.add(call.getResult());
              }
              return results;
            },
            loop)
        .join();
  }

  public Totals getTotals() {
    return CompletableFuture.supplyAsync(
            () ->
                new Totals(
                    queue.getSentBytes(),
                    queue.getSendRate(),
                    counters.totalSliceBytes,
                    servers.getConnectionCount(),
                    queue.getBusyMillis()),
            loop)
        .join();
  }

  /** gRPC reports the end of a stream after {@link #close}, when nothing waits for it. */
  private void runCallback(Runnable callback) {
    try {
      loop.execute(callback);
    } catch (RejectedExecutionException e) {
      LOG.debug("dropping a callback of the closed link", e);
    }
  }

  private void startCall(OutboundCall call, ServerSession session) {
    call.attach(session);
    if (interruptedKeys.remove(call.getResumeKey()) != null) {
      call.requestOffset();
    }
    if (call.getTrafficClass() == TrafficClass.CONTROL
        && call.getLength() <= MAX_UNSCHEDULED_BYTES) {
      call.sendUnscheduled();
      queue.recordSent(TrafficClass.CONTROL, call.getLength());
    } else {
      queue.add(call);
      if (call.getTrafficClass() == TrafficClass.LIVE_LOG
          && !isLogReportScheduled
          && !loop.isShutdown()) {
        isLogReportScheduled = true;
        loop.schedule(this::reportNewLog, LOG_REPORT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }

  private void reportNewLog() {
    isLogReportScheduled = false;
    sendReport(clock.millis());
  }

  private void runTick() {
    try {
      servers.maintainSessions();
      up = !servers.listUp().isEmpty();
      if (!up) {
        queue.recordLinkDown();
      }
      reportIfDue();

    } catch (RuntimeException e) {
      LOG.error("link maintenance failed and will run again", e);
    }
  }

  private void reportIfDue() {
    long now = clock.millis();
    if (Math.abs(now - reportTime) >= REPORT_MILLIS) {
      sendReport(now);
    }
  }

  private void sendReport(long now) {
    Optional<ServerSession> arbiter = servers.findArbiter();
    Map<Lane, SenderReport.LaneReport> lanes = new EnumMap<>(Lane.class);
    long demandBytes = 0;
    for (Lane lane : Lane.values()) {
      List<SenderReport.Demand> demands = queue.listDemands(lane);
      demandBytes += demands.stream().mapToLong(SenderReport.Demand::byteCount).sum();
      long consumedBytes = arbiter.map(server -> server.getGrantedBytes(lane)).orElse(0L);
      lanes.put(lane, new SenderReport.LaneReport(consumedBytes, demands));
    }
    if (arbiter.isEmpty()
        || (lanes.values().stream().allMatch(lane -> lane.demands().isEmpty())
            && reportedOutstandingBytes < MIN_REPORTED_BYTES)) {
      return;
    }
    // Bytes that a stalled server has not acknowledged must not block the other servers.
    long inFlightBytes =
        servers.listResponsive().stream()
            .mapToLong(session -> session.getPool().getOutstandingBytes())
            .sum();
    long bandwidth = settings.get().get(LinkSettings.BANDWIDTH).getRate(clock.millis());
    SenderReport report =
        new SenderReport(
            bandwidth,
            counters.deliveredBytes,
            Math.max(0, counters.unscheduledBytes),
            inFlightBytes,
            counters.roundTripMillis,
            lanes);
    counters.isRoundTripReported = true;
    counters.deliveredBytes = 0;
    counters.unscheduledBytes = 0;
    reportTime = now;
    reportedOutstandingBytes = demandBytes + inFlightBytes;
    arbiter.get().sendControl(List.of(new Frame.Report(report)));
  }

  private final class SessionEvents implements ServerSession.Events {
    @Override
    public void onHello(ServerSession session) {
      servers.recordHello(session);
    }

    @Override
    public void onCredit(Lane lane, long creditBytes) {
      counters.unscheduledBytes -= queue.spendCredit(lane, creditBytes);
      servers.fillStripes();
    }

    @Override
    public void onClose(ServerSession session, Collection<OutboundCall> calls, String cause) {
      servers.recordFailure(session.getAddress(), cause);
      for (OutboundCall call : calls) {
        if (call.isOpened() && call.getResumeKey() != 0) {
          interruptedKeys.put(call.getResumeKey(), true);
        }
        call.getResult()
            .completeExceptionally(
                new LinkDownException("lost server " + session.getAddress() + ": " + cause));
      }
    }
  }

  /** Routes requests by the servers' {@code placement}. Any server can handle any request. */
  public void setPlacement(Placement placement) {
    servers.setPlacement(placement);
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(servers::closeAll, loop).join();
    up = false;
    loop.shutdown();
  }
}
