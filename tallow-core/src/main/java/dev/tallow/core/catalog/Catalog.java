package dev.tallow.core.catalog;

import dev.tallow.core.model.Segment;
import dev.tallow.core.model.TenantId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The repository's tenants. Implementations are thread-safe. */
public interface Catalog {
  /** Lists every tenant id, sorted, dropped ones included. Up to a second old. */
  List<TenantId> listTenants() throws IOException;

  /** Lists the tenants that this process has opened, whose state it has without reading a log. */
  List<TenantId> listOpenTenants();

  /**
   * Resolves a namespace to its newest tenant id, or a full id such as {@code acme@17} to itself.
   */
  Optional<TenantId> findTenant(String nameOrId) throws IOException;

  /** Returns the tenant that a backup id belongs to. */
  Optional<TenantId> findTenantOfBackup(String backupId) throws IOException;

  TenantCatalog open(TenantId tenant);

  /** Durably records ranges in which tenants changed nothing, in one object for all of them. */
  void recordIdleRanges(Map<TenantId, Segment> ranges) throws IOException;
}
