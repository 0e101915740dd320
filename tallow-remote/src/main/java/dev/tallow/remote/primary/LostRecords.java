package dev.tallow.remote.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;

/** Finds the tenants whose catalog has lost its first record, and which no coordinator checks. */
public final class LostRecords {
  private LostRecords() {}

  /**
   * Gives the catalog a record if {@code state} of {@code site} proves that it had one. The
   * coordinator then compares the sites, and recovers the lost terms.
   *
   * <p>The source counts only while the catalog has a chain that a standby could extend. A standby
   * starts none, and its offline promotion needs no acceptance as long as the catalog has no
   * record.
   */
  public static void maybeCreateRecord(
      TenantCatalog catalog, Site site, PrimarySite.State state, MasterKeys keys)
      throws IOException {
    CatalogState catalogState = catalog.getState();
    SiteView view =
        SiteView.create(
            catalog.getTenant(), site, catalogState.controls().getPrimary(), state, keys);
    if (view.isAhead()
        && (site == Site.REMOTE || Chains.findNewestWindow(catalogState).isPresent())) {
      catalog.updateControls(
          controls ->
              controls.primary() != null
                  ? controls
                  : controls.withPrimary(controls.getPrimary().advanceRevision()));
    }
  }
}
