package dev.tallow.rpc.link;

import com.google.common.net.HostAndPort;
import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.config.SiteSettings;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.LinkArbiter;
import dev.tallow.common.link.SenderReport;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.TaskRunner;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's end of the link: accepts agents, reassembles their requests and runs handlers. */
public final class LinkListener implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LinkListener.class);
  private static final Duration ARBITER_INTERVAL = Duration.ofMillis(10);
  private static final Duration IDLE_ARBITER_INTERVAL = Duration.ofMillis(250);
  private static final Duration SESSION_INTERVAL = Duration.ofMillis(100);
  static final Status SESSION_ENDED = Status.UNAVAILABLE.withDescription("the session has ended");

  /** It warns, with a stack trace, of each acknowledgement on a connection that was reset. */
  private static final java.util.logging.Logger GRPC_HANDLER_LOG =
      java.util.logging.Logger.getLogger(
          NettyServerBuilder.class.getPackageName() + ".NettyServerHandler");

  private static final int HANDLER_THREAD_COUNT = 64;
  private static final long IDLE_CONNECTION_SECONDS = 30;

  private final Supplier<Settings> settings;
  private final InstantSource clock;
  private final TaskRunner tasks;
  private final LinkArbiter arbiter;
  private final UploadTable uploads;
  private final Map<Lane, Executor> executors;
  private final Map<String, Route> routes = new ConcurrentHashMap<>();
  private final Map<String, AgentSession> sessions = new ConcurrentHashMap<>();
  private @Nullable Server server;
  private volatile @Nullable Job arbiterJob;
  private volatile @Nullable Status refusal;

  /** Serves one method, on many threads at once, and returns the encoded response. */
  @FunctionalInterface
  public interface RequestHandler {
    byte[] handle(Request request) throws IOException;
  }

  /** As {@link RequestHandler}, for a request that would hold a thread while it waits. */
  @FunctionalInterface
  public interface AsyncHandler {
    CompletableFuture<byte[]> handle(Request request) throws IOException;
  }

  private record Route(Lane lane, AsyncHandler handler) {}

  public LinkListener(Supplier<Settings> settings, InstantSource clock, TaskRunner tasks) {
    this.settings = settings;
    this.clock = clock;
    this.tasks = tasks;
    this.arbiter = new LinkArbiter(clock);
    this.uploads = new UploadTable(settings);
    this.executors =
        Map.of(
            Lane.LOG, tasks.newExecutor("link-log", HANDLER_THREAD_COUNT),
            Lane.FULL, tasks.newExecutor("link-full", HANDLER_THREAD_COUNT));
  }

  /** Each lane has its own threads, so slow handlers of fulls never delay log. */
  public void register(String method, Lane lane, RequestHandler handler) {
    registerAsync(
        method, lane, request -> CompletableFuture.completedFuture(handler.handle(request)));
  }

  public void registerAsync(String method, Lane lane, AsyncHandler handler) {
    if (routes.putIfAbsent(method, new Route(lane, handler)) != null) {
      throw new IllegalArgumentException("link method " + method + " already has a handler");
    }
  }

  /** Binds {@code link.listen}, and returns the port. */
  public int start() throws IOException {
    GRPC_HANDLER_LOG.setLevel(java.util.logging.Level.SEVERE);

    HostAndPort address =
        LinkProtocol.parseAddress(LinkSettings.LISTEN, settings.get().get(LinkSettings.LISTEN));
    ServerServiceDefinition service =
        ServerServiceDefinition.builder(LinkProtocol.SERVICE)
            .addMethod(LinkProtocol.STREAM, this::acceptConnection)
            .build();
    Server started =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(address.getHost(), address.getPort()),
                LinkTls.loadServerCredentials(settings, tasks))
            .addService(service)
            .directExecutor()
            .flowControlWindow(LinkProtocol.FLOW_CONTROL_BYTES)
            .maxInboundMessageSize(LinkProtocol.MAX_MESSAGE_BYTES)
            .maxConcurrentCallsPerConnection(1)
            .maxConnectionIdle(IDLE_CONNECTION_SECONDS, TimeUnit.SECONDS)
            .keepAliveTime(IDLE_CONNECTION_SECONDS, TimeUnit.SECONDS)
            .build()
            .start();
    server = started;
    arbiterJob =
        tasks.repeat(
            "link-arbiter",
            () -> arbiter.isIdle() ? IDLE_ARBITER_INTERVAL : ARBITER_INTERVAL,
            arbiter::runOnce);
    tasks.repeat("link-sessions", () -> SESSION_INTERVAL, this::maintainSessions);
    return started.getPort();
  }

  private ServerCall.Listener<byte[]> acceptConnection(
      ServerCall<byte[], byte[]> stream, Metadata headers) {
    String name = settings.get().get(SiteSettings.NODE_NAME);
    Status status = refusal;
    if (status != null) {
      stream.close(status, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    String joinedId = headers.get(LinkProtocol.STRIPE_HEADER);
    if (joinedId == null) {
      AgentSession session = new AgentSession(stream, this, clock);
      synchronized (session.getControlConnection()) {
        // An agent older than format 3 sends no id, and has no data connections.
        sessions.put(
            Objects.requireNonNullElse(
                headers.get(LinkProtocol.SESSION_HEADER), UUID.randomUUID().toString()),
            session);
        session.getControlConnection().start(name);
      }
      return session.getControlConnection();
    }
    AgentSession session = sessions.get(joinedId);
    if (session == null) {
      stream.close(SESSION_ENDED, new Metadata());
      return new ServerCall.Listener<>() {};
    }
    AgentConnection stripe = new AgentConnection(stream, session, clock);
    stripe.start(name);
    session.addStripe(stripe);
    return stripe;
  }

  /** An agent's messages may queue behind data, so it gets twice the time that a server gets. */
  private void maintainSessions() {
    Duration timeout = settings.get().get(LinkSettings.TIMEOUT).multipliedBy(2);
    sessions.values().forEach(session -> session.maintainSession(timeout));
    closeSessionsIfRefused();
  }

  private void closeSessionsIfRefused() {
    Status status = refusal;
    if (status != null) {
      sessions.values().forEach(session -> session.getControlConnection().close(status));
    }
  }

  /**
   * Ends and refuses all sessions, so that agents use other servers, until {@code cause} is null.
   */
  public void setRefusal(@Nullable String cause) {
    refusal = cause == null ? null : Status.UNAVAILABLE.withDescription(cause);
    closeSessionsIfRefused();
  }

  /** Whether any agent has sent a message within {@code link.timeout}. */
  public boolean hasActiveAgent() {
    Duration timeout = settings.get().get(LinkSettings.TIMEOUT);
    return sessions.values().stream().anyMatch(session -> session.hasReceivedWithin(timeout));
  }

  public LinkArbiter getArbiter() {
    return arbiter;
  }

  void recordReport(LinkArbiter.Sender sender, SenderReport report) {
    Job job = arbiterJob;
    if (arbiter.recordReport(sender, report) && job != null) {
      job.wake();
    }
  }

  UploadTable getUploads() {
    return uploads;
  }

  void removeSession(AgentSession session) {
    sessions.values().remove(session);
  }

  Lane findLane(String method) throws IOException {
    Route route = routes.get(method);
    if (route == null) {
      throw new IOException("it has no method '" + method + "', or is still starting");
    }
    return route.lane();
  }

  void dispatch(Upload upload, Request request) {
    Route route = Objects.requireNonNull(routes.get(upload.getMethod()));
    IoFutures.call(
            () -> route.handler().handle(request),
            Objects.requireNonNull(executors.get(route.lane())))
        .thenCompose(response -> response)
        .whenComplete(
            (response, failure) -> {
              uploads.complete(upload, response);
              if (failure == null) {
                upload.getResponse().complete(response);
                return;
              }
              Throwable cause = IoFutures.unwrap(failure);
              if (!(cause instanceof IOException || cause instanceof RefusedException)) {
                LOG.error("link method {} failed", upload.getMethod(), cause);
              }
              upload.getResponse().completeExceptionally(cause);
            });
  }

  @Override
  public void close() {
    if (server != null) {
      server.shutdownNow();
    }
  }
}
