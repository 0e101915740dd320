package dev.tallow.core.full;

import dev.tallow.core.capture.CaptureClock;
import dev.tallow.core.config.Settings;
import dev.tallow.core.model.TenantId;
import dev.tallow.core.spool.Spool;
import dev.tallow.core.store.RunFormat;
import dev.tallow.core.work.Ownership;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What the agent's side of fulls depends on.
 *
 * @param runFormats returns a tenant's format
 * @param ownership over the agents
 */
public record FullAgentContext(
    Supplier<Settings> settings,
    InstantSource clock,
    Ownership ownership,
    Function<TenantId, RunFormat> runFormats,
    Spool spool,
    CaptureClock captureClock,
    SnapshotSource source,
    FullRemote remote) {}
