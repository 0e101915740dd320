package dev.tallow.core.config;

/** Full backups. */
public final class FullSettings {
  public static final Setting<Integer> CONCURRENCY =
      Setting.ofCount("full.concurrency", 8, "number of tenants whose fulls run at once");

  private FullSettings() {}
}
