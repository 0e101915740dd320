package dev.tallow.core.standby;

import dev.tallow.core.catalog.TenantCatalog;
import dev.tallow.core.config.Settings;
import dev.tallow.core.store.Storage;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * What one tenant's applier works with.
 *
 * @param loadExecutor runs the key ranges of baselines and steps, for all tenants
 * @param lowestVersion of the live servers
 */
public record StandbyContext(
    TenantCatalog catalog,
    Storage storage,
    StandbyCluster cluster,
    Supplier<Settings> settings,
    InstantSource clock,
    Executor loadExecutor,
    IntSupplier lowestVersion) {}
