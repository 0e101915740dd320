package dev.tallow.agent.link;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import dev.tallow.agent.AgentContext;
import dev.tallow.agent.capture.CaptureService;
import dev.tallow.common.config.CaptureSettings;
import dev.tallow.common.link.LogTransport;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.work.Job;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.source.ship.Shipper;
import dev.tallow.source.spool.BufferedSpool;
import java.time.Duration;

/** Ships the log of the tenants that this process owns. */
public final class ShipperService {
  /** For retries; a seal or the end of a shipment wakes the shipper. */
  private static final Duration SHIPPER_INTERVAL = Duration.ofMillis(250);

  private static final Duration SHIPPER_WAKE_DELAY = Duration.ofMillis(10);
  private static final Duration TENANT_INTERVAL = Duration.ofMillis(500);
  private static final Duration USUAL_HEARTBEAT_INTERVAL = Duration.ofSeconds(4);
  private static final int SPOOL_THREAD_COUNT = 32;

  private ShipperService() {}

  public static Shipper start(
      AgentContext context, BufferedSpool spool, LogTransport link, Priorities priorities) {
    TaskRunner tasks = context.tasks();
    Shipper shipper =
        new Shipper(
            spool,
            context.ownership(),
            link,
            priorities,
            context.settings(),
            context.clock(),
            context.tasks().newExecutor("shipper-spool", SPOOL_THREAD_COUNT));
    tasks.repeat("shipper-tenants", () -> TENANT_INTERVAL, shipper::updateTenants);
    Stopwatch sinceFullPass = Stopwatch.createStarted();
    Job shipping =
        tasks.repeat(
            "shipper",
            () -> SHIPPER_INTERVAL,
            () -> {
              if (sinceFullPass.elapsed().compareTo(SHIPPER_INTERVAL) < 0) {
                shipper.visitChangedTenants();
              } else {
                sinceFullPass.reset().start();
                shipper.runOnce();
              }
            });
    shipping.timePasses(tasks.getOperationTimer(), "shipper pass");
    // The frames of a burst share requests.
    shipper.setShipmentListener(() -> shipping.wakeAfter(SHIPPER_WAKE_DELAY));
    spool.connectShipper(link::isUp, shipper::getFrameInterval, shipper::reportChange);
    Job heartbeats =
        tasks.repeat(
            "heartbeat", () -> getHeartbeatInterval(context, shipper), shipper::sendHeartbeat);
    context
        .storage()
        .notifications()
        .subscribe(
            CaptureService.SEAL_REQUEST_TOPIC, topic -> heartbeats.wakeAfter(SHIPPER_INTERVAL));
    return shipper;
  }

  private static Duration getHeartbeatInterval(AgentContext context, Shipper shipper) {
    Duration sealInterval = context.settings().get().get(CaptureSettings.SEAL_INTERVAL);
    return Comparators.max(
        shipper.getIdleInterval(),
        Comparators.min(sealInterval.dividedBy(3), USUAL_HEARTBEAT_INTERVAL));
  }
}
