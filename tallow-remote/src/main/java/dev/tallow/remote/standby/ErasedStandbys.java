package dev.tallow.remote.standby;

import com.google.common.collect.Iterables;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Repository;
import dev.tallow.remote.catalog.StandbyState;
import dev.tallow.remote.catalog.TenantLoops;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Drops the standby of an erased or dropped tenant again. A claim that was in flight during the
 * erasure recreates its namespace, and a rollback of the remote HBase brings back its rows.
 */
public final class ErasedStandbys {
  private ErasedStandbys() {}

  /**
   * Drops each namespace that has such a tenant's fence, unless it is promoted, frozen or on hold.
   * The drop claims the namespace for that id, which fails once a later id has claimed it.
   *
   * @param isOwned selects the namespaces whose catalogs are read
   */
  public static void dropNamespaces(
      Repository repository, StandbyCluster cluster, Predicate<String> isOwned) throws IOException {
    List<TenantId> dropped =
        TenantLoops.selectTenants(
            repository.listTenants(),
            tenant ->
                isOwned.test(tenant.name())
                    && hasDroppedStandby(repository.open(tenant).getCommittedState()));
    TenantLoops.runEach(
        Iterables.concat(repository.listErasedTenants(), dropped),
        tenant -> {
          if (hasUnfrozenCopy(cluster, tenant)
              && (repository.isErased(tenant) || isStillDropped(repository, tenant))) {
            cluster.eraseStandby(tenant);
          }
        });
  }

  private static boolean isStillDropped(Repository repository, TenantId tenant) throws IOException {
    // A hold may be known only outside a repository that has returned to an older state.
    repository.getHoldRecords().loadEntries();
    return hasDroppedStandby(repository.open(tenant).refresh());
  }

  /** The phase alone is no proof of a drop: an id also gets it when a later id holds its name. */
  private static boolean hasDroppedStandby(CatalogState state) {
    return state.dropped()
        && state.standby().phase() == StandbyState.Phase.DROPPED
        && state.controls().hold() == null;
  }

  private static boolean hasUnfrozenCopy(StandbyCluster cluster, TenantId tenant)
      throws IOException {
    return cluster
        .inspect(tenant.name())
        .filter(
            holder -> holder.incarnation() == tenant.incarnation() && holder.frozenBranch() == 0)
        .isPresent();
  }
}
