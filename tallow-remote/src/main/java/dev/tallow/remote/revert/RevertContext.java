package dev.tallow.remote.revert;

import dev.tallow.common.config.Settings;
import dev.tallow.common.store.Storage;
import dev.tallow.common.work.Ownership;
import dev.tallow.remote.catalog.Catalog;
import java.time.InstantSource;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the classes that run reverts share. */
public record RevertContext(
    Supplier<Settings> settings,
    InstantSource clock,
    Ownership ownership,
    Storage storage,
    Catalog catalog,
    RevertStore store,
    Function<RevertSpec, RevertTarget> targets) {}
