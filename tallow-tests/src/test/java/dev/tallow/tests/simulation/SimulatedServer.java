package dev.tallow.tests.simulation;

import dev.tallow.core.catalog.ChainScheduler;
import dev.tallow.core.catalog.Collector;
import dev.tallow.core.catalog.LogCompactor;
import dev.tallow.core.catalog.Repository;
import dev.tallow.core.config.Settings;
import dev.tallow.core.full.FullServer;
import dev.tallow.core.link.LogReceiver;
import dev.tallow.core.model.TenantId;
import dev.tallow.core.standby.StandbyApplier;
import dev.tallow.core.standby.StandbyCluster;
import dev.tallow.core.standby.StandbyContext;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.Ownership;
import dev.tallow.core.work.TaskRunner;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** The production catalog, scheduler, expiry, compaction and log receiver in one process. */
final class SimulatedServer {
  final SimulatedProcess process;
  final Storage storage;
  final Repository repository;
  final LogReceiver receiver;
  final FullServer fulls;
  private final Map<TenantId, StandbyApplier> appliers = new HashMap<>();

  SimulatedServer(Simulation simulation, SimulatedProcess process) {
    this.process = process;
    this.storage = process.connect(simulation.repositoryDisk);
    this.repository = new Repository(storage, process);
    this.receiver = new LogReceiver(repository, process, Runnable::run);
    Supplier<Settings> settings = () -> simulation.settings;
    repeatForOwned(3, new ChainScheduler(repository, settings, () -> Ownership.VERSION)::runOnce);
    double maintenanceTicks = simulation.getMaintenanceTicks();
    this.fulls = new FullServer(storage, repository, process, settings, process);
    process.repeat(
        Math.max(1, maintenanceTicks / 15),
        () -> process.runForEach(fulls.listActiveTenants(), fulls::runOnce));
    StandbyCluster standby =
        new SimulatedStandby(simulation.standbyCopies, simulation.scheduler, process);
    repeatForOwned(
        maintenanceTicks / 2,
        tenant ->
            appliers
                .computeIfAbsent(
                    tenant,
                    id ->
                        new StandbyApplier(
                            new StandbyContext(
                                repository.open(id),
                                storage,
                                standby,
                                settings,
                                process,
                                Runnable::run,
                                () -> Ownership.VERSION)))
                .runOnce());
    repeatForOwned(maintenanceTicks, new Collector(repository, settings, process)::runOnce);
    repeatForOwned(maintenanceTicks, new LogCompactor(repository, settings)::runOnce);
  }

  private void repeatForOwned(double ticks, TaskRunner.KeyedTask<TenantId> task) {
    process.repeat(
        ticks,
        () ->
            process.runForEach(
                repository.listTenants().stream().filter(id -> process.owns(id.name())).toList(),
                task));
  }
}
