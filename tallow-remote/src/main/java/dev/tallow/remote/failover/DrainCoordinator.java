package dev.tallow.remote.failover;

import dev.tallow.common.link.DrainMessages;
import dev.tallow.common.model.Drain;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.IoFutures;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.standby.StandbyControl;
import dev.tallow.remote.standby.StandbyStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One server's side of the {@link Drain}s that its appliers have started. It passes them to the
 * agents of either site, records the results, and ends each wait by its own clock, whatever the
 * source reports or withholds. Thread-safe.
 */
public final class DrainCoordinator {
  /** Agents poll every second. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(8);

  private final Catalog catalog;
  private final IoFutures.Mapper<TenantId, TenantCatalog> standbyCatalogs;
  private final InstantSource clock;

  /** The reports that are not committed yet, by tenant. */
  private final Map<TenantId, Drain> reports = new ConcurrentHashMap<>();

  private volatile long lastPollTime;

  /** {@code standbyCatalogs} opens the catalog that has a tenant's standby state. */
  public DrainCoordinator(
      Catalog catalog,
      IoFutures.Mapper<TenantId, TenantCatalog> standbyCatalogs,
      InstantSource clock) {
    this.catalog = catalog;
    this.standbyCatalogs = standbyCatalogs;
    this.clock = clock;
    this.lastPollTime = clock.millis();
  }

  /** Returns the tasks of a source's agent among {@code tenants}, and queues its reports. */
  public DrainMessages.Tasks answerPoll(DrainMessages.Poll poll, List<TenantId> tenants)
      throws IOException {
    lastPollTime = clock.millis();
    return exchangeTasks(
        Site.SOURCE,
        poll.drainedTimes(),
        tenants.stream()
            .filter(
                tenant -> Ownership.selectOwner(poll.agents(), tenant.name()).equals(poll.agent()))
            .toList());
  }

  /** Whether no agent of the source has polled recently. */
  public boolean isSourceSilent() {
    return clock.millis() - lastPollTime >= SILENCE_TIMEOUT.toMillis();
  }

  /** Returns the tasks of {@code tenants} at {@code site}, and queues its {@code drainedTimes}. */
  public DrainMessages.Tasks exchangeTasks(
      Site site, Map<TenantId, Long> drainedTimes, List<TenantId> tenants) throws IOException {
    Set<TenantId> fences = new TreeSet<>();
    Set<TenantId> releasedFences = new TreeSet<>();
    Map<TenantId, CatalogState> states = readDrainStates(tenants);
    TenantLoops.runEach(
        states.keySet(),
        tenant -> {
          CatalogState state = Objects.requireNonNull(states.get(tenant));
          RequiredFence required = RequiredFence.find(state).orElse(null);
          Drain drain = required == null ? state.standby().drain() : required.drain();
          if (drain == null) {
            return;
          }
          TenantId fence = drain.getFence(tenant);
          if (required == null) {
            releasedFences.add(fence);
          } else if (required.site() == site
              && drain.drainedTime() == 0
              && !hasFailbackBegun(state)) {
            fences.add(fence);
            long drainedTime = drainedTimes.getOrDefault(fence, 0L);
            if (drainedTime > 0) {
              reports.put(tenant, drain.withDrainedTime(drainedTime));
            }
          }
        });
    return new DrainMessages.Tasks(fences, releasedFences);
  }

  /** See {@link RequiredFence#listRemovals}. */
  public Map<TenantId, Failover> listRemovals(
      List<TenantId> tenants, Site site, Set<TenantId> fences) throws IOException {
    return RequiredFence.listRemovals(standbyCatalogs, tenants, site, fences);
  }

  /** Returns the cached controls, with a promotion that a full repository has not recorded. */
  public Controls findControls(TenantId tenant) throws IOException {
    return standbyCatalogs.apply(tenant).getCommittedState().controls();
  }

  /** Lists those of {@code tenants} for which {@link #advanceDrain} has work. */
  public Set<TenantId> listPendingTenants(List<TenantId> tenants) throws IOException {
    reports.keySet().retainAll(Set.copyOf(tenants));
    Set<TenantId> pending = new TreeSet<>(reports.keySet());
    readDrainStates(tenants)
        .forEach(
            (tenant, state) -> {
              Drain drain = state.standby().drain();
              if (drain != null && !drain.hasEnded()) {
                pending.add(tenant);
              }
            });
    return pending;
  }

  /** Commits the tenant's report, and ends its wait if that is due. */
  public void advanceDrain(TenantId tenant) throws IOException {
    TenantCatalog standbyCatalog = standbyCatalogs.apply(tenant);
    Drain report = reports.remove(tenant);
    CatalogState state = standbyCatalog.getRecent();
    if (!advanceState(state.standby(), state, report).equals(state.standby())) {
      standbyCatalog.updateStandby(standby -> advanceState(standby, state, report));
    }
    if (report != null && state.controls().getFencing().deposed() != null) {
      standbyCatalog.updateControls(
          controls ->
              controls.updateFencing(
                  fencing ->
                      fencing.updateDeposed(
                          deposed ->
                              deposed.drain().startTime() == report.startTime()
                                  ? deposed.withLateDrain(report.drainedTime())
                                  : deposed)));
    }
  }

  private StandbyState advanceState(
      StandbyState standby, CatalogState state, @Nullable Drain report) {
    Drain drain = standby.drain();
    if (drain == null || !drain.hasStarted()) {
      return standby;
    }
    if (report != null && report.startTime() == drain.startTime()) {
      drain = drain.withDrainedTime(report.drainedTime());
    }
    long now = clock.millis();
    // A clock that was set back must not extend the wait without bound.
    boolean isOver =
        Math.abs(now - drain.startTime()) >= Drain.TIMEOUT.toMillis()
            || (state.controls().getStandbySite() == Site.REMOTE && isSourceSilent())
            || (drain.drainedTime() != 0 && canCopyReach(state, drain.drainedTime()))
            || !StandbyControl.waitsForDrain(state);
    return standby.withDrain(isOver ? drain.withEnd(state.logEnd()) : drain);
  }

  /**
   * The log is not enough if it has a gap or invalidates a table, as a clone does. The copy then
   * needs the full that repairs it.
   */
  private static boolean canCopyReach(CatalogState state, long time) {
    return state.logEnd() >= time
        && (StandbyStatus.compute(state).syncPoint() >= time
            || Chains.findNewestWindow(state).filter(window -> window.to() >= time).isPresent());
  }

  /** A later barrier would also cover the failback's own changes. */
  private boolean hasFailbackBegun(CatalogState state) throws IOException {
    Controls.Divergence divergence = state.controls().findOpenDivergence().orElse(null);
    if (divergence == null) {
      return false;
    }
    if (catalog.isErased(divergence.branch())) {
      return true;
    }
    Failover failover = catalog.findControls(divergence.branch()).failover();
    return failover != null && failover.phase() != Failover.Phase.PROMOTED;
  }

  /** Returns the cached states of the tenants whose drain has started. */
  private Map<TenantId, CatalogState> readDrainStates(List<TenantId> tenants) throws IOException {
    return TenantLoops.readEach(
        TenantLoops.selectTenants(tenants, this::hasStartedDrain),
        tenant -> standbyCatalogs.apply(tenant).getState());
  }

  private boolean hasStartedDrain(TenantId tenant) throws IOException {
    CatalogState state = standbyCatalogs.apply(tenant).getCommittedState();
    Drain drain = state.standby().drain();
    return (drain != null && drain.hasStarted()) || RequiredFence.find(state).isPresent();
  }
}
