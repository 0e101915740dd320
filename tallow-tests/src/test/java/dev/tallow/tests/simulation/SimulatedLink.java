package dev.tallow.tests.simulation;

import dev.tallow.common.config.LinkSettings;
import dev.tallow.common.format.LogFrame;
import dev.tallow.common.group.FrameReceipt;
import dev.tallow.common.link.Lane;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.link.SendQueue;
import dev.tallow.common.link.Shipment;
import dev.tallow.common.link.TrafficClass;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.Segment;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Task;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One agent's connection: the production send queue, over a network that loses messages. */
final class SimulatedLink implements LogTransport {
  private static final int LATENCY_MILLIS = 40;
  private static final int HEADER_BYTES = 100;

  /** A server that stops between a frame and its commit never replies. */
  private static final int COMMIT_TIMEOUT_TICKS = 3;

  private final Simulation simulation;
  private final Scheduler scheduler;
  private final SimulatedProcess agent;
  private final SendQueue queue;
  private Task replyListener = () -> {};
  private boolean listenerScheduled;
  private SimulatedServer server;
  private long creditBytes;

  @FunctionalInterface
  private interface Request<T> {
    CompletableFuture<T> handle(SimulatedServer target) throws IOException;
  }

  SimulatedLink(Simulation simulation, SimulatedProcess agent, Priorities priorities) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.agent = agent;
    this.queue = new SendQueue(priorities, agent);
  }

  /** Runs {@code listener} soon after replies, so that coarse ticks do not limit throughput. */
  void setReplyListener(Task listener) {
    replyListener = listener;
  }

  /** Spends this agent's equal share of the bandwidth. */
  void sendForOneTick() {
    creditBytes =
        simulation.settings.get(LinkSettings.BANDWIDTH).defaultRate()
            * scheduler.scenario.tickMillis()
            / 1000
            / Simulation.PROCESS_COUNT;
    queue.spendCredit(Lane.LOG, creditBytes);
  }

  @Override
  public boolean isUp() {
    return simulation.isLinkUp();
  }

  @Override
  public CompletableFuture<Shipment.Receipt> sendShipment(Shipment shipment, byte[] payload) {
    return sendLog(
        shipment.tenant(),
        payload.length,
        target ->
            CompletableFuture.completedFuture(
                simulation.shipmentHandler.handleShipment(agent, target, shipment, payload)));
  }

  private <T> CompletableFuture<T> sendLog(TenantId tenant, long byteCount, Request<T> request) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    queue.add(
        new SendQueue.Transfer() {
          private long remainingBytes = HEADER_BYTES + byteCount;

          @Override
          public String getTenant() {
            return tenant.name();
          }

          @Override
          public TrafficClass getTrafficClass() {
            return TrafficClass.LIVE_LOG;
          }

          @Override
          public long getSendableBytes() {
            return remainingBytes;
          }

          @Override
          public void sendSlice(int byteCount) {
            creditBytes -= byteCount;
            remainingBytes -= byteCount;
            if (remainingBytes == 0) {
              deliver(request, reply);
            }
          }

          @Override
          public boolean isFinished() {
            return remainingBytes == 0;
          }
        });
    return reply;
  }

  @Override
  public Collection<List<TenantId>> groupByServer(List<TenantId> tenants) {
    return tenants.isEmpty() ? List.of() : List.of(tenants);
  }

  @Override
  public CompletableFuture<Map<TenantId, FrameReceipt>> sendFrames(Map<TenantId, LogFrame> frames) {
    return sendLog(
        frames.keySet().iterator().next(),
        frames.values().stream().mapToLong(frame -> frame.getContent().length).sum(),
        target -> simulation.shipmentHandler.handleFrames(agent, target, frames));
  }

  @Override
  public CompletableFuture<?> sendIdleRanges(Map<TenantId, Segment> ranges) {
    CompletableFuture<Boolean> reply = new CompletableFuture<>();
    deliver(target -> target.receiver.receiveIdleRanges(ranges).thenApply(done -> true), reply);
    return reply;
  }

  private <T> void deliver(Request<T> request, CompletableFuture<T> reply) {
    Runnable fail = () -> answer(() -> reply.completeExceptionally(new IOException("no reply")));
    if (server == null || !server.process.isAlive() || drawFault()) {
      server = simulation.drawServer().orElse(null);
    }
    SimulatedServer target = server;
    if (target == null || !isUp()) {
      fail.run();
      return;
    }
    // A request that timed out may still arrive, after its retry.
    boolean timedOut = drawFault();
    if (timedOut) {
      scheduler.count("late request");
      fail.run();
    }
    target.process.post(
        LATENCY_MILLIS + (timedOut ? scheduler.drawMillis(5) : 0),
        () -> {
          try {
            CompletableFuture<T> result = request.handle(target);
            result.whenComplete(
                (value, failure) -> {
                  if (failure == null) {
                    answer(() -> reply.complete(value));
                  } else if (IoFutures.unwrap(failure) instanceof AssertionError violation) {
                    scheduler.schedule(
                        0,
                        () -> {
                          throw violation;
                        });
                  } else {
                    fail.run();
                  }
                });
            if (!result.isDone()) {
              scheduler.schedule(
                  COMMIT_TIMEOUT_TICKS * scheduler.scenario.tickMillis(),
                  () -> {
                    if (!result.isDone()) {
                      fail.run();
                    }
                  });
            }
          } catch (IOException | RefusedException e) {
            fail.run();
          }
        },
        fail);
  }

  private boolean drawFault() {
    return scheduler.injectsFaults() && scheduler.drawBoolean(scheduler.scenario.faultRate() * 10);
  }

  private void answer(Runnable completion) {
    agent.post(
        LATENCY_MILLIS,
        () -> {
          completion.run();
          if (!listenerScheduled) {
            listenerScheduled = true;
            agent.post(LATENCY_MILLIS, this::notifyListener, () -> {});
          }
        },
        () -> {});
  }

  private void notifyListener() throws IOException, InterruptedException {
    listenerScheduled = false;
    replyListener.run();
    queue.spendCredit(Lane.LOG, creditBytes);
  }
}
