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

  /** Throws {@link RefusedException} if the tenant is on hold, or the source has a later id. */
  public static void checkRequest(Catalog catalog, TenantId tenant) throws IOException {
    catalog.open(tenant).getState().controls().requireNoHold(tenant, "a rejoin");
    for (TenantId other : Predecessors.listIncarnations(catalog, tenant.name())) {
      if (other.compareTo(tenant) > 0) {
        // The source would go on sending the namespace under that id.
        CatalogState state = catalog.open(other).refresh();
        if (!state.dropped() && state.controls().failover() == null) {
          throw new RefusedException(
              "the source has a new namespace %s, which is tenant %s; %s"
                  .formatted(
                      tenant.name(),
                      other,
                      tenant.name().equals("default")
                          ? "HBase cannot drop it, so the tenant stays at the remote site"
                          : "drop it there, and repeat"));
        }
      }
    }
  }
}
