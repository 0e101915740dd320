package dev.tallow.server.restore;

import dev.tallow.common.config.RestoreSettings;
import dev.tallow.common.config.StandbySettings;
import dev.tallow.common.work.Task;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.standby.HBaseCloneCluster;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.hbase.standby.HBaseStandbySnapshots;
import dev.tallow.remote.clone.SnapshotCloner;
import dev.tallow.remote.clone.SnapshotCluster;
import dev.tallow.remote.clone.SnapshotKeeper;
import dev.tallow.remote.restore.RestoreStore;
import dev.tallow.remote.restore.TableCloner;
import dev.tallow.remote.standby.RecentFrames;
import dev.tallow.remote.standby.StandbyContext;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Keeps the snapshots of standby tables, which restores to recent times clone. */
final class CloneService {
  /** One decides rows while the others wait for its writes. */
  private static final int THREADS_PER_RANGE = 3;

  private static final int READ_THREAD_COUNT = 8;

  private CloneService() {}

  /** Starts the background jobs, and returns what clones their snapshots. */
  static TableCloner start(ServerContext context, HBaseStandby standby, RestoreStore store) {
    TaskRunner tasks = context.tasks();
    SnapshotCluster snapshots =
        new HBaseStandbySnapshots(context.site(), context.storage().documents());
    HBaseCloneCluster clones = new HBaseCloneCluster(standby);
    SnapshotKeeper keeper =
        new SnapshotKeeper(
            snapshots,
            standby,
            context.catalog(),
            context.ownership(),
            context.settings(),
            context.clock());
    tasks.repeat("standby-snapshots", keeper::getPassDelay, () -> runAndLog(keeper::runPass));
    tasks.repeat(
        "clone-orphans",
        () -> context.settings().get().get(RestoreSettings.SNAPSHOT_INTERVAL),
        () -> {
          if (context.ownership().owns("clone-orphans")) {
            runAndLog(() -> clones.deleteOrphans(store.getDirectory()));
          }
        });
    Executor stepExecutor =
        tasks.newExecutor(
            "clone-step",
            THREADS_PER_RANGE * context.settings().get().get(StandbySettings.LOAD_THREADS));
    Executor readExecutor = tasks.newExecutor("clone-read", READ_THREAD_COUNT);
    return new SnapshotCloner(
        snapshots,
        clones,
        context.settings(),
        tenant ->
            new StandbyContext(
                context.catalog().open(tenant),
                context.storage(),
                standby,
                context.settings(),
                context.clock(),
                context.ownership(),
                stepExecutor,
                readExecutor,
                new RecentFrames()));
  }

  /** Other jobs report that HBase or the repository is down. */
  private static void runAndLog(Task task) throws IOException, InterruptedException {
    try {
      task.run();
    } catch (IOException e) {
      LoggerFactory.getLogger(CloneService.class)
          .warn("cannot maintain the snapshots and clones of standbys: {}", e.toString());
    }
  }
}
