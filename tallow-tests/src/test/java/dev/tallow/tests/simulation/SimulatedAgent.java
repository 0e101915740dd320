package dev.tallow.tests.simulation;

import dev.tallow.core.capture.Shard;
import dev.tallow.core.capture.ShardCapture;
import dev.tallow.core.capture.Shards;
import dev.tallow.core.capture.WalSource;
import dev.tallow.core.config.Settings;
import dev.tallow.core.full.FullAgentContext;
import dev.tallow.core.full.RangeSender;
import dev.tallow.core.full.SnapshotCollector;
import dev.tallow.core.full.WorkPoller;
import dev.tallow.core.link.Priorities;
import dev.tallow.core.link.Shipper;
import dev.tallow.core.sequence.BatchCollector;
import dev.tallow.core.sequence.SealExecutors;
import dev.tallow.core.sequence.Sequencer;
import dev.tallow.core.sequence.ShardWorker;
import dev.tallow.core.spool.BacklogMerger;
import dev.tallow.core.spool.CappedSpool;
import dev.tallow.core.spool.SpoolCollector;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.TaskRunner;
import java.io.IOException;
import java.util.Collections;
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
    for (Shard shard : shards.listShards()) {
      ShardCapture capture =
          new ShardCapture(shards, shard, source, process, process, Runnable::run);
      BatchCollector collector =
          new BatchCollector(
              shards, shard, storage.objects(), spool, source, settings, process, Runnable::run);
      process.repeat(1, new ShardWorker(shards, shard, process, capture, collector)::runOnce);
    }
    Sequencer sequencer =
        new Sequencer(
            storage, shards, spool, source, settings, process, process, SealExecutors.DIRECT);
    process.repeat(2, sequencer::refreshNamespaces);
    process.repeat(1, () -> process.runForEach(sequencer.listTenantsToSeal(), sequencer::runOnce));
    repeatForOwned(simulation.getMaintenanceTicks(), new SpoolCollector(spool)::runOnce);
    repeatForOwned(
        simulation.getMaintenanceTicks() / 2, new BacklogMerger(spool, settings, process)::runOnce);

    Priorities priorities = new Priorities(settings, process);
    SimulatedLink link = new SimulatedLink(simulation, process, priorities);
    Shipper shipper =
        new Shipper(spool, process, link, priorities, settings, process, Runnable::run);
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

  private void startFulls(Simulation simulation, FullAgentContext context) {
    WorkPoller poller = new WorkPoller(context);
    SnapshotCollector collector = new SnapshotCollector(context);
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
