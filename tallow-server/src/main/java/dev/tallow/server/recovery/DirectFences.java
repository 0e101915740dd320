package dev.tallow.server.recovery;

import com.google.common.collect.Sets;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.wal.SourceFences;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.failover.DrainCoordinator;
import dev.tallow.rpc.full.FailoverMethods;
import dev.tallow.server.ServerContext;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Sets and removes one site's fences through its file system, which needs neither its agents nor
 * its HBase. A RegionServer reads the fences before its first write, so a deposed site whose file
 * system returns before its HBase acknowledges no write.
 */
public final class DirectFences {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final ServerContext context;
  private final Site site;
  private final SiteClusters clusters;
  private final DrainCoordinator drains;
  private final BranchService branches;
  private boolean hasFailed;

  private DirectFences(
      ServerContext context,
      Site site,
      SiteClusters clusters,
      DrainCoordinator drains,
      BranchService branches) {
    this.context = context;
    this.site = site;
    this.clusters = clusters;
    this.drains = drains;
    this.branches = branches;
  }

  /** Each site has its own thread, which blocks while that site is lost. */
  public static void start(
      ServerContext context,
      SiteClusters clusters,
      DrainCoordinator drains,
      BranchService branches) {
    for (Site site : Site.values()) {
      DirectFences fences = new DirectFences(context, site, clusters, drains, branches);
      context.tasks().repeat(site + "-fences", () -> INTERVAL, fences::tryUpdateFences);
    }
  }

  /** A lost site is no stall, and servers need not be configured to reach the source. */
  private void tryUpdateFences() {
    try {
      if (site == Site.REMOTE || drains.isSourceSilent()) {
        updateFences();
      }
      hasFailed = false;
    } catch (IOException | ConfigException | IllegalArgumentException e) {
      if (!hasFailed) {
        LoggerFactory.getLogger(DirectFences.class)
            .warn("cannot reach the fences of the {} site: {}", site, e.toString());
      }
      hasFailed = true;
    }
  }

  private void updateFences() throws IOException {
    List<TenantId> tenants = context.listOwnedTenants();
    Set<TenantId> required = drains.exchangeTasks(site, Map.of(), tenants).fences();
    if (required.isEmpty()
        && TenantLoops.readEach(tenants, drains::findControls).values().stream()
            .noneMatch(
                controls -> controls.isActiveBranch() || controls.getFencing().lastFence() > 0)) {
      return;
    }
    SourceFences fences = new SourceFences(clusters.getStandby(site).getSite().getConfiguration());
    Set<TenantId> present = Set.copyOf(fences.listFences());
    for (TenantId fence : Sets.difference(required, present)) {
      fences.setDrainFence(fence);
    }
    String self = context.ownership().getSelf();
    Map<TenantId, Failover> steps =
        site == Site.SOURCE
            ? branches.listTasks(new FailoverMethods.Poll(self, List.of(self), present)).branches()
            : drains.listRemovals(tenants, site, present);
    for (Map.Entry<TenantId, Failover> step : steps.entrySet()) {
      fences.applyStep(step.getKey(), step.getValue());
    }
  }
}
