package dev.tallow.remote.restore;

import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Catalog;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the classes that run restores share. */
public record RestoreContext(
    Supplier<Settings> settings,
    InstantSource clock,
    Ownership ownership,
    Storage storage,
    Catalog catalog,
    RestoreStore store,
    Function<RestoreRequest.Site, RestoreTarget> targets) {
  RestoreTarget getTarget(RestoreRequest request) {
    return targets.apply(request.site());
  }
}
