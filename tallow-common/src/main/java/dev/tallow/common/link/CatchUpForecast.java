package dev.tallow.common.link;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Predicts when each backlog is inside its target and when it is shipped. It follows the order of
 * {@link Priorities} at constant rates: one step at a time gets the spare rate, and a tenant whose
 * turn has come keeps its write rate from then on.
 */
final class CatchUpForecast {
  private final Queue<Reservation> reservations =
      new PriorityQueue<>(Comparator.comparingDouble(Reservation::startSeconds));
  private double spareRate;
  private double seconds;

  private static final class Tenant {
    final AgentLinkReport.TenantLoad load;
    boolean started;
    double reservedRate;
    double reservedSince;

    /** How much of the initial backlog has crossed; negative if the queue has grown. */
    double drainedBytes;

    @Nullable Long inTargetSeconds;
    @Nullable Long caughtUpSeconds;

    Tenant(AgentLinkReport.TenantLoad load) {
      this.load = load;
    }
  }

  /** Sends until {@code byteCount} bytes of the tenant's initial backlog have crossed. */
  private record DrainStep(Tenant tenant, long rank, long byteCount) {}

  /** The rate that a tenant gets before its turn: to stay in its target, or not to starve. */
  private record Reservation(Tenant tenant, double startSeconds, double rate) {}

  private CatchUpForecast(long spareRate) {
    this.spareRate = (double) spareRate;
  }

  /** {@code spareRate} is what caught-up tenants leave of the link, in bytes per second. */
  static Map<String, LinkStatus.Backlog> predictBacklogs(
      Map<String, AgentLinkReport.TenantLoad> loads, long spareRate) {
    CatchUpForecast forecast = new CatchUpForecast(spareRate);
    Map<String, Tenant> tenants = new TreeMap<>(Maps.transformValues(loads, Tenant::new));
    List<DrainStep> steps = new ArrayList<>();
    tenants.values().forEach(tenant -> steps.addAll(forecast.planTenant(tenant)));
    steps.sort(Comparator.comparingLong(DrainStep::rank));
    steps.forEach(forecast::runStep);
    return new TreeMap<>(
        Maps.transformValues(
            tenants,
            tenant ->
                new LinkStatus.Backlog(
                    tenant.load.backlogBytes(), tenant.caughtUpSeconds, tenant.inTargetSeconds)));
  }

  private List<DrainStep> planTenant(Tenant tenant) {
    AgentLinkReport.TenantLoad load = tenant.load;
    long restRank =
        Priorities.computeBacklogRank(
            load.priority(), Priorities.weighInTargetBytes(load.backlogBytes() - load.dueBytes()));
    long dueRank = 0;
    List<DrainStep> steps = new ArrayList<>();
    if (load.overdueBytes() > 0) {
      dueRank = Priorities.computeBacklogRank(load.priority(), load.dueBytes());
      steps.add(new DrainStep(tenant, dueRank, load.overdueBytes()));
      reservations.add(
          new Reservation(
              tenant,
              Priorities.MIN_STARVATION_MILLIS / 1000.0,
              (double) load.writeRate() / Priorities.MIN_PROGRESS_DIVISOR));
    } else {
      tenant.inTargetSeconds = 0L;
      reservations.add(
          new Reservation(tenant, (double) load.slackSeconds(), (double) load.writeRate()));
    }
    if (load.dueBytes() > 0) {
      steps.add(new DrainStep(tenant, dueRank, load.dueBytes()));
    }
    steps.add(
        new DrainStep(
            tenant,
            load.dueBytes() == load.backlogBytes() ? dueRank : Math.max(dueRank, restRank),
            load.backlogBytes()));
    return steps;
  }

  private void runStep(DrainStep step) {
    Tenant tenant = step.tenant();
    if (!tenant.started) {
      tenant.started = true;
      tenant.drainedBytes =
          tenant.reservedRate * (seconds - tenant.reservedSince)
              - tenant.load.writeRate() * seconds;
      spareRate -= tenant.load.writeRate() - tenant.reservedRate;
    }
    if (spareRate <= 0) {
      return;
    }
    advanceTime(Math.max(0, step.byteCount() - tenant.drainedBytes));
    tenant.drainedBytes = (double) step.byteCount();
    if (tenant.inTargetSeconds == null) {
      tenant.inTargetSeconds = (long) Math.ceil(seconds);
    }
    if (step.byteCount() == tenant.load.backlogBytes()) {
      tenant.caughtUpSeconds = (long) Math.ceil(seconds);
    }
  }

  private void advanceTime(double byteCount) {
    double remainingBytes = byteCount;
    while (!reservations.isEmpty()
        && reservations.element().startSeconds() < seconds + remainingBytes / spareRate) {
      Reservation next = reservations.remove();
      remainingBytes -= (next.startSeconds() - seconds) * spareRate;
      seconds = next.startSeconds();
      // A tenant that would need the whole spare rate is over its fair share, and waits.
      if (!next.tenant().started && next.rate() < spareRate) {
        next.tenant().reservedRate = next.rate();
        next.tenant().reservedSince = seconds;
        spareRate -= next.rate();
      }
    }
    seconds += remainingBytes / spareRate;
  }
}
