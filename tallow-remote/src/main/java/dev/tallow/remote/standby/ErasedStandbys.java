package dev.tallow.remote.standby;

import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Repository;
import java.io.IOException;

/** Cleans up after a claim that was in flight during an erasure, which recreates the namespace. */
public final class ErasedStandbys {
  private ErasedStandbys() {}

  /** Drops each namespace that has an erased tenant's fence and no table. */
  public static void dropEmptyNamespaces(Repository repository, StandbyCluster cluster)
      throws IOException, InterruptedException {
    for (TenantId tenant : repository.listErasedTenants()) {
      if (cluster
          .inspect(tenant.name())
          .filter(holder -> holder.tables().isEmpty() && holder.frozenBranch() == 0)
          .isPresent()) {
        cluster.eraseStandby(tenant);
      }
    }
  }
}
