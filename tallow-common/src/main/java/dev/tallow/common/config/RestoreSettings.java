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

  /**
   * Replaces the rewrite of a restored table by one read of it. It is off until the differential
   * test of all three kinds of copy passes, in which a promoted copy still differs. Turn it on to
   * restore large tables faster. See journal/restore-clones-default.md.
   */
  public static final Setting<Boolean> CLONES =
      Setting.ofBoolean(
          "restore.clones",
          false,
          "let a restore to a recent time clone a snapshot of the standby");

  public static final Setting<Boolean> SNAPSHOTS =
      Setting.ofBoolean(
          "restore.snapshots",
          true,
          "snapshot large standby tables, so that a restore to a recent time can clone them");
  public static final Setting<Duration> SNAPSHOT_INTERVAL =
      Setting.ofDuration(
          "restore.snapshot-interval", "1h", "time between the snapshots of a standby table");
  public static final Setting<Duration> SNAPSHOT_RETENTION =
      Setting.ofDuration(
          "restore.snapshot-retention",
          "1d",
          "age of the oldest cut for which a standby snapshot is kept");
  public static final Setting<Long> SNAPSHOT_THRESHOLD =
      Setting.ofSize(
          "restore.snapshot-threshold",
          "1GB",
          "size at the standby from which a table gets snapshots");
  public static final Setting<Integer> SNAPSHOT_CAP_PERCENT =
      Setting.ofCount(
          "restore.snapshot-cap-percent",
          50,
          "cap on the files that only a table's snapshots keep, in percent of its size; over it, the oldest snapshots are deleted");

  private RestoreSettings() {}
}
