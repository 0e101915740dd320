package dev.tallow.core.restore;

import dev.tallow.core.catalog.Catalog;
import dev.tallow.core.config.Settings;
import dev.tallow.core.store.Storage;
import dev.tallow.core.work.Ownership;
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
