package dev.tallow.server.recovery;

import dev.tallow.common.config.CatalogSettings;
import dev.tallow.common.crypto.KeyRing;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.restore.TableLoader;
import dev.tallow.hbase.snapshot.HBaseSnapshotSource;
import dev.tallow.hbase.standby.HBasePromotedCopies;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.hbase.standby.UnfencedNamespaces;
import dev.tallow.remote.branch.OverflowPromotions;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.failover.LostBranches;
import dev.tallow.remote.failover.LostStandbys;
import dev.tallow.remote.failover.NamespaceAdopter;
import dev.tallow.remote.restore.DrillRunner;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.retention.Eraser;
import dev.tallow.remote.standby.ErasedStandbys;
import dev.tallow.rpc.api.Route;
import dev.tallow.server.ServerContext;
import dev.tallow.server.standby.SiteClusters;
import dev.tallow.server.standby.StandbyService;
import java.time.Duration;
import java.util.List;

/** Starts the server's share of failover, drills and erasure. */
public final class RecoveryService {
  private static final Duration DRILL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ADOPTION_INTERVAL = Duration.ofSeconds(10);
  private static final Duration HOLD_INTERVAL = Duration.ofSeconds(1);
  private static final int DRILL_THREAD_COUNT = 4;
  private static final int HOLD_THREAD_COUNT = 32;

  private RecoveryService() {}

  /** Returns the routes of these operations. */
  public static List<Route> start(
      ServerContext context,
      Repository repository,
      OverflowPromotions promotions,
      KeyRing keys,
      StandbyService standbys,
      Restores restores) {
    SiteClusters clusters = standbys.getClusters();
    HBaseStandby standby = clusters.getStandby(Site.REMOTE);
    DrillRunner drills =
        new DrillRunner(
            restores,
            context.storage(),
            new HBaseSnapshotSource(context.site(), context.settings(), "tallow-drill-"),
            new TableLoader(context.site())::dropNamespace,
            context.settings(),
            context.clock());
    CopyEraser copyEraser = new CopyEraser(context, clusters);
    Eraser eraser = new Eraser(repository, context.storage(), copyEraser, keys::eraseKey);
    TaskRunner tasks = context.tasks();
    tasks.repeatForEach(
        "drill",
        () -> DRILL_INTERVAL,
        DRILL_THREAD_COUNT,
        context::listOwnedTenants,
        tenant -> drills.runOnce(repository.open(tenant)));
    tasks.repeat(
        "erasure",
        () -> context.settings().get().get(CatalogSettings.MAINTENANCE_INTERVAL),
        eraser::deleteErasedObjects);
    tasks.repeat(
        "standby-erasure",
        () -> context.settings().get().get(CatalogSettings.MAINTENANCE_INTERVAL),
        () -> ErasedStandbys.dropNamespaces(repository, standby, context.ownership()::owns));
    NamespaceAdopter adopter =
        new NamespaceAdopter(
            repository, new UnfencedNamespaces(context.site()), restores, context.settings());
    tasks.repeat(
        "namespace-adoption",
        () -> ADOPTION_INTERVAL,
        () -> adopter.adoptNamespaces(context.listOwnedTenants()));
    HBasePromotedCopies copies = new HBasePromotedCopies(context.site(), standby);
    LostBranches lostBranches =
        new LostBranches(
            repository,
            copies::listPromotedCopies,
            copies::readAppliedTime,
            context.settings(),
            context.clock());
    tasks.repeat(
        "lost-branches",
        () -> ADOPTION_INTERVAL,
        () -> lostBranches.recreateBranches(context.ownership()::owns));
    LostStandbys lostStandbys =
        new LostStandbys(repository, copies::listStandbys, context.settings(), context.clock());
    tasks.repeat(
        "lost-standbys",
        () -> ADOPTION_INTERVAL,
        () -> lostStandbys.registerTenants(context.ownership()::owns));
    tasks.repeat("hold-records", () -> HOLD_INTERVAL, repository.getHoldRecords()::loadEntries);
    PauseDetector pauses = PauseDetector.startDetector(tasks);
    return new RecoveryRoutes(
            context,
            repository,
            promotions,
            eraser,
            copyEraser,
            tasks.newExecutor("hold", HOLD_THREAD_COUNT),
            pauses)
        .listRoutes();
  }
}
