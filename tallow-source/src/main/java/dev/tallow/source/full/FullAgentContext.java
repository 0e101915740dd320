package dev.tallow.source.full;

import dev.tallow.common.config.Settings;
import dev.tallow.common.full.FullRemote;
import dev.tallow.common.full.SnapshotSource;
import dev.tallow.common.model.TenantId;
import dev.tallow.common.store.RunFormat;
import dev.tallow.common.work.Ownership;
import dev.tallow.source.capture.CaptureClock;
import dev.tallow.source.spool.Spool;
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
