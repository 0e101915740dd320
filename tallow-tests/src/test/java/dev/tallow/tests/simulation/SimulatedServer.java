package dev.tallow.tests.simulation;

import dev.tallow.common.config.Settings;
import dev.tallow.common.group.FoldScheduler;
import dev.tallow.common.group.GroupCollector;
import dev.tallow.common.group.GroupLogs;
import dev.tallow.common.group.GroupMaintenance;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.CommitQueue;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Task;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.status.RemoteReporter;
import dev.tallow.remote.catalog.HoldRecords;
import dev.tallow.remote.catalog.Pager;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.RepositoryTails;
import dev.tallow.remote.catalog.RetentionRecords;
import dev.tallow.remote.compaction.LogCompactor;
import dev.tallow.remote.full.FullServer;
import dev.tallow.remote.image.NetSegmentProver;
import dev.tallow.remote.receive.BackfillReceiver;
import dev.tallow.remote.receive.FrameReceiver;
import dev.tallow.remote.receive.LogReceiver;
import dev.tallow.remote.restore.RestoreContext;
import dev.tallow.remote.restore.RestoreRunner;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.retention.Collector;
import dev.tallow.remote.schedule.ChainScheduler;
import dev.tallow.remote.standby.JobWorker;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.StandbyApplier;
import dev.tallow.remote.standby.StandbyCluster;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.remote.verify.Scrubber;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The production catalog, scheduler, expiry, compaction and log receiver in one process. */
final class SimulatedServer {
  private static final int FOLD_TICKS = 8;
  private static final long FOLD_BYTES = 16 << 10;

  final SimulatedProcess process;
  final Storage storage;
  final Repository repository;
  final FrameReceiver frames;
  final LogReceiver receiver;
  final FullServer fulls;
  final BackfillReceiver backfill;
  final Restores restores;
  private final Simulation simulation;

  private final Map<TenantId, JobWorker> workers = new HashMap<>();
  private final Map<TenantId, StandbyApplier> appliers = new HashMap<>();

  SimulatedServer(Simulation simulation, SimulatedProcess process) {
    this.process = process;
    this.simulation = simulation;

    this.storage = process.connect(simulation.repositoryDisk);
    this.repository = openRepository();
    this.backfill = new BackfillReceiver(repository);
    this.frames =
        new FrameReceiver(repository, process.getSelf(), process::owns, process, Runnable::run);
    this.receiver = new LogReceiver(Site.SOURCE, repository, frames, process, Runnable::run);
    RecentFrames recentFrames = new RecentFrames();
    frames.subscribe(committed -> committed.forEach(recentFrames::addFrame));
    startGroupLog();
    Supplier<Settings> settings = () -> simulation.settings;
    repeatForOwned(3, new ChainScheduler(repository, settings)::runOnce);
    repeatForOwned(1, new NetSegmentProver(storage, repository, process, Runnable::run)::runOnce);
    double maintenanceTicks = simulation.getMaintenanceTicks();
    this.fulls = createFullServer(settings);
    process.repeat(
        Math.max(1, maintenanceTicks / 15),
        () -> process.runForEach(fulls.listActiveTenants(), fulls::runOnce));
    StandbyCluster standby =
        new SimulatedStandby(simulation.standbyCopies, simulation.scheduler, process);
    Function<TenantId, JobWorker> getWorker =
        tenant ->
            workers.computeIfAbsent(
                tenant,
                id ->
                    new JobWorker(
                        new StandbyContext(
                            repository.open(id),
                            storage,
                            standby,
                            settings,
                            process,
                            process,
                            Runnable::run,
                            Runnable::run,
                            recentFrames)));
    repeatForOwned(
        maintenanceTicks / 2,
        tenant ->
            runWhileBusy(
                appliers.computeIfAbsent(
                        tenant, id -> new StandbyApplier(getWorker.apply(id), this::submitStep))
                    ::runOnce));
    process.repeat(
        maintenanceTicks / 4,
        () ->
            process.runForEach(
                repository.listTenants(), tenant -> runSlices(getWorker.apply(tenant))));
    repeatForOwned(maintenanceTicks, createCollector()::runOnce);
    Settings frequentCompaction = new Settings(Map.of("repository.compaction-fan-in", "12"));
    repeatForOwned(
        maintenanceTicks, new LogCompactor(repository, () -> frequentCompaction)::runOnce);

    Settings frequentScrubs = new Settings(Map.of("policy.scrub-interval", "1m"));
    repeatForOwned(
        4 * maintenanceTicks, new Scrubber(repository, () -> frequentScrubs, process)::runOnce);
    RestoreContext restoreContext =
        new RestoreContext(
            settings,
            process,
            process,
            storage,
            repository,
            new RestoreStore(storage),
            site -> simulation.restoreJobs.connectTarget(process));
    this.restores = new Restores(restoreContext);
    if (simulation.scheduler.scenario.hasFeature(Scenario.Feature.OPERATOR)) {
      RestoreRunner runner = new RestoreRunner(restoreContext, Runnable::run);
      process.repeat(2, () -> process.runForEach(runner.listOwnedJobs(), runner::advanceJob));
      process.repeat(2, () -> process.runForEach(runner.listOwnedRanges(), runner::loadRange));
      RemoteReporter reporter =
          new RemoteReporter(storage, repository, settings, process, Runnable::run);
      process.repeat(2, () -> reporter.publish(process));
    }
  }

  /** Small pages give the short histories of operated scenarios pages to expire and restore. */
  private Collector createCollector() {
    boolean isOperated = simulation.scheduler.scenario.hasFeature(Scenario.Feature.OPERATOR);
    return new Collector(
        repository,
        () -> simulation.settings,
        process,
        isOperated ? new Pager(12, 3, Duration.ZERO) : Pager.DEFAULT);
  }

  /** The simulation has one thread, so no commit can wait for its predecessor in the queue. */
  private FullServer createFullServer(Supplier<Settings> settings) {
    CommitQueue queue = new CommitQueue(storage.notifications(), process.getSelf(), Duration.ZERO);
    return new FullServer(
        Site.SOURCE, storage, repository, process, settings, process, Runnable::run, queue);
  }

  private Repository openRepository() {
    return new Repository(
        storage,
        process,
        new HoldRecords(HoldRecords.Markers.NONE),
        RetentionRecords.NONE,
        new GroupLogs(storage, new MemoryObjectStore(), simulation.scheduler.random, process));
  }

  private CompletableFuture<Boolean> submitStep(TenantId tenant, byte[] step) {
    return frames
        .submitStandbyStep(tenant, step)
        .thenApply(
            isRecorded -> {
              simulation.scheduler.count(
                  isRecorded ? "grouped standby step" : "refused standby step");
              return isRecorded;
            });
  }

  private void startGroupLog() {
    frames.setWakeUp(() -> process.post(0, this::commitFrames, () -> {}));
    if (simulation.scheduler.scenario.hasFeature(Scenario.Feature.SLOW_SERVERS)) {
      process.heartbeats.start();
      process.repeatTimed("group commit", frames::commitIfDue);
    }
    RepositoryTails tails = repository.getTails();
    Duration foldInterval =
        Duration.ofMillis(FOLD_TICKS * simulation.scheduler.scenario.tickMillis());
    GroupMaintenance maintenance =
        tails.createMaintenance(
            process,
            frames::getLogName,
            new FoldScheduler.Policy(foldInterval, FOLD_BYTES),
            Runnable::run);
    process.repeat(
        2,
        () ->
            process.runForEach(
                maintenance.getOwnedLogs(),
                log ->
                    maintenance
                        .foldLog(log)
                        .values()
                        .forEach(SimulatedServer::requireStorageFailure)));
    GroupCollector collector = new GroupCollector(tails.getLogs(), tails, Runnable::run);
    process.repeat(
        simulation.getMaintenanceTicks(),
        () -> process.runForEach(maintenance.refreshOwnedLogs(), collector::collectLog));
  }

  private static void requireStorageFailure(Exception failure) {
    if (failure instanceof RuntimeException defect && !(failure instanceof RefusedException)) {
      throw defect;
    }
  }

  private void commitFrames() throws IOException {
    frames
        .commitIfDue()
        .ifPresent(delay -> process.post(delay.toMillis(), this::commitFrames, () -> {}));
  }

  /** Runs a request of {@code agent}. The request or its response may be lost. */
  void serveAgent(SimulatedProcess agent, Task request) throws IOException, InterruptedException {
    agent.injectFault();
    if (!simulation.isLinkUp()) {
      throw new IOException("the link is down");
    }
    process.serve(request);
    agent.injectFault();
  }

  private void repeatForOwned(double ticks, TaskRunner.KeyedTask<TenantId> task) {
    process.repeat(
        ticks,
        () ->
            process.runForEach(
                repository.listTenants().stream().filter(id -> process.owns(id.name())).toList(),
                task));
  }

  /** One pass of a task, which returns whether more work is ready. */
  private interface Pass {
    boolean run() throws IOException, InterruptedException;
  }

  /**
   * As in production, a worker that has run a slice continues without waiting for its next poll.
   */
  private void runSlices(JobWorker worker) throws IOException, InterruptedException {
    if (runWhileBusy(worker::runSlice)) {
      process.post(
          simulation.scheduler.scenario.tickMillis() / 4, () -> runSlices(worker), () -> {});
    }
  }

  /** Sometimes stops early, so that other servers get shares of a job; returns whether it did. */
  private boolean runWhileBusy(Pass pass) throws IOException, InterruptedException {
    while (pass.run()) {
      if (simulation.scheduler.drawBoolean(0.25)) {
        return true;
      }
    }
    return false;
  }
}
