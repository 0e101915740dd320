package dev.tallow.remote.failover;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.work.Stall;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.StandbyState;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The progress that one server has seen of its tenants' promotions and failbacks. Thread-safe. */
public final class FailoverDeadlines {
  private static final Duration DEADLINE = Duration.ofMinutes(2);

  private final InstantSource clock;
  private final Map<TenantId, Progress> progressByTenant = new ConcurrentHashMap<>();

  /**
   * {@code position} changes with each phase or applied range, and {@code doneBytes} within one.
   */
  private record Progress(long position, long doneBytes, Stall stall) {}

  public FailoverDeadlines(InstantSource clock) {
    this.clock = clock;
  }

  /** Records the tenant's newest state. */
  public void observeState(TenantId tenant, CatalogState state) {
    Progress current = describeProgress(tenant.name(), state).orElse(null);
    progressByTenant.compute(
        tenant,
        (key, previous) ->
            current == null || previous == null || previous.position() != current.position()
                ? current
                : new Progress(
                    current.position(),
                    previous.doneBytes(),
                    withStart(current.stall(), previous.stall().since())));
  }

  /** Records that the tenant's phase has advanced. */
  public void recordWork(String namespace) {
    progressByTenant.replaceAll(
        (tenant, progress) ->
            tenant.name().equals(namespace)
                ? new Progress(
                    progress.position(),
                    progress.doneBytes(),
                    withStart(progress.stall(), clock.millis()))
                : progress);
  }

  /** Records how far a full is. Work that is repeated after a restart is no progress. */
  public void recordDoneBytes(TenantId tenant, long doneBytes) {
    progressByTenant.computeIfPresent(
        tenant,
        (key, progress) ->
            doneBytes <= progress.doneBytes()
                ? progress
                : new Progress(
                    progress.position(), doneBytes, withStart(progress.stall(), clock.millis())));
  }

  /** Lists the overdue promotions and failbacks, and forgets the tenants of other owners. */
  public List<Stall> listStalls(Predicate<String> isOwned) {
    progressByTenant.keySet().removeIf(tenant -> !isOwned.test(tenant.name()));
    return progressByTenant.values().stream()
        .map(Progress::stall)
        .filter(stall -> clock.millis() - stall.since() >= DEADLINE.toMillis())
        .toList();
  }

  private Optional<Progress> describeProgress(String tenant, CatalogState state) {
    Failover failover = state.controls().failover();
    StandbyState standby = state.standby();
    if (failover != null && failover.allowsTrigger(Failover.Trigger.STEP_ENDED)) {
      String cause =
          "phase %s: %s"
              .formatted(
                  failover.phase(),
                  Objects.requireNonNullElse(failover.error(), describeWork(failover.phase())));
      return Optional.of(
          new Progress(
              failover.phaseTime(),
              0,
              new Stall(
                  "failback",
                  tenant,
                  clock.millis(),
                  cause,
                  "remove the cause, or run 'tallow standby promote %s' to make the remote copy writable again"
                      .formatted(tenant))));
    }
    if (failover == null && standby.promotionRequested() && !standby.isFinal()) {
      String cause =
          Objects.requireNonNullElse(
              standby.error(), "the remote HBase has not applied the remaining log");
      return Optional.of(
          new Progress(
              standby.watermark(),
              0,
              new Stall(
                  "promotion",
                  tenant,
                  clock.millis(),
                  cause,
                  "remove the cause, or run 'tallow restore' for a writable copy")));
    }
    return Optional.empty();
  }

  private static String describeWork(Failover.Phase phase) {
    return switch (phase) {
      case REVERTING, FREEZING -> "the remote HBase has not confirmed the copy's fence";
      case FROZEN -> "the remote HBase has not finished the snapshots of the frozen copy";
      default -> "no agent has reported; check the link, the agents and the source's HBase";
    };
  }

  private static Stall withStart(Stall stall, long since) {
    return new Stall(stall.job(), stall.tenant(), since, stall.cause(), stall.nextStep());
  }
}
