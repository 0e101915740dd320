package dev.tallow.tests.capture;

import dev.tallow.agent.AgentContext;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.agent.link.ShipperService;
import dev.tallow.agent.spool.BufferService;
import dev.tallow.common.config.Settings;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.model.Segment;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.BalancedOwnership;
import dev.tallow.common.store.ObjectStore;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.source.capture.PeerTransport;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.spool.BufferedSpool;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SpoolState;
import dev.tallow.source.spool.TenantSpool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The production capture and sequencer of one agent. */
final class SyntheticAgent {
  /** ZooKeeper takes a write, a watch and a read. */
  private static final int NOTIFICATION_ROUND_TRIPS = 3;

  final CaptureService capture;
  final Notifications notifications;
  final AtomicLong sealedBytes = new AtomicLong();
  private final AgentContext context;
  private final BufferedSpool spool;
  private final List<String> tenants;

  SyntheticAgent(
      Settings settings, Ownership ownership, TaskRunner tasks, ObjectStore store, WalSource source)
      throws IOException {
    InstantSource clock = InstantSource.system();
    Storage storage = Storages.open(store).withNotifyingLogs(ownership, clock);
    notifications = storage.notifications();
    CappedSpool durable = new CappedSpool(storage, () -> settings, clock);
    tenants = source.listTenants().stream().filter(ownership::owns).toList();
    context =
        new AgentContext(
            () -> settings,
            clock,
            new BalancedOwnership(ownership, storage),
            tasks,
            null,
            storage,
            durable);
    spool = BufferService.start(context, durable);

    capture = CaptureService.start(context, source, spool);
  }

  /** Releases segments in place of shipping them. */
  void startReleasing() {
    spool.connectShipper(() -> true, () -> Duration.ZERO, tenant -> {});
    context
        .tasks()
        .repeatForEach(
            "release", () -> Duration.ofMillis(500), 16, () -> tenants, this::releaseSegments);
  }

  void startShipping(LogTransport link) {
    ShipperService.start(context, spool, link, new Priorities(context.settings(), context.clock()));
  }

  /** Notifies and calls the other {@code agents} of this process over {@code network}. */
  void connectPeers(List<SyntheticAgent> agents, NetworkModel network) {
    connectNotifications(
        topic ->
            CompletableFuture.delayedExecutor(
                    network.drawNanos(NOTIFICATION_ROUND_TRIPS * network.roundTripMillis()),
                    TimeUnit.NANOSECONDS,
                    Runnable::run)
                .execute(
                    () ->
                        agents.stream()
                            .filter(agent -> agent != this)
                            .forEach(agent -> agent.notifications.publishLocally(topic))));
    String address = Integer.toString(agents.indexOf(this));
    PeerTransport transport =
        new PeerTransport() {
          @Override
          public String getAddress() {
            return address;
          }

          @Override
          public byte[] call(String holderAddress, byte[] request) throws IOException {
            SyntheticAgent holder = agents.get(Integer.parseInt(holderAddress));
            byte[] reply = holder.capture.getBatchExchange().serveRequest(request);
            network.awaitRoundTrips(1);
            network.awaitRead(reply.length);
            return reply;
          }
        };
    capture.getBatchExchange().connectPeers(transport, context.clock());
  }

  /** Passes this agent's notifications to {@code sender}. */
  void connectNotifications(Consumer<String> sender) {
    notifications.setTransport(
        new Notifications.Transport() {
          @Override
          public void sendTopic(String topic) {
            sender.accept(topic);
          }

          @Override
          public boolean isConnected() {
            return true;
          }
        });
  }

  private void releaseSegments(String tenant) throws IOException {
    TenantSpool queue = spool.open(tenant);
    SpoolState state = queue.getState();
    for (SpoolState.Queued queued : state.queue()) {
      sealedBytes.addAndGet(queued.segment().getRawBytes());
    }
    if (!state.queue().isEmpty()) {
      queue.release(state.tenant(), state.sealedTo());
    }
  }

  /** Whether {@link #sealedBytes} includes every sealed segment. */
  boolean isReleased() throws IOException {
    for (String tenant : tenants) {
      if (!spool.open(tenant).getState().queue().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the time up to which the log of all its tenants is sealed or idle. */
  long findSealedTime() {
    long oldestTime = Long.MAX_VALUE;
    try {
      for (String tenant : tenants) {
        TenantSpool queue = spool.open(tenant);
        long time = queue.findIdleRange().map(Segment::to).orElse(queue.getState().sealedTo());
        oldestTime = Math.min(oldestTime, time);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return oldestTime;
  }
}
