package dev.tallow.core.config;

import java.time.Duration;

/** Maintenance of the repository. */
public final class CatalogSettings {
  public static final Setting<Duration> MAINTENANCE_INTERVAL =
      Setting.ofDuration(
          "repository.maintenance-interval",
          "30s",
          "time between passes of expiry, compaction and collection");

  private CatalogSettings() {}
}
