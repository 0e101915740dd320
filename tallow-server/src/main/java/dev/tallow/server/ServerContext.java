package dev.tallow.server;

import dev.tallow.core.catalog.Catalog;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.TenantId;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.Ownership;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;

/**
 * What the parts of a server share.
 *
 * @param settings returns the current configuration, which changes while the process runs
 * @param ownership over the servers; the key of a tenant is its namespace
 * @param storage the repository
 */
public record ServerContext(
    Supplier<Settings> settings,
    InstantSource clock,
    Ownership ownership,
    TaskRunner tasks,
    HBaseSite site,
    Storage storage,
    Catalog catalog) {

  /** Lists the tenants whose background work runs on this server. */
  public List<TenantId> listOwnedTenants() throws IOException {
    List<String> members = ownership.getMembers();
    return catalog.listTenants().stream()
        .filter(tenant -> Ownership.selectOwner(members, tenant.name()).equals(ownership.getSelf()))
        .toList();
  }
}
