package dev.tallow.remote.failover;

import com.google.common.collect.Lists;
import dev.tallow.common.config.SelectionSettings;
import dev.tallow.common.config.Settings;
import dev.tallow.common.model.Failover;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.Term;
import dev.tallow.remote.branch.Branches;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.TenantLoops;
import dev.tallow.remote.restore.Restores;
import dev.tallow.remote.standby.StandbyControl;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Protects the namespaces that operators create at the remote site while it serves promoted
 * tenants. Each becomes a promoted tenant, with fulls and a failback. Any server may run this.
 */
public record NamespaceAdopter(
    Repository repository, Cluster cluster, Restores restores, Supplier<Settings> settings) {
  private static final String RESERVED_PREFIX = "tallow_";

  /** The remote HBase. */
  public interface Cluster {
    /** Lists the namespaces without a fence; an incarnation is the time of the last change. */
    List<TenantId> listUnfencedNamespaces() throws IOException;
  }

  /** Does nothing unless one of {@code tenants} runs at the remote site. */
  public void adoptNamespaces(List<TenantId> tenants) throws IOException {
    long promotionTime = Long.MAX_VALUE;
    for (Map.Entry<TenantId, Controls> entry :
        TenantLoops.readEach(tenants, repository::findControls).entrySet()) {
      TenantId tenant = entry.getKey();
      Failover failover = entry.getValue().failover();
      if (failover != null && failover.isActive()) {
        // A branch is created just after its copy has become writable.
        promotionTime =
            Math.min(promotionTime, Math.min(failover.syncPoint(), tenant.incarnation()));
      }
      Controls controls = entry.getValue();
      if (controls.getStandbySite() == Site.SOURCE) {
        promotionTime = Math.min(promotionTime, findMoveTime(controls));
      }
    }
    if (promotionTime == Long.MAX_VALUE) {
      return;
    }
    long minChangeTime = promotionTime;
    List<TenantId> namespaces = cluster.listUnfencedNamespaces();
    // A restore's job precedes its namespace, so this listing must come second.
    Set<String> restored = restores.listRemoteTargets();
    TenantLoops.runEach(
        namespaces,
        namespace -> {
          String name = namespace.name();
          if (namespace.incarnation() >= minChangeTime
              && !name.startsWith(RESERVED_PREFIX)
              && !restored.contains(name)
              && SelectionSettings.isIncluded(settings.get(), name)) {
            adoptNamespace(namespace);
          }
        });
  }

  /** Returns since when a tenant with a record runs at the remote site, without a return. */
  private static long findMoveTime(Controls controls) {
    long boundaryTime = Long.MAX_VALUE;
    for (Term term : Lists.reverse(controls.getPrimary().terms())) {
      if (term.primary() != Site.REMOTE) {
        break;
      }
      boundaryTime = term.boundaryTime();
    }
    // The first term at the remote site may continue a branch, which began earlier.
    for (Controls.Divergence divergence : controls.divergences()) {
      if (divergence.to() >= boundaryTime) {
        return divergence.from();
      }
    }
    return boundaryTime;
  }

  /** {@link CopyReconciler} then gives the namespace its fence. */
  private void adoptNamespace(TenantId namespace) throws IOException {
    TenantId tenant = repository.findTenant(namespace.name()).orElse(null);
    if (tenant == null || hasNothingToPromote(repository.open(tenant).refresh())) {
      new Branches(repository).createOriginlessBranch(namespace);
    }
  }

  private static boolean hasNothingToPromote(CatalogState state) {
    return state.dropped()
        || (state.controls().failover() == null && !StandbyControl.hasCopyOrBackup(state));
  }
}
