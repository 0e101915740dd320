package dev.tallow.remote.full;

import dev.tallow.common.config.Settings;
import dev.tallow.common.store.CommitQueue;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Backup;
import dev.tallow.remote.catalog.TenantCatalog;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * What a server's side of one running full depends on.
 *
 * @param ownership over the servers
 * @param executor reads the indexes of log parts
 * @param commitQueue orders the servers' commits of chunks
 */
record FullContext(
    Storage storage,
    TenantCatalog catalog,
    Backup backup,
    Ownership ownership,
    Supplier<Settings> settings,
    InstantSource clock,
    Executor executor,
    CommitQueue commitQueue) {
  String getDirectory() {
    return catalog.getFullDirectory(backup.id());
  }
}
