package dev.tallow.core.config;

/** Restores. */
public final class RestoreSettings {
  public static final Setting<Integer> THREADS =
      Setting.ofCount("restore.threads", 4, "key ranges that one server restores at once");

  private RestoreSettings() {}
}
