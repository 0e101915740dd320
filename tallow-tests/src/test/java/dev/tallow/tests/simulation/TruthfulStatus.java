package dev.tallow.tests.simulation;

import dev.tallow.common.link.LinkStatus;
import dev.tallow.common.model.Cell;
import dev.tallow.common.model.Event;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.storage.Storages;
import dev.tallow.common.store.Storage;
import dev.tallow.operations.status.Coverage;
import dev.tallow.operations.status.RemoteReporter;
import dev.tallow.operations.status.SourceProbe;
import dev.tallow.operations.status.SourceReporter;
import dev.tallow.operations.status.Status;
import dev.tallow.operations.status.StatusMerger;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.Spool;
import dev.tallow.source.spool.SpoolState;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * I12: status claims nothing that the true history contradicts, and reports every backup healthy
 * once the recovery time has passed.
 */
final class TruthfulStatus extends Invariant {
  TruthfulStatus(Simulation simulation) {
    super("I12", simulation);
  }

  /** Returns a reporter with a probe that knows only whether log can cross the link. */
  static SourceReporter createSourceReporter(
      Simulation simulation, Storage storage, Spool spool, InstantSource clock) {
    SourceProbe probe =
        new SourceProbe() {
          @Override
          public Health readHealth() {
            return new Health(
                0,
                null,
                new LinkStatus(simulation.isLinkUp(), 0, 0, Map.of(), Map.of(), null),
                Coverage.COMPLETE,
                List.of());
          }

          @Override
          public List<Event> listLossEvents() {
            return List.of();
          }

          @Override
          public Optional<CaptureProgress> findCaptureProgress(String tenant) {
            return Optional.empty();
          }
        };
    return new SourceReporter(
        storage, spool, probe, () -> simulation.settings, clock, Runnable::run);
  }

  @Override
  void checkSite() throws IOException, InterruptedException {
    if (!scheduler.scenario.hasFeature(Scenario.Feature.OPERATOR)) {
      return;
    }
    InstantSource clock = () -> Instant.ofEpochMilli(scheduler.getTime());
    Storage storage = Storages.open(simulation.spoolDisk);
    Spool spool = new CappedSpool(storage, () -> simulation.settings, clock);
    Status status =
        StatusMerger.mergeReports(
            createSourceReporter(simulation, storage, spool, clock).readReport(null),
            new RemoteReporter(
                    simulation.repositoryStorage,
                    simulation.repository,
                    () -> simulation.settings,
                    clock,
                    Runnable::run)
                .readReport(null),
            null,
            List.of(),
            simulation.settings,
            scheduler.getTime());
    Set<String> unhealthy = simulation.cluster.listTenants();
    for (Status.Tenant tenant : status.tenants()) {
      if (tenant.restorableTo() != null) {
        checkRecoveryPoint(tenant);
      }
      if (tenant.syncPoint() != null) {
        checkSyncPoint(tenant);
      }
      if (tenant.state() == Status.State.HEALTHY) {
        checkHealth(tenant, spool.open(tenant.name()).refresh());
      }
      // FreshRecoveryPoint bounds the lag of a standby that is in the middle of a job.
      if (tenant.consumers().get(0).state() == Status.State.HEALTHY
          && Set.of(Status.State.HEALTHY, Status.State.CATCHING_UP).contains(tenant.state())) {
        unhealthy.remove(tenant.name());
      }
    }
    require(
        !simulation.hasRecovered() || (unhealthy.isEmpty() && status.problems().isEmpty()),
        "%s have not recovered: %s",
        unhealthy,
        status);
  }

  private void checkRecoveryPoint(Status.Tenant tenant) throws IOException {
    TenantId id = TenantId.parse(tenant.id());
    CatalogState state = simulation.peekCatalog(id);
    for (Instant cut : List.of(tenant.restorableFrom(), tenant.restorableTo())) {
      requireExactRestore(Chains.planRestore(id, state, cut.toEpochMilli()));
    }
  }

  /**
   * The standby may be ahead of its sync point, so only writes that are never deleted are required.
   */
  private void checkSyncPoint(Status.Tenant tenant) {
    SimulatedStandby.Copy copy = simulation.standbyCopies.get(tenant.name());
    NamespaceHistory history = simulation.cluster.findNamespace(tenant.name()).orElse(null);
    long dueTime = tenant.syncPoint().toEpochMilli() - scheduler.scenario.getUncertaintyMillis();
    Set<Cell> applied =
        Set.copyOf(copy == null ? List.of() : NamespaceHistory.listVisible(copy.cells.values()));
    for (int row = 0; history != null && row < NamespaceHistory.ROW_COUNT; row++) {
      List<NamespaceHistory.Change> changes = history.listChanges(row);
      int dueCount =
          (int) changes.stream().filter(change -> change.durableTime() < dueTime).count();
      List<Cell> current =
          NamespaceHistory.listVisible(history.getStoredCells(row, changes.size()));
      for (Cell cell : NamespaceHistory.listVisible(history.getStoredCells(row, dueCount))) {
        require(
            !NamespaceHistory.isOwnColumn(cell)
                || applied.contains(cell)
                || !current.contains(cell),
            "the standby lacks %s in %s",
            cell,
            tenant);
      }
    }
  }

  private void checkHealth(Status.Tenant tenant, SpoolState queue) {
    long oldestTime = scheduler.getTime() - TimeUnit.SECONDS.toMillis(tenant.targetSeconds());
    require(
        tenant.restorableTo() != null
            && tenant.restorableTo().toEpochMilli() >= oldestTime
            && tenant.syncPoint() != null
            && tenant.syncPoint().toEpochMilli() >= oldestTime
            && tenant.backfill() == null
            && !queue.isDiscarding(),
        "%s is not healthy at %d",
        tenant,
        scheduler.getTime());
    scheduler.count("healthy status");
  }
}
