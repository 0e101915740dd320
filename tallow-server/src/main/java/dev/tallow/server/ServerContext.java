package dev.tallow.server;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stalls;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.catalog.Catalog;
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

  /** Returns where this process's jobs report that they make no progress. */
  public Stalls stalls() {
    return tasks.getStalls();
  }
}
