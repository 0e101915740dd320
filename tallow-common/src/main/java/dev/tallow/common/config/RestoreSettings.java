package dev.tallow.common.config;

import java.time.Duration;

/** Restores. */
public final class RestoreSettings {
  public static final Setting<Integer> THREADS =
      Setting.ofCount("restore.threads", 8, "key ranges that one server restores at once");
  public static final Setting<Long> RANGE_SIZE =
      Setting.ofSize(
          "restore.range-size",
          "256MiB",
          "largest key range that a restore loads in one step, and repeats after a failure");
  public static final Setting<Duration> RETRY_TIMEOUT =
      Setting.ofDuration(
          "restore.retry-timeout", "5m", "time for which a failing step of a restore is repeated");
  public static final Setting<Integer> TENANT_LIMIT =
      Setting.ofCount(
          "restore.tenant-limit",
          20,
          "running restores and restored copies that a tenant's tokens may have");

  private RestoreSettings() {}
}
