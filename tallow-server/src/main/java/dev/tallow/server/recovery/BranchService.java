package dev.tallow.server.recovery;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.Failover.Phase;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.work.Ownership;
import dev.tallow.hbase.standby.HBasePrimarySite;
import dev.tallow.hbase.standby.HBasePromotedCopies;
import dev.tallow.hbase.standby.HBaseStandby;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.branch.CopyRecords;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.FullRecords;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.failover.CopyMarker;
import dev.tallow.remote.failover.CopyReconciler;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.remote.failover.FailoverDeadlines;
import dev.tallow.remote.failover.PromotedCopies;
import dev.tallow.remote.failover.RequiredFence;
import dev.tallow.rpc.LinkHandlers;
import dev.tallow.rpc.full.FailoverMethods;
import dev.tallow.server.ServerContext;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** Watches the promoted copies that this server owns. */
public final class BranchService {
  private static final Duration INTERVAL = Duration.ofSeconds(3);
  private static final int THREAD_COUNT = 8;

  private final ServerContext context;
  private final DrainCoordinator drains;
  private final Branches branches;
  private final CopyRecords records;
  private final CopyReconciler reconciler;
  private final CopyMarker marker;
  private final FailoverDeadlines deadlines;
  private final FullRecords fullRecords;
  private final HBasePrimarySite remoteSite;

  private BranchService(
      ServerContext context, Repository repository, HBaseStandby standby, DrainCoordinator drains) {
    this.context = context;
    this.drains = drains;
    this.branches = new Branches(repository);
    this.records = new CopyRecords(repository);
    PromotedCopies copies = new HBasePromotedCopies(context.site(), standby);
    this.reconciler = new CopyReconciler(repository, copies);
    this.marker = new CopyMarker(repository, copies, context.clock());
    this.deadlines = new FailoverDeadlines(context.clock());
    this.fullRecords = repository.getFullRecords();
    this.remoteSite = standby.getRecords();
  }

  public static BranchService start(
      ServerContext context,
      Repository repository,
      HBaseStandby standby,
      DrainCoordinator drains,
      LinkHandlers handlers) {
    BranchService service = new BranchService(context, repository, standby, drains);
    handlers.register(FailoverMethods.POLL, (poll, payload) -> service.listTasks(poll));
    handlers.register(
        FailoverMethods.REPORT_FINISHED,
        (report, payload) -> {
          service.records.recordFinishedFailback(report.branch(), report.protectedFrom());
          service.completeFailback(report.branch());
          return new FailoverMethods.ReportReply(true);
        });
    context.stalls().addSource(() -> service.deadlines.listStalls(context.ownership()::owns));
    context.repeatForOwnedTenants("branch", () -> INTERVAL, THREAD_COUNT, service::advancePhase);
    return service;
  }

  /** The source has removed its fence. */
  private void completeFailback(TenantId branch) throws IOException {
    Failover step = Branches.requireFailover(branch, context.catalog().open(branch).getState());
    if (step.phase() == Phase.PROTECTED) {
      branches.completeStep(branch, step);
    }
  }

  private void advancePhase(TenantId tenant) throws IOException, InterruptedException {
    deadlines.observeState(tenant, context.catalog().open(tenant).getState());
    Failover failover = context.catalog().open(tenant).getState().controls().failover();
    if (failover == null) {
      branches.reconcileOrigin(tenant);
    } else if (failover.isActive()
        && reconciler.reconcileCopy(tenant, failover)
        && !failover.getCopy().missing()) {
      marker.advanceMarkIfDue(tenant);
      failRepeatedFulls(tenant);
    }
  }

  private void failRepeatedFulls(TenantId branch) throws IOException {
    if (context.catalog().open(branch).getState().listRunningFulls().isEmpty()) {
      return;
    }
    try {
      fullRecords.recordMasterStart(remoteSite.readState(branch).masterStartTime());
    } catch (HBasePrimarySite.MissingPluginException expected) {
      // Without the plugin, the copy is not captured, and its full has no progress to keep.
    }
    branches.failRepeatedFulls(branch);
  }

  /** Leaves out the branches whose fence is already as it should be and that have no step. */
  FailoverMethods.Tasks listTasks(FailoverMethods.Poll poll) throws IOException {
    Map<TenantId, Failover> tasks =
        new TreeMap<>(drains.listRemovals(context.listOwnedTenants(), Site.SOURCE, poll.fences()));
    for (Map.Entry<TenantId, Controls> entry :
        TenantLoops.readEach(context.listOwnedTenants(), context.catalog()::findControls)
            .entrySet()) {
      TenantId tenant = entry.getKey();
      Failover failover = entry.getValue().failover();
      if (failover == null
          || !Ownership.selectOwner(poll.agents(), tenant.name()).equals(poll.agent())) {
        continue;
      }
      Phase restingPhase = poll.fences().contains(tenant) ? Phase.PROMOTED : Phase.COMPLETE;
      if (failover.phase() != restingPhase) {
        tasks.put(tenant, failover.withCopy(null));
      }
    }
    for (TenantId fence : poll.fences()) {
      if (context.catalog().isErased(fence)) {
        tasks.put(fence, RequiredFence.createRemoval(fence));
      }
    }
    return new FailoverMethods.Tasks(tasks);
  }
}
