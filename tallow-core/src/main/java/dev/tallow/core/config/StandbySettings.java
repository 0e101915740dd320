package dev.tallow.core.config;

/** The standby cluster. */
public final class StandbySettings {
  public static final Setting<Integer> THREADS =
      Setting.ofCount("standby.threads", 16, "tenants that one server applies at once");

  private StandbySettings() {}
}
