package dev.tallow.source.capture;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.primary.SiteRecord;
import dev.tallow.common.primary.SiteRole;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** The records that servers store at the captured site, for tenants that have changed primary. */
public interface SiteRecords {
  SiteRecords NONE = namespace -> Optional.empty();

  /** Returns the record of {@code namespace}. Its tag is not checked. */
  Optional<SiteRecord> findRecord(String namespace) throws IOException;

  /** Returns a number that changes with each record, by namespace. */
  default Map<String, Long> listVersions() throws IOException {
    return Map.of();
  }

  /**
   * As {@link WalSource#recordTenantId}, for an id that a record brings back. Deletes the stored
   * later ids of its name, and its {@link WalSource#recordShippedDrop drop}.
   */
  default void restoreTenantId(TenantId tenant, long namespaceId) throws IOException {}

  /** Whether the other site is the primary, so that no baseline is taken here. */
  default boolean isStandby(String namespace) throws IOException {
    return findRecord(namespace).filter(record -> record.role() == SiteRole.STANDBY).isPresent();
  }
}
