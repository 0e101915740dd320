package dev.tallow.remote.primary;

import dev.tallow.common.model.Failover;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.common.store.IoFutures;
import dev.tallow.remote.catalog.Catalog;
import dev.tallow.remote.catalog.Controls;
import dev.tallow.remote.catalog.TenantCatalog;
import dev.tallow.remote.standby.CopyEligibility;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;

/** Keeps a command from answering with the roles of a repository that is older than the sites. */
public record LostTermCheck(
    Catalog catalog, IoFutures.Mapper<TenantCatalog, PrimaryCoordinator> coordinators) {
  /**
   * Throws if the remote site answers, and has a term that {@code controls} lack. The caller's
   * request can be repeated, and succeeds after a recovery or a promotion.
   */
  public void requireNoLostTerm(TenantId tenant, Controls controls) throws IOException {
    // A branch continues under the id of its origin.
    Failover failover = controls.failover();
    boolean hasOrigin = failover != null && catalog.listTenants().contains(failover.origin());
    TenantId id = failover != null && hasOrigin ? failover.origin() : tenant;
    PrimaryRecord record = (hasOrigin ? catalog.findControls(id) : controls).getPrimary();
    // The branch of an older repository ends only after its origin's recovery.
    boolean hasFailedBack =
        hasOrigin && record.getPrimarySite() == Site.SOURCE && record.getTerm().number() > 0;
    if (hasFailedBack || findAheadSite(id, Site.REMOTE, record).isPresent()) {
      throw new IOException(
          "the repository lacks the present roles of tenant %s; if the source is lost, run 'tallow standby promote %1$s'"
              .formatted(tenant.name()));
    }
  }

  /** Refuses to promote a {@code target} that has been no complete standby in a lost term. */
  public void requireCompleteCopy(TenantId tenant, Site target, PrimaryRecord record) {
    Optional<String> defect =
        findAheadSite(tenant, target, record)
            .flatMap(
                view ->
                    CopyEligibility.findIncompleteLoad(
                        Objects.requireNonNull(view.copy()), view.state().mark(), null));
    if (defect.isPresent()) {
      throw new RefusedException(
          "the %s site of tenant %s %s, and lacks the primary's later writes; add --keep-copy to promote it as it is"
              .formatted(target, tenant.name(), defect.get()));
    }
  }

  private Optional<SiteView> findAheadSite(TenantId tenant, Site site, PrimaryRecord record) {
    try {
      return Optional.of(coordinators.apply(catalog.open(tenant)).readSite(site, record))
          .filter(SiteView::isAhead);
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
