package dev.tallow.hbase.wal;

import dev.tallow.common.primary.Site;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.plugin.source.RoleStore;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads which namespaces are standbys at {@code site}, without its master. */
record StandbyRecords(HBaseSite site) {
  boolean isStandby(String namespace) throws IOException {
    return findRecord(namespace).filter(record -> record.role() == SiteRole.STANDBY).isPresent();
  }

  /**
   * Servers fence a rebuilt source for a tenant that has an id, before an applier creates the
   * namespace. The namespace {@code default} exists at once.
   */
  OptionalLong findIncarnation(String namespace) throws IOException {
    return findRecord(namespace).stream()
        .filter(record -> record.site() == Site.SOURCE && record.term().primary() == Site.REMOTE)
        .mapToLong(record -> record.tenant().incarnation())
        .findAny();
  }

  private Optional<SiteRecord> findRecord(String namespace) throws IOException {
    return SiteRecord.tryParse(new RoleStore(site.getConfiguration()).readText(namespace));
  }
}
