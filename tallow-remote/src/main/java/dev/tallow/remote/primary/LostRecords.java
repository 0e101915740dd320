package dev.tallow.remote.primary;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.remote.catalog.TenantCatalog;
import java.io.IOException;

/** Finds the tenants whose catalog has lost its first record, and which no coordinator checks. */
public final class LostRecords {
  private LostRecords() {}

  /**
   * Gives the catalog a record if the remote site's {@code state} proves that it had one. The
   * coordinator then compares the sites, and recovers the lost terms.
   *
   * <p>The source is not asked. Its record outlasts a rebuilt remote site, and a recovery from it
   * would undo a later first promotion, which writes no record.
   */
  public static void maybeCreateRecord(
      TenantCatalog catalog, PrimarySite.State state, MasterKeys keys) throws IOException {
    PrimaryRecord record = catalog.getState().controls().getPrimary();
    if (SiteView.create(catalog.getTenant(), Site.REMOTE, record, state, keys).isAhead()) {
      catalog.updateControls(
          controls ->
              controls.primary() != null
                  ? controls
                  : controls.withPrimary(controls.getPrimary().advanceRevision()));
    }
  }
}
