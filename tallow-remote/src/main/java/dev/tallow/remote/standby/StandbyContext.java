package dev.tallow.remote.standby;

import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Storage;
import dev.tallow.remote.catalog.TenantCatalog;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What one tenant's applier works with.
 *
 * @param loadExecutor runs the key ranges of baselines and steps, for all tenants
 */
public record StandbyContext(
    TenantCatalog catalog,
    Storage storage,
    StandbyCluster cluster,
    Supplier<Settings> settings,
    InstantSource clock,
    Executor loadExecutor) {}
