package dev.tallow.tests.simulation;

import dev.tallow.common.config.Settings;
import dev.tallow.common.link.Priorities;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Stalls;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.operations.status.SourceReporter;
import dev.tallow.source.capture.BatchSpiller;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.capture.Shard;
import dev.tallow.source.capture.ShardCapture;
import dev.tallow.source.capture.ShardFollower;
import dev.tallow.source.capture.Shards;
import dev.tallow.source.capture.WalSource;
import dev.tallow.source.full.FullAgentContext;
import dev.tallow.source.full.RangeSender;
import dev.tallow.source.full.SnapshotCollector;
import dev.tallow.source.full.WorkPoller;
import dev.tallow.source.sequence.BatchCollector;
import dev.tallow.source.sequence.SealExecutors;
import dev.tallow.source.sequence.Sequencer;
import dev.tallow.source.sequence.ShardWorker;
import dev.tallow.source.ship.Shipper;
import dev.tallow.source.spool.BackfillSender;
import dev.tallow.source.spool.BacklogDivider;
import dev.tallow.source.spool.BacklogMerger;
import dev.tallow.source.spool.BufferedSpool;
import dev.tallow.source.spool.CappedSpool;
import dev.tallow.source.spool.SchemaSource;
import dev.tallow.source.spool.SpoolCollector;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The production capture, sequencer, spool and shipper in one process. */
final class SimulatedAgent {
  private final SimulatedProcess process;
  private final CappedSpool spool;

  private SimulatedAgent(Simulation simulation, SimulatedProcess process) throws IOException {
    this.process = process;
    Supplier<Settings> settings = () -> simulation.settings;
    Storage storage = process.connect(simulation.spoolDisk);
    WalSource source =
        new SimulatedWalSource(simulation.cluster, process, simulation.scheduler.scenario.bug());
    this.spool = new CappedSpool(storage, settings, process);
    Shards shards = Shards.open(storage, settings);
    simulation.peers.connectAgent(process, shards.getExchange());
    for (Shard shard : shards.listShards()) {
      ShardFollower follower = new ShardFollower(shards, shard);
      ShardCapture capture =
          new ShardCapture(
              shards, shard, source, process, process, new Stalls(process), Runnable::run);
      BatchCollector collector =
          new BatchCollector(shards, shard, spool, source, settings, process, Runnable::run);
      process.repeat(0.5, () -> follower.fetchCommit(Duration.ZERO));
      BatchSpiller spiller = new BatchSpiller(shards, shard, source, settings);
      process.repeatTimed(
          "capture pass",
          new ShardWorker(shards, shard, process, capture, collector, spiller)::runOnce);
    }
    if (simulation.scheduler.scenario.hasFeature(Scenario.Feature.SLOW_AGENTS)) {
      process.heartbeats.start();
    }
    process.repeat(5, () -> shards.checkpointOwnedShards(process));
    BufferedSpool buffered = new BufferedSpool(spool, settings, process);
    process.repeat(
        1, () -> process.runForEach(buffered.listOverdueTenants(), buffered::flushSegments));
    process.repeat(1, buffered::recordWatermarks);
    Sequencer sequencer =
        new Sequencer(
            storage, shards, buffered, source, settings, process, process, SealExecutors.DIRECT);
    process.repeat(2, sequencer::refreshNamespaces);
    process.repeatTimed(
        "seal", () -> process.runForEach(sequencer.listTenantsToSeal(), sequencer::runOnce));
    if (simulation.scheduler.scenario.hasFeature(Scenario.Feature.SEAL_JOBS)) {
      startExchange(sequencer);
    }
    repeatForOwned(simulation.getMaintenanceTicks(), new SpoolCollector(spool)::runOnce);
    startBacklogWork(simulation, sequencer);
    if (simulation.scheduler.scenario.hasFeature(Scenario.Feature.OPERATOR)) {
      SourceReporter reporter =
          TruthfulStatus.createSourceReporter(simulation, storage, spool, process);
      process.repeat(2, () -> reporter.publish(process));
    }

    Priorities priorities = new Priorities(settings, process);
    SimulatedLink link = new SimulatedLink(simulation, process, priorities);
    Shipper shipper =
        new Shipper(buffered, process, link, priorities, settings, process, Runnable::run);
    buffered.connectShipper(link::isUp, shipper::getFrameInterval, tenant -> {});
    process.repeat(
        1,
        () -> {
          shipper.updateTenants();
          shipper.runOnce();
          shipper.sendHeartbeat();
          link.sendForOneTick();
        });
    link.setReplyListener(shipper::runOnce);
    startFulls(
        simulation,
        new FullAgentContext(
            settings,
            process,
            process,
            storage.runFormats(),
            spool,
            sequencer,
            new SimulatedSnapshots(simulation.cluster, simulation.scheduler, process),
            new SimulatedFullRemote(simulation, process)));
  }

  private void startExchange(Sequencer sequencer) {
    Set<String> wokenTenants = new TreeSet<>();
    sequencer.getExchange().subscribe(() -> {}, wokenTenants::add);
    process.repeat(
        0.2,
        () -> {
          sequencer.getExchange().runOnce();
          List<String> tenants = List.copyOf(wokenTenants);
          wokenTenants.clear();
          process.runForEach(tenants, sequencer::runOnce);
        });
  }

  private void startBacklogWork(Simulation simulation, CaptureClock captureClock) {
    Supplier<Settings> settings = () -> simulation.settings;
    double maintenanceTicks = simulation.getMaintenanceTicks();
    SchemaSource schemas =
        tenant -> {
          process.injectFault();
          return simulation
              .cluster
              .findNamespace(tenant)
              .map(NamespaceHistory::getSchema)
              .map(simulation.scheduler.scenario.bug()::wrapSchema)
              .stream()
              .toList();
        };
    BacklogDivider divider =
        new BacklogDivider(
            spool, settings, schemas, tenant -> captureClock.startBarrier(tenant)::poll);
    repeatForOwned(
        maintenanceTicks / 2, new BacklogMerger(spool, settings, process, divider)::runOnce);
    BackfillSender sender =
        new BackfillSender(spool, new SimulatedBackfillRemote(simulation, process), Runnable::run);
    repeatForOwned(maintenanceTicks / 3, sender::sendParts);
    repeatForOwned(maintenanceTicks / 3, sender::reportLosses);
    process.repeat(maintenanceTicks, () -> sender.sendWatermarks(process));
  }

  private void startFulls(Simulation simulation, FullAgentContext context) {
    SnapshotCollector collector = new SnapshotCollector(context, Runnable::run);
    WorkPoller poller = new WorkPoller(context, collector.getTaker());
    RangeSender sender = new RangeSender(context, poller, rawBytes -> {}, Runnable::run);
    process.repeat(
        1,
        () -> {
          poller.runOnce();
          process.runForEach(poller.listUnmeasuredFulls(), collector.getTaker()::reportSize);
          process.runForEach(poller.listSnapshotRequests(), collector.getTaker()::runOnce);
          process.runForEach(
              Collections.nCopies(
                  2 * simulation.scheduler.scenario.tenantCount(), RangeSender.Lane.PRIORITY),
              sender::runOnce);
        });
    process.repeat(simulation.getMaintenanceTicks(), collector::deleteUnneededSnapshots);
  }

  static void start(Simulation simulation, SimulatedProcess process) {
    process.post(
        0,
        () -> {
          try {
            new SimulatedAgent(simulation, process);
          } catch (IOException e) {
            process.crash();
          }
        },
        () -> {});
  }

  private void repeatForOwned(double ticks, TaskRunner.KeyedTask<String> task) {
    process.repeat(
        ticks,
        () ->
            process.runForEach(spool.listTenants().stream().filter(process::owns).toList(), task));
  }
}
