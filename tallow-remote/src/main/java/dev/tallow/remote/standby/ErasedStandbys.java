package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;

/**
 * Drops the standby of an erased tenant again. A claim that was in flight during the erasure
 * recreates its namespace, and a rollback of the remote HBase brings back its rows.
 */
public final class ErasedStandbys {
  private ErasedStandbys() {}

  /** Drops each namespace that has an erased tenant's fence, unless it is promoted or frozen. */
  public static void dropNamespaces(Repository repository, StandbyCluster cluster)
      throws IOException, InterruptedException {
    for (TenantId tenant : repository.listErasedTenants()) {
      if (cluster.inspect(tenant.name()).filter(holder -> holder.frozenBranch() == 0).isPresent()) {
        cluster.eraseStandby(tenant);
      }
    }
  }
}
