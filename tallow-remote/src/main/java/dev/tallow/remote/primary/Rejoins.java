package dev.tallow.remote.primary;

import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.standby.Predecessors;
import java.io.IOException;

/** Decides whether a fenced site may become a tenant's standby. */
public final class Rejoins {
  private Rejoins() {}

  /**
   * Throws {@link RefusedException} if the tenant is on hold, or the source has a later id, which
   * may be another customer's. HBase cannot drop {@code default}, so the rejoin ends its later id.
   */
  public static void checkRequest(Catalog catalog, TenantId tenant) throws IOException {
    catalog.open(tenant).getState().controls().requireNoHold(tenant, "a rejoin");
    for (TenantId other : Predecessors.listIncarnations(catalog, tenant.name())) {
      if (other.compareTo(tenant) > 0 && !tenant.name().equals("default")) {
        CatalogState state = catalog.open(other).refresh();
        if (!state.dropped()
            && state.controls().failover() == null
            && !catalog.replacesLaterId(tenant, other)) {
          throw new RefusedException(
              "the source has a new namespace %s, which is tenant %s; drop it there, and repeat"
                  .formatted(tenant.name(), other));
        }
      }
    }
  }
}
