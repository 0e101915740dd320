package dev.tallow.agent;

import dev.tallow.core.config.Settings;
import dev.tallow.core.spool.Spool;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.Ownership;
import dev.tallow.core.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import java.time.InstantSource;
import java.util.function.Supplier;

/**
 * What the parts of an agent share.
 *
 * @param settings returns the current configuration, which changes while the process runs
 * @param ownership over the agents; the key of a tenant is its namespace
 * @param storage the spool directory
 */
public record AgentContext(
    Supplier<Settings> settings,
    InstantSource clock,
    Ownership ownership,
    TaskRunner tasks,
    HBaseSite site,
    Storage storage,
    Spool spool) {}
