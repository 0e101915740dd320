package dev.tallow.server;

import dev.tallow.common.config.Settings;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.KeyedJob;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stalls;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.remote.catalog.Catalog;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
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

    return catalog.listTenants().stream().filter(tenant -> ownership.owns(tenant.name())).toList();
  }

  /** Returns where this process's jobs report that they make no progress. */
  public Stalls stalls() {
    return tasks.getStalls();
  }

  /**
   * Runs {@code task} for each owned tenant when its catalog changes, and every {@code interval}.
   */
  public KeyedJob<TenantId> repeatForOwnedTenants(
      String name,
      Supplier<Duration> interval,
      int threadCount,
      TaskRunner.KeyedTask<TenantId> task) {
    KeyedJob<TenantId> job =
        tasks.repeatForEach(name, interval, threadCount, this::listOwnedTenants, task);
    wakeOnCatalogChange(job);
    return job;
  }

  /** Wakes {@code job} for each owned tenant whose catalog changes. */
  public void wakeOnCatalogChange(KeyedJob<TenantId> job) {
    subscribeToOwnedTenants(job::wake);
  }

  /** Calls {@code listener}, which must not block, for each owned tenant whose catalog changes. */
  public void subscribeToOwnedTenants(Consumer<TenantId> listener) {
    catalog.subscribe(
        tenant -> {
          if (ownership.owns(tenant.name())) {
            listener.accept(tenant);
          }
        });
  }
}
