package dev.tallow.remote.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.CatalogState;
import dev.tallow.remote.catalog.Chains;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;
import java.util.Objects;

/** Finds the tenants whose catalog has lost its first record, and which no coordinator checks. */
public final class LostRecords {
  private LostRecords() {}

  /**
   * Gives the catalog a record if the {@code state} of {@code site} proves that it had one. The
   * coordinator then compares the sites, and recovers the lost terms.
   */
  public static void maybeCreateRecord(
      TenantCatalog catalog, Site site, PrimarySite.State state, MasterKeys keys)
      throws IOException {
    CatalogState known = catalog.getState();
    SiteView view =
        SiteView.create(catalog.getTenant(), site, known.controls().getPrimary(), state, keys);
    if (!view.isAhead()) {
      return;
    }
    catalog.commit(
        update -> {
          Controls controls = update.getState().controls();
          if (controls.primary() == null
              && (site == Site.REMOTE || isChainExtendedByStandby(update.getState(), view))) {
            update.setControls(controls.withPrimary(controls.getPrimary().advanceRevision()));
          }
        });
  }

  /**
   * The source's record outlasts a rebuilt remote site, and a recovery from it would undo a later
   * first promotion, which writes no record. So it counts only against the source's own log.
   */
  private static boolean isChainExtendedByStandby(CatalogState state, SiteView source) {
    return Objects.requireNonNull(source.copy()).term().primary() == Site.REMOTE
        && Chains.findNewestWindow(state).isPresent()
        && !state.standby().promotionRequested()
        && state.controls().failover() == null;
  }
}
