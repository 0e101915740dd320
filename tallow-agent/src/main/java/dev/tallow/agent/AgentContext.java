package dev.tallow.agent;

import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.common.work.Stalls;
import dev.tallow.common.work.TaskRunner;
import dev.tallow.hbase.HBaseSite;
import dev.tallow.source.spool.Spool;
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
    Spool spool) {
  /** Returns where this process's jobs report that they make no progress. */
  public Stalls stalls() {
    return tasks.getStalls();
  }
}
