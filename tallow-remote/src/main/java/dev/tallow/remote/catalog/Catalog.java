package dev.tallow.remote.catalog;

import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.CorruptObjectException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The repository's tenants. Implementations are thread-safe. */
public interface Catalog {
  /** Lists every tenant id, sorted, dropped ones included. Up to a second old. */
  List<TenantId> listTenants() throws IOException;

  /** Lists the tenants that this process has opened, whose state it has without reading a log. */
  List<TenantId> listOpenTenants();

  /**
   * Resolves a namespace to its active branch if it is promoted, and otherwise to the newest id
   * that the source gave it. A full id such as {@code acme@17} resolves to itself.
   */
  Optional<TenantId> findTenant(String nameOrId) throws IOException;

  /** Returns the tenant that a backup id belongs to. */
  Optional<TenantId> findTenantOfBackup(String backupId) throws IOException;

  TenantCatalog open(TenantId tenant);

  /**
   * Passes each tenant whose catalog may have changed to {@code listener}, which must not block.
   */
  void subscribe(Consumer<TenantId> listener);

  /** Whether the tenant id was erased, and must not be created again. Up to a second old. */
  boolean isErased(TenantId tenant) throws IOException;

  /** See {@link Controls#replacesLaterId}. False if the catalog of {@code other} is corrupt. */
  default boolean replacesLaterId(TenantId tenant, TenantId other) throws IOException {
    if (other.compareTo(tenant) <= 0 || findControls(tenant).primary() == null) {
      return false;
    }
    try {
      CatalogState state = open(other).getState();
      return findControls(tenant).replacesLaterId(other, state.controls(), state.logEnd());
    } catch (CorruptObjectException e) {
      return false;
    }
  }

  /** Returns the tenant's cached controls; none if its catalog is corrupt. */
  default Controls findControls(TenantId tenant) throws IOException {
    try {
      return open(tenant).getCommittedState().controls();
    } catch (CorruptObjectException e) {
      return Controls.NONE;
    }
  }
}
