package dev.tallow.hbase.standby;

import dev.tallow.common.crypto.MasterKeys;
import dev.tallow.common.model.RefusedException;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import java.io.IOException;
import java.util.Optional;

/**
 * Deletes what one site's HBase keeps of a departed tenant: its copy and its rejoins' snapshots.
 */
public record SiteEraser(HBaseStandby standby, Site site) {
  /** Throws {@link RefusedException} if clients can still write the tenant's namespace here. */
  public void checkErasable(TenantId tenant) throws IOException {
    if (findRecord(tenant).filter(record -> record.role() == SiteRole.PRIMARY).isPresent()) {
      throw new RefusedException(
          "the %s site still has the writable namespace of tenant %s; drop it there, and repeat"
              .formatted(site, tenant));
    }
  }

  /** Is idempotent, and throws unless the site has nothing of the tenant afterwards. */
  public void eraseCopy(TenantId tenant, MasterKeys keys) throws IOException, InterruptedException {
    HBasePrimarySite records = standby.getRecords();
    SiteRecord record = findRecord(tenant).orElse(null);
    if (record != null && record.role() == SiteRole.FENCED) {
      // The plugin lets nobody drop a fenced namespace, and an applier drop a standby.
      records.applyRecord(
          tenant,
          records.readState(tenant),
          new SiteRecord(
                  tenant, site, SiteRole.STANDBY, record.term(), record.revision(), record.phase())
              .format(keys));
    }
    standby.eraseStandby(tenant);
    RejoinSnapshots.deleteSnapshots(standby.getSite(), tenant);
    if (findRecord(tenant).isPresent()) {
      throw new IOException(
          "the %s site still has the namespace of tenant %s; repeat the command"
              .formatted(site, tenant));
    }
  }

  /** Returns the site's record, if it has the namespace of this id. */
  private Optional<SiteRecord> findRecord(TenantId tenant) throws IOException {
    Optional<SiteRecord> record =
        standby
            .getRecords()
            .findRecord(tenant.name())
            .filter(found -> found.tenant().equals(tenant));
    return record.isPresent() && standby.hasNamespace(tenant.name()) ? record : Optional.empty();
  }
}
