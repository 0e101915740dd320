package dev.tallow.hbase.wal;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.source.NamespaceDirectories;
import dev.tallow.plugin.source.RoleStore;
import dev.tallow.source.capture.SiteRecords;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Reads the records of {@code site}, without its master. */
record StandbyRecords(HBaseSite site) implements SiteRecords {
  @Override
  public Optional<SiteRecord> findRecord(String namespace) throws IOException {
    return SiteRecord.tryParse(new RoleStore(site.getConfiguration()).readText(namespace));
  }

  @Override
  public Map<String, Long> listVersions() throws IOException {
    return new RoleStore(site.getConfiguration()).listModificationTimes();
  }

  @Override
  public void restoreTenantId(TenantId tenant, long namespaceId) throws IOException {
    new NamespaceDirectories(site.getConfiguration())
        .restoreIncarnation(tenant.name(), namespaceId, tenant.incarnation());
  }
}
