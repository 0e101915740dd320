package dev.tallow.server.recovery;

import dev.tallow.common.config.RepositorySettings;
import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.PrimaryRecord;
import dev.tallow.common.primary.Site;
import dev.tallow.hbase.standby.SiteEraser;
import dev.tallow.remote.retention.Eraser;
import dev.tallow.server.ServerContext;
import dev.tallow.server.standby.SiteClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Erases a tenant's copies at the sites that may have one. */
record CopyEraser(ServerContext context, SiteClusters clusters) implements Eraser.StandbyEraser {
  /** Throws {@link RefusedException} if a site would keep the tenant's rows. */
  void checkErasable(TenantId tenant) throws IOException {
    for (SiteEraser site : listSites(tenant)) {
      try {
        site.checkErasable(tenant);
      } catch (IOException e) {
        throw new IOException(
            "cannot read the copy of tenant %s at the %s site; start that site's HBase master, and repeat"
                .formatted(tenant, site.site()),
            e);
      }
    }
  }

  @Override
  public void eraseStandby(TenantId tenant) throws IOException, InterruptedException {
    MasterKeys keys =
        MasterKeys.read(Path.of(context.settings().get().get(RepositorySettings.KEY_FILE)));
    for (SiteEraser site : listSites(tenant)) {
      site.eraseCopy(tenant, keys);
    }
  }

  /** The source has been a standby, or was rejoined, only in a term of the remote site. */
  private List<SiteEraser> listSites(TenantId tenant) throws IOException {
    SiteEraser remote = new SiteEraser(clusters.getStandby(Site.REMOTE), Site.REMOTE);
    PrimaryRecord record = context.catalog().findControls(tenant).primary();
    if (record == null || record.terms().stream().allMatch(term -> term.primary() == Site.SOURCE)) {
      return List.of(remote);
    }
    clusters.checkSource();
    return List.of(remote, new SiteEraser(clusters.getStandby(Site.SOURCE), Site.SOURCE));
  }
}
